package dev.tollgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Query;
import dev.tollgate.testing.RandomRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchBodyTest {
    private final RandomRecords random = new RandomRecords(1);

    @Test
    void itWritesWhatJacksonWould() {
        for (int round = 0; round < 200; round++) {
            List<Call.Operation> ops = new ArrayList<>();
            ops.add(new Call.Operation(
                    Op.SUBMIT, null, random.next(Query.class), null, null, round % 2 == 0 ? null : round / 1e3));
            for (Op op : Op.values()) {
                ops.add(new Call.Operation(op, "q@fra", null, null, null));
            }
            ops.add(new Call.Operation(Op.COMPLETE, "q", null, random.next(Actual.class), "\"é\""));
            BatchBody body = new BatchBody();
            ops.forEach(body::add);

            assertThat(body.finish()).asString(UTF_8).isEqualTo(Json.text(Map.of("ops", ops)));
        }
    }
}
