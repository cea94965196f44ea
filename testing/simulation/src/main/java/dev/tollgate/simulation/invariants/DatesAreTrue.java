package dev.tollgate.simulation.invariants;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;

/**
 * Whatever the clocks do, no batch is dated ahead, and no date is logged as proven before it has come. No bill is dated
 * behind either, unless its leader reports that much doubt.
 */
public final class DatesAreTrue implements Invariant {
    /** Any two then agree within the minute that budgets assume. */
    private static final long MOST_ERROR_MS = 30_000;

    /** A monotonic clock's short jumps go unnoticed. */
    private static final long MOST_JUMPS_MS = 3000;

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
        if (aheadMs > MOST_ERROR_MS || (bills && aheadMs < -MOST_ERROR_MS && !isExcused(leader, -aheadMs))) {
            throw new Violation(this, "cell " + leader.cell() + " dates a batch " + aheadMs + " ms ahead");
        }
        if (batch.entries().get(0) instanceof Entry.DateProven proven
                && proven.date().bounds().earliestMs() > world.wallMs() + MOST_JUMPS_MS) {
            throw new Violation(this, "cell " + leader.cell() + " logs a date that has not come: " + proven);
        }
    }

    private static boolean isExcused(LeaderProcess leader, long behindMs) {
        return leader.peek().dateDoubtMs() >= behindMs - MOST_JUMPS_MS;
    }
}
