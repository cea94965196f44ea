package dev.tollgate.simulation.invariants;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;

/**
 * Whatever a leader's own clocks do, no batch is dated ahead, and no bill behind. Other records may be, after an outage,
 * until two sites have answered.
 */
public final class DatesAreTrue implements Invariant {
    /** Any two then agree within the minute that budgets assume. */
    private static final long MOST_ERROR_MS = 30_000;

    private final World world;

    DatesAreTrue(World world) {
        this.world = world;
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        long aheadMs = batch.timeMs() - world.wallMs();
        boolean bills = batch.entries().stream()
                .anyMatch(entry -> entry instanceof Entry.Admit admit
                        && admit.decision().placement().usd() > 0);
        if (aheadMs > MOST_ERROR_MS || (bills && aheadMs < -MOST_ERROR_MS)) {
            throw new Violation(this, "cell " + leader.cell() + " dates a batch " + aheadMs + " ms ahead");
        }
    }
}
