package dev.tollgate.simulation.invariants;

import java.util.List;

/** However a job is resumed and replaced, no two processes take themselves to be allowed to run it at one time. */
public final class OneHolderRuns implements Invariant {
    private final Holders holders;

    OneHolderRuns(Holders holders) {
        this.holders = holders;
    }

    @Override
    public void believed(Belief belief) {
        List<Belief> running = holders.runningFor(belief.job());
        if (running.size() > 1) {
            throw new Violation(this, belief.job() + " is run twice: " + running);
        }
    }
}
