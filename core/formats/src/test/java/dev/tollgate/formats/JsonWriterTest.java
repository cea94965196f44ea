package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.QueryRecord;
import dev.tollgate.testing.RandomRecords;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JsonWriterTest {
    /** If a record has gained a field, write it in {@link RecordJson} too. */
    @Test
    void aRecordWithEveryFieldFilledIsWrittenAsJacksonWritesIt() {
        RandomRecords random = new RandomRecords(1);
        JsonWriter out = new JsonWriter();
        for (int round = 0; round < 3000; round++) {
            QueryRecord record = random.next(QueryRecord.class);
            assertThat(out.value(record).take())
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo(Json.text(record));
        }
    }
}
