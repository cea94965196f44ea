package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.faults.RigidTrial.Job;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;

/** Work that cannot slow is stopped neither for other such work, nor for reservations that fit beside it one at a time. */
final class NoNeedlessStops {
    private static final int TURNS = 8;
    private static final int RIVALS = 8;

    private final Scheduler scheduler;
    private final FaultDice dice;
    private final RigidTrial trial;

    NoNeedlessStops(World world, FaultDice dice, Calls calls, Sharing sharing) {
        this.dice = dice;
        scheduler = world.scheduler();
        trial = new RigidTrial(this, "steady", world, dice, calls, sharing);
    }

    /** The estate must be at rest. */
    void check() {
        Resource site = trial.pickSite();
        if (site != null) {
            checkBesideReservationsInTurn(site);
            checkBesideRivals(site);
        }
    }

    private void checkBesideReservationsInTurn(Resource site) {
        double open = (double) trial.unguaranteed(site) / site.capacity();
        Job job = trial.job(site, 1 - 0.45 * open, 1);
        trial.admit(job.query);
        trial.follow(job);
        trial.await("a job does not start on an idle site", job::runs);
        for (int turn = 0; turn < TURNS; turn++) {
            Query query =
                    trial.query(site, 0.4 * open).withValue(Query.MAX_VALUE).withMaxWaitS(5);
            trial.admit(query);
            scheduler.runUntil(scheduler.now() + dice.span(0.01, 0.5));
            trial.cancel(query);
            trial.awaitAnswers();
        }
        scheduler.runUntil(scheduler.now() + 2 * Scheduler.SECOND);
        end(job, "reservations that never overlapped");
        trial.awaitAnswers();
    }

    /** Cells that have not heard of each other's jobs admit more than fit, and later ones have better ranks. */
    private void checkBesideRivals(Resource site) {
        List<Job> jobs = new ArrayList<>();
        scheduler.runUntil(scheduler.now() + 3 * Scheduler.SECOND);
        for (int rival = 0; rival < RIVALS; rival++) {
            Job job = trial.job(site, 0.6, 1 + rival);
            jobs.add(job);
            trial.ask(job.query, new Request.Submit(job.query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
                if (answer instanceof Answer.Recorded recorded
                        && recorded.record().held()) {
                    trial.follow(job);
                }
                return answer instanceof Answer.Recorded;
            });
            scheduler.runUntil(scheduler.now() + dice.span(0.001, 0.05));
        }
        trial.awaitAnswers();
        scheduler.runUntil(scheduler.now() + 2 * Scheduler.SECOND);
        jobs.forEach(job -> end(job, "other preemptible work"));
    }

    private void end(Job job, String cause) {
        if (job.reclaimed) {
            throw new Violation(this, job.query.id() + " was stopped for " + cause);
        }
        job.ended = true;
        trial.cancel(job.query);
    }
}
