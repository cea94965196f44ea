package dev.tollgate.simulation.invariants;

import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.util.List;

/** A watcher that throws a {@link Violation}. */
public interface Invariant extends Watcher {
    static List<Invariant> all(World world) {
        return List.of(
                new NeverOverbooked(world),
                new LoansAgree(world),
                new LoansCoverPromises(world),
                new OneConfigPerVersion(world),
                new OldNodesCanRead(),
                new DecisionsNeverChange(),
                new ReadsAreFresh(world.scheduler()),
                new AnsweredOnce(),
                new PlansNeverFail(),
                new ReleasedOnce(),
                new LeasesHonoured(world),
                new NoGuessing(world.scheduler()));
    }

    /** Called once the faults have ended and the cluster has had time to settle. */
    default void checkAtRest() {}
}
