package dev.tollgate.simulation.faults;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.simulation.invariants.Belief;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A process that holds a job's query by the rules of the HTTP interface, and tells the checks until when it believes that it
 * may run. It knows only the answers that it reads, and misses many, so it takes no request of its own for proof of anything.
 */
final class JobProcess {
    private static final int MOST_RESUMES_IN_A_ROW = 3;

    private enum State {
        SUBMITTING,
        RESUMING,
        /** It is the holder, and has yet to be told that it may start. */
        WAITING,
        RUNNING,
        /** Its query's time is over, and only the replacement that it has asked for can let it run again. */
        BETWEEN,
        ENDED
    }

    private final Jobs jobs;
    private final FaultDice dice;
    private final Scheduler scheduler;
    private final Estate estate;
    private final String job;
    private final int number;
    private final String name;
    private final int resumes;
    private final int site;
    private final int home;
    private final long endsAt;

    /** Whether its queries bear its name. A plain submit's do not. */
    private final boolean labels;

    private State state;
    private Query query;
    private @Nullable Query replacement;
    private long until;
    private long deafUntil;

    private JobProcess(Jobs jobs, Estate estate, String job, Query query, int resumes) {
        this.jobs = jobs;
        this.estate = estate;
        this.job = job;
        this.resumes = resumes;
        dice = jobs.dice;
        scheduler = jobs.world.scheduler();
        number = jobs.nextNumber();
        name = "p" + number;
        site = dice.below(estate.siteCount());
        home = estate.homeOf(job);
        endsAt = scheduler.now() + dice.span(2, 12);
        labels = resumes > 0 || dice.chance(0.5);
        state = resumes > 0 ? State.RESUMING : State.SUBMITTING;
        this.query = resumes > 0 ? query : signed(query);
    }

    static void submit(Jobs jobs, Estate estate, Query query) {
        JobProcess process = new JobProcess(jobs, estate, query.id(), query, 0);
        process.believe(0, 0);
        process.ask(new Request.Submit(process.query, Calls.SUBMIT_TIMEOUT_MS));
        process.planStep();
    }

    private void planStep() {
        jobs.calls.plan(scheduler.now() + dice.span(0.1, 0.6), this::step);
    }

    private void step() {
        noticeTheTime();
        if (scheduler.now() >= endsAt || (state == State.BETWEEN && replacement == null)) {
            end();
        }
        if (state == State.ENDED) {
            return;
        }
        if (dice.chance(0.05)) {
            deafUntil = scheduler.now() + dice.span(0.5, 5);
        }
        switch (state) {
            case SUBMITTING -> poll(query);
            case RESUMING -> ask(new Request.Resume(query.id(), name, Calls.SUBMIT_TIMEOUT_MS));
            case WAITING, RUNNING -> ask(new Request.Renew(query.id()));
            case BETWEEN, ENDED -> {}
        }
        if (replacement != null) {
            poll(replacement);
        } else if (state == State.RUNNING && dice.chance(0.3)) {
            replace();
        }
        if (jobs.hasOperators && dice.chance(0.1)) {
            beEndedByAnOperator();
        }
        if (resumes < MOST_RESUMES_IN_A_ROW && dice.chance(0.04)) {
            new JobProcess(
                            jobs,
                            estate,
                            job,
                            replacement != null && dice.chance(0.7) ? replacement : query,
                            resumes + 1)
                    .planStep();
        }
        planStep();
    }

    /** The process is not told. Only a named holder is promised its room through this, from that feature level on. */
    private void beEndedByAnOperator() {
        if (Holder.isNamed(query) && jobs.world.group(home).books().estate().has(Capability.CONFIRMED_ENDINGS)) {
            send(dice.chance(0.5) ? new Request.Cancel(query.id()) : new Request.Complete(query.id(), null));
            jobs.tally.accept(state == State.RUNNING ? "running job ended by another" : "idle job ended by another");
        }
    }

    /** At no value, any price refuses a smaller query, and only the rule for shrinks admits it. */
    private void replace() {
        String id = QueryId.tagged(job, "." + jobs.nextNumber());
        Query next = dice.chance(0.5)
                ? RandomQueries.smaller(query, dice.scale(0.1, 0.9))
                        .withReplaces(null)
                        .withId(id)
                        .withValue(dice.chance(0.5) ? 0 : query.value())
                : jobs.next(id, estate).withTenant(query.tenant());
        replacement = signed(next).withReplaces(query.id());
        submitInSomeWay(replacement);
    }

