package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/** A cell's ledger follows from its log's bytes alone. A simulated cell has only one, so this gives it {@link TwinLedgers}. */
public final class ReplicasAgree implements Invariant {
    private static final int RESTORE_EVERY = 64;

    private final World world;
    private final Map<Integer, TwinLedgers> twins = new HashMap<>();

    ReplicasAgree(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event.seq() == 1) {
            Snapshot founding = Snapshot.founding(((Event.Amend) event).charter(), cell);
            twins.put(cell, new TwinLedgers(founding, RESTORE_EVERY, world.tampering()::restored));
        }
        requireNonNull(twins.get(cell)).recorded(event);
    }

    @Override
    public void advanced(int cell, Ledger ledger, Batch batch, Applied applied) {
        String difference = requireNonNull(twins.get(cell)).follow(batch, applied, ledger);
        if (difference != null) {
            throw new Violation(this, "the replicas of cell " + cell + " have parted: " + difference);
        }
    }
}
