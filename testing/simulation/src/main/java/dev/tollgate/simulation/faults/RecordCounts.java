package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import java.util.HashMap;
import java.util.Map;

/** Counts each type of record that a ledger has applied. One that was lost on its way, or refused, tested little. */
final class RecordCounts implements Watcher {
    private record Position(int cell, long epoch, long seq) {}

    private final Map<Position, Batch> proposed = new HashMap<>();
    private final Map<String, Long> counts;

    RecordCounts(Map<String, Long> counts) {
        this.counts = counts;
    }

    static String nameOf(Class<?> recordType) {
        return "record " + recordType.getSimpleName();
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        proposed.put(new Position(leader.cell(), batch.epoch(), batch.seq()), batch);
    }

    @Override
    public void committed(int cell, Applied applied) {
        Batch batch = proposed.remove(new Position(cell, applied.epoch(), applied.seq()));
        if (batch == null || batch.entries().size() != applied.outcomes().size()) {
            return;
        }
        for (int place = 0; place < batch.entries().size(); place++) {
            if (!(applied.outcomes().get(place) instanceof Outcome.Refused)) {
                counts.merge(nameOf(batch.entries().get(place).getClass()), 1L, Long::sum);
            }
        }
    }
}
