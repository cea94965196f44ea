package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Millions of admissions, all on one site, which is the worst case for memory. Run it with {@code -Dtest=}. */
class AuditBenchmark {
    private static final int DECISIONS = 2_000_000;

    @Test
    void measure() throws IOException {
        long start = System.nanoTime();
        try (Audit audit = new Audit()) {
            Consumer<Exchange> recorder = audit.recorder("client");
            for (int i = 0; i < DECISIONS; i++) {
                Query query = query(i);
                recorder.accept(exchange(Op.SUBMIT, query, i * 1000L, Lease.State.HELD));
                recorder.accept(exchange(Op.COMPLETE, query, i * 1000L + 500, Lease.State.COMPLETED));
            }
            AuditReport report =
                    audit.finish(Fixtures.source(cell -> new History(cell.equals("east") ? DECISIONS : 0)), List.of());
            assertThat(report.passed()).isTrue();
            assertThat(report.checked().admissions()).isEqualTo(DECISIONS);
        }
        System.out.printf("RESULT %,d decisions in %.0f s%n", DECISIONS, (System.nanoTime() - start) / 1e9);
    }

    private static Query query(int index) {
        return Fixtures.query("q" + index + "@a", "a", 10);
    }

    private static Exchange exchange(Op op, Query query, long sentUs, Lease.State state) {
        QueryRecord record = new QueryRecord(Fixtures.admission(query, "a"), new Lease(state, 30));
        return new Exchange(op, query.id(), op == Op.SUBMIT ? query : null, "node", sentUs, sentUs + 100, 200, record);
    }

    private static final class History extends AbstractList<Event> {
        private final int decisions;

        History(int decisions) {
            this.decisions = decisions;
        }

        @Override
        public int size() {
            return 1 + 2 * decisions;
        }

        @Override
        public Event get(int index) {
            Query query = query((index - 1) / 2);
            if (index == 0) {
                return new Event.Amend(1, Story.ANY_TIME, Fixtures.charter(10));
            }
            return index % 2 == 1
                    ? new Event.Admit(index + 1, Story.ANY_TIME, query.id(), query, Fixtures.admission(query, "a"))
                    : new Event.Release(index + 1, Story.ANY_TIME, query.id(), Lease.State.COMPLETED, null);
        }
    }
}
