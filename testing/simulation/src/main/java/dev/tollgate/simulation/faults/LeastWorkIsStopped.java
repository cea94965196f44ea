package dev.tollgate.simulation.faults;

import dev.tollgate.audit.SpeedSamples;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.faults.RigidTrial.Job;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * Three preemptible jobs that cannot slow fill an idle site, its guarantees included. A query that needs some of one job's
 * cores is then admitted with no wait. Within the stated time the least valuable job has stopped, and the others run on.
 */
final class LeastWorkIsStopped {
    static final String CHECKED = "least work stopped";

    private final Scheduler scheduler;
    private final FaultDice dice;
    private final RigidTrial trial;

    LeastWorkIsStopped(World world, FaultDice dice, Calls calls, Sharing sharing) {
        this.dice = dice;
        scheduler = world.scheduler();
        trial = new RigidTrial(this, "rigid", world, dice, calls, sharing);
    }

    /** The estate must be at rest. False if it has no site to try. */
    boolean check() {
        Resource site = trial.pickSite();
        if (site == null) {
            return false;
        }
        int cheapest = dice.below(3);
        List<Job> jobs = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Job job = trial.job(site, 0.33, index == cheapest ? 1 : 2 + index);
            jobs.add(job);
            trial.admit(job.query);
            trial.follow(job);
        }
        trial.await(
                "the jobs do not all start on an idle site", () -> jobs.stream().allMatch(Job::runs));

        trial.admit(trial.query(site, 0.05).withValue(Query.MAX_VALUE));
        scheduler.runUntil(scheduler.now() + SpeedSamples.TAKE_BACK_US);
        if (jobs.remove(cheapest).runs()) {
            throw new Violation(this, "the least valuable job still runs at " + site.name());
        }
        if (jobs.stream().anyMatch(job -> job.reclaimed)) {
            throw new Violation(this, "more work than needed was stopped at " + site.name());
        }
        trial.await("the other jobs do not run on", () -> jobs.stream().allMatch(Job::runs));
        trial.cancelAll();
        return true;
    }
}
