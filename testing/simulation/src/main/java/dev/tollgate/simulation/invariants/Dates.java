package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Capability;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The dates that leaders put on their batches, the bounds that they logged, and the true dates of their {@link Bills}. */
final class Dates implements Invariant.Bookkeeper {
    private record Place(int cell, long epoch, long seq) {}

    private record Proposal(long labelMs, long trueMs) {}

    private final World world;
    private final Map<Place, Batch> uncommitted = new HashMap<>();
    private final Map<Integer, Long> committed = new HashMap<>();
    private final Map<Integer, DateBounds> proven = new HashMap<>();
    private final Map<String, Proposal> admissions = new HashMap<>();

    Dates(World world) {
        this.world = world;
    }

    long msOf(String id) {
        return requireNonNull(admissions.get(id)).labelMs;
    }

    /** By the world's clock, when the admission was proposed. */
    long trueMsOf(String id) {
        return requireNonNull(admissions.get(id)).trueMs;
    }

    /** That of the cell's latest batch. From level 2 on, an opening's does not count. */
    long committedMs(int cell) {
        return requireNonNull(committed.get(cell));
    }

    /** The last that the cell has logged, with no latest after an election. Null if it has logged none. */
    @Nullable
    DateBounds provenIn(int cell) {
        return proven.get(cell);
    }

    @Override
    public void committed(int cell, Applied applied) {
        Batch batch = uncommitted.remove(new Place(cell, applied.epoch(), applied.seq()));
        if (batch != null
                || !committed.containsKey(cell)
                || !applied.books().estate().has(Capability.BUDGET_PERIODS)) {
            committed.put(cell, batch == null ? world.wallMs() : batch.timeMs());
        }
        if (batch == null) {
            proven.computeIfPresent(cell, (same, bounds) -> bounds.withoutLatest());
        } else if (batch.entries().get(0) instanceof Entry.DateProven logged) {
            proven.put(cell, logged.date().bounds());
        }
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        uncommitted.put(new Place(leader.cell(), batch.epoch(), batch.seq()), batch);
        for (Entry entry : batch.entries()) {
            String bill = Bills.nameOf(entry);
            if (bill != null) {
                admissions.put(bill, new Proposal(batch.timeMs(), world.wallMs()));
            }
        }
    }
}
