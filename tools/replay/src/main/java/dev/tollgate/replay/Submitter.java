package dev.tollgate.replay;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;

/** The client of one trace line. It submits until it has a decision, renews while the query runs, and completes. */
final class Submitter {
    private static final long SUBMIT_TIMEOUT_MS = 10_000;
    private static final long RETRY_DELAY = 100 * Scheduler.MILLISECOND;
    private static final int RENEWALS_PER_LEASE = 3;

    private final World world;
    private final TraceLine line;
    private final Query query;
    private final int home;
    private final int site;
    private long decidedAt;
    private boolean completed;

    Submitter(World world, TraceLine line) {
        this.world = world;
        this.line = line;
        query = line.query();
        Estate estate = world.network().estate();
        home = estate.homeOf(query.id());
        String named = QueryId.siteOf(query.id());
        String origin = named != null ? named : query.resultSite();
        site = origin != null ? estate.siteIndex(origin) : world.group(home).siteOf(0);
    }

    TraceLine line() {
        return line;
    }

    /** The running time counts from here, though the answer is still on its way. */
    void noteDecided() {
        decidedAt = world.scheduler().now();
    }

    void submit() {
        world.ask(site, home, new Request.Submit(query, SUBMIT_TIMEOUT_MS), this::submitted);
    }

    private void submitted(Answer answer) {
        if (answer instanceof Answer.Recorded recorded) {
            if (recorded.record().mayRun()) {
                runFrom(decidedAt);
            } else {
                forget();
            }
        } else if (answer instanceof Answer.Pending) {
            submit();
        } else if (answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded) {
            world.scheduler().after(RETRY_DELAY, this::submit);
        } else {
            throw new IllegalStateException("The submit of " + query.id() + " was answered with " + answer);
        }
    }

    private void runFrom(long renewedAt) {
        long endsAt = decidedAt + (long) Math.ceil(line.runsS() * Scheduler.SECOND);
        long renewAt = renewedAt + Scheduler.micros(query.leaseS()) / RENEWALS_PER_LEASE;
        if (endsAt <= renewAt) {
            world.scheduler().at(endsAt, this::complete);
        } else {
            world.scheduler().at(renewAt, () -> {
                renew();
                runFrom(renewAt);
            });
        }
    }

    private void renew() {
        world.ask(site, home, new Request.Renew(query.id()), answer -> {
            if (!completed && (answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded)) {
                world.scheduler().after(RETRY_DELAY, this::renew);
            }
        });
    }

    private void complete() {
        completed = true;
        world.ask(site, home, new Request.Complete(query.id(), null), answer -> {
            if (answer instanceof Answer.Recorded) {
                forget();
            } else {
                world.scheduler().after(RETRY_DELAY, this::complete);
            }
        });
    }

    /** A trace's IDs are unique, so memory follows the running queries and not the length of the trace. */
    private void forget() {
        world.group(home).forget(query.id());
    }
}
