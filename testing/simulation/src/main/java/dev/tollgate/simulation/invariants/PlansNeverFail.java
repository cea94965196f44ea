package dev.tollgate.simulation.invariants;

import dev.tollgate.replay.world.LeaderProcess;

/** A leader survives a fault in a plan or a price, but it is still a bug, and must not go unseen here. */
public final class PlansNeverFail implements Invariant {
    @Override
    public void faulted(LeaderProcess leader, String what, RuntimeException cause) {
        throw new Violation(this, what + " " + cause);
    }
}
