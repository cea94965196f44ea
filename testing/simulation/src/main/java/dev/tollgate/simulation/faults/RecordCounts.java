package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.replay.world.Watcher;
import java.util.Map;

/** Counts each type of record that a ledger has applied. One that was lost on its way, or refused, tested little. */
final class RecordCounts implements Watcher {
    private final Map<String, Long> counts;

    RecordCounts(Map<String, Long> counts) {
        this.counts = counts;
    }

    static String nameOf(Class<?> recordType) {
        return "record " + recordType.getSimpleName();
    }

    @Override
    public void applied(Batch batch, Applied applied) {
        for (int place = 0; place < batch.entries().size(); place++) {
            if (!(applied.outcomes().get(place) instanceof Outcome.Refused)) {
                counts.merge(nameOf(batch.entries().get(place).getClass()), 1L, Long::sum);
            }
        }
    }
}
