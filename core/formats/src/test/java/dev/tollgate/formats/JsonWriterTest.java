package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import dev.tollgate.testing.RandomRecords;
import java.nio.charset.StandardCharsets;
import java.util.List;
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

    /** If a query or an event has gained a field, write it in {@link QueryJson} or {@link EventJson} too. */
    @Test
    void soAreQueriesAndEvents() {
        RandomRecords random = new RandomRecords(2);
        JsonWriter out = new JsonWriter();
        for (int round = 0; round < 500; round++) {
            Event.Release release = random.next(Event.Release.class);
            for (Object value : List.of(
                    random.next(Query.class),
                    random.next(Event.Admit.class),
                    release,
                    random.next(Speed.class),
                    random.next(Actual.class),
                    random.next(Event.Reject.class, 1L, release.time()),
                    random.next(Event.Loan.class))) {
                assertThat(out.value(value).take())
                        .asString(StandardCharsets.UTF_8)
                        .isEqualTo(Json.text(value));
            }
        }
    }
}
