package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/** The dates on the leaders' batches, by which bills fall into days and months. */
final class Dates implements Invariant.Bookkeeper {
    private record Place(int cell, long epoch, long seq) {}

    private final World world;
    private final Map<Place, Long> uncommitted = new HashMap<>();
    private final Map<Integer, Long> committed = new HashMap<>();
    private final Map<String, Long> admittedOn = new HashMap<>();

    Dates(World world) {
        this.world = world;
    }

    long msOf(String id) {
        return requireNonNull(admittedOn.get(id));
    }

    /** That of the cell's latest batch. From level 2 on, an opening's does not count. */
    long committedMs(int cell) {
        return requireNonNull(committed.get(cell));
    }

    @Override
    public void committed(int cell, Applied applied) {
        Long dateMs = uncommitted.remove(new Place(cell, applied.epoch(), applied.seq()));
        if (dateMs != null
                || !committed.containsKey(cell)
                || !applied.books().estate().hasLevel(FeatureLevel.TWO)) {
            committed.put(cell, dateMs == null ? world.wallMs() : dateMs);
        }
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {

        uncommitted.put(new Place(leader.cell(), batch.epoch(), batch.seq()), batch.timeMs());
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Admit admit) {
                admittedOn.put(admit.query().id(), batch.timeMs());
            }
        }
    }
}