    private void poll(Query undecided) {
        if (dice.chance(0.4)) {
            submitInSomeWay(undecided);
        } else {
            ask(dice.pick(List.of(new Request.Renew(undecided.id()), new Request.Get(undecided.id()))));
            jobs.tally.accept("poll");
        }
    }

    private void submitInSomeWay(Query undecided) {
        if (dice.chance(0.7)) {
            ask(new Request.Submit(undecided, dice.chance(0.5) ? 0 : Calls.SUBMIT_TIMEOUT_MS));
            return;
        }
        // A node tells the leader of a closed connection by a copy of its request.
        long connection = jobs.nextNumber();
        send(new Request.Submit(undecided, Calls.SUBMIT_TIMEOUT_MS, new Request.Asker(connection, false), 0));
        jobs.calls.plan(
                scheduler.now() + dice.span(0.001, 0.5),
                () -> send(new Request.Submit(undecided, 0, new Request.Asker(connection, true), 0)));
        jobs.tally.accept("hang-up");
    }

    private void send(Request request) {
        jobs.world.ask(site, home, request, answer -> {});
    }

    private void ask(Request request) {
        long sentAt = scheduler.now();
        jobs.world.ask(site, home, request, answer -> {
            QueryRecord record = answer instanceof Answer.Recorded recorded
                    ? recorded.record()
                    : answer instanceof Answer.Conflict conflict ? conflict.record() : null;
            if (record != null && state != State.ENDED && scheduler.now() >= deafUntil && dice.chance(0.8)) {
                read(record, sentAt);
            }
        });
    }

    private void read(QueryRecord record, long sentAt) {
        noticeTheTime();
        if (replacement != null && record.id().equals(replacement.id())) {
            if (record.lease() != null) {
                moveTo(replacement);
            }
            replacement = null;
        }
        if (record.id().equals(query.id()) && state != State.BETWEEN) {
            readOwn(record, sentAt);
        }
    }

    private void moveTo(Query admitted) {
        believe(0, 0);
        sayStopped(new Request.Complete(query.id(), null, name));
        query = admitted;
        state = State.SUBMITTING;
        jobs.tally.accept("replacement heard of");
    }

    private void readOwn(QueryRecord record, long sentAt) {
        if (!record.held()) {
            believe(0, 0);
            // One whose resume came too late was never the holder, and has nothing to say.
            state = state == State.RESUMING ? State.ENDED : State.BETWEEN;
            return;
        }
        Lease lease = requireNonNull(record.lease());
        Lease.Resumed resumed = lease.resumed();
        long promised = sentAt + Scheduler.micros(lease.remainingS());
        if (resumed != null && !resumed.holder().equals(name)) {
            jobs.tally.accept("resume heard of");
            end();
        } else if (state != State.RUNNING && resumed != null && resumed.waitS() > 0) {
            state = State.WAITING;
        } else if (promised > Math.max(until, scheduler.now())) {
            if (state != State.RUNNING && resumed != null) {
                jobs.tally.accept("start after a resume");
            }
            state = State.RUNNING;
            believe(sentAt, promised);
        }
    }

    /** A lost lease stays lost, even if a late renewal succeeds. */
    private void noticeTheTime() {
        if (state == State.RUNNING && scheduler.now() >= until) {
            state = State.BETWEEN;
        }
    }

    private void end() {
        boolean ran = state == State.RUNNING;
        boolean mayHold = state != State.RESUMING && state != State.ENDED;
        state = State.ENDED;
        believe(0, 0);
        if (mayHold) {
            sayStopped(ran ? new Request.Complete(query.id(), null, name) : new Request.Cancel(query.id(), name));
        }
        if (replacement != null) {
            sayStopped(new Request.Cancel(replacement.id(), name));
            replacement = null;
        }
    }

    /** Some never do, and their time must run out. */
    private void sayStopped(Request ending) {
        if (dice.chance(0.85)) {
            jobs.calls.repeat(site, home, ending, Answer.Recorded.class::isInstance);
        }
    }

    private void believe(long askedAt, long mayRunUntil) {
        until = mayRunUntil;
        jobs.beliefs.accept(new Belief(job, number, query.id(), askedAt, until));
    }

    private Query signed(Query unsigned) {
        return labels ? Holder.named(unsigned, name) : unsigned;
    }
}
