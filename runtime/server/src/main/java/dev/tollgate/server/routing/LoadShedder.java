package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.QueryId;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Shed;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Chooses how a request goes to one cell, and whether it goes at all. Any thread may call it.
 *
 * <pre>
 * a query, until it is decided or waits      throttled                     may take the crowd's connection
 * about a lease that this node has seen      never refused                 the ordinary connection
 * a renewal of any other ID                  throttled while many fail     may take the crowd's connection
 * a read, or the ending of any other ID      throttled                     may take the crowd's connection
 * about the whole cell                       never refused                 the ordinary connection
 * </pre>
 *
 * Each answer that shows a held lease gives its ID one pass, and a renewal or an ending spends that. So no more requests
 * go unthrottled at once than there are leases, however often a caller repeats them.
 */
final class LoadShedder {
    private static final Answer TOO_MANY_WITHOUT_A_LEASE = new Answer.Overloaded(
            "The cell has more reads, or requests about IDs that hold no lease, from this tenant than it can answer in time.");

    private static final long SECOND_MS = 1000;
    private static final long WARY_FOR_MS = 5 * SECOND_MS;

    /** What a node remembers for all cells. */
    record Memory(RecentIds refused, RecentIds passes, Shed.Counts shed) {}

    /** As {@link CellRoute#call}. */
    interface Route {
        void call(Request request, CellRoute.Manner manner, Deadline deadline, Consumer<Answer> done);
    }

    private final Route route;
    private final Memory memory;
    private volatile Throttle queries = new Throttle();
    private final Throttle unknownRenewals = new Throttle();
    private final Throttle others = new Throttle();
    private long secondEndsAtMs = Long.MIN_VALUE;
    private int vainRenewalsInSecond;
    private volatile long waryUntilMs = Long.MIN_VALUE;

    LoadShedder(Route route, Memory memory) {
        this.route = route;
        this.memory = memory;
    }

    void ask(Request request, Estate estate, Deadline deadline, Consumer<Answer> done) {
        if (request instanceof Request.Submit submit) {
            submit(submit, estate, deadline, notingLease(submit.id(), done));
        } else if (request instanceof Request.Quote quote) {
            askWithin(queries, quote.query().tenant(), request, deadline, done);
        } else if (request instanceof Request.Resume resume) {
            // It may stay open for long, but each takes a client's connection, which bounds them.
            route.call(request, CellRoute.Manner.IN_THE_CROWD, deadline, notingLease(resume.id(), done));
        } else if (request instanceof Request.OfId about) {
            askAbout(about.id(), request, deadline, done);
        } else if (request instanceof Request.ReadQuery read) {
            askAbout(read.id(), request, deadline, done);
        } else {
            route.call(request, CellRoute.Manner.AHEAD, deadline, done);
        }
    }

    /** Those that are open no longer count. */
    void forgetOpenQueries() {
        queries = new Throttle();
    }

    private void submit(Request.Submit submit, Estate estate, Deadline deadline, Consumer<Answer> done) {
        String tenant = submit.query().tenant();
        boolean mayWait = estate.rulesOf(tenant).longestWaitS(submit.query()) > 0;
        boolean isToldOfWaits = estate.has(Capability.STATED_WAITS);
        if (mayWait && !isToldOfWaits) {
            // The leader may not say that it waits, and it would then pass for a backlog.
            route.call(submit, CellRoute.Manner.IN_THE_CROWD, deadline, done);
            return;
        }
        Throttle throttle = queries;
        long nowMs = Monotonic.millis();
        boolean retry = memory.refused.contains(submit.id(), nowMs);
        if (!(retry ? throttle.enterAsRetry(tenant, nowMs) : throttle.enter(tenant, nowMs))) {
            memory.refused.add(submit.id(), nowMs);
            memory.shed.add(Shed.CELL_BEHIND);
            done.accept(Answer.OVERLOADED.withPause(throttle.refused(retry, nowMs)));
            return;
        }
        Place place = new Place(throttle, submit, retry, nowMs);
        route.call(
                submit,
                isToldOfWaits ? new CellRoute.Manner(false, place::waits) : CellRoute.Manner.IN_THE_CROWD,
                deadline,
                answer -> {
                    place.leave(answer);
                    if (Answer.OVERLOADED.equals(answer)) {
                        memory.refused.add(submit.id(), nowMs);
                    }
                    done.accept(answer);
                });
    }

    private void askAbout(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        boolean spendsPass = request instanceof Request.Renewal
                || request instanceof Request.Complete
                || request instanceof Request.Cancel;
        String pass = request instanceof Request.Renewal renewal ? renewal.witness() : id;
        if (spendsPass && memory.passes.remove(pass)) {
            route.call(request, CellRoute.Manner.AHEAD, deadline, answer -> {
                if (showsLease(answer) || answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded) {
                    memory.passes.add(pass, Monotonic.millis());
                }
                (pass.equals(id) ? done : notingLease(id, done)).accept(answer);
            });
        } else if (request instanceof Request.Renewal) {
            renewUnknown(id, request, deadline, done);
        } else if (servesARunningQuery(request) && memory.passes.contains(id, Monotonic.millis())) {
            route.call(request, CellRoute.Manner.AHEAD, deadline, done);
        } else {
            askWithin(others, QueryId.ownerOf(id), request, deadline, notingLease(id, done));
        }
    }

    /** A speed and a relay's first byte need these, and no batch can repeat them at will. */
    private static boolean servesARunningQuery(Request request) {
        return request instanceof Request.Get get
                ? Boolean.TRUE.equals(get.peek())
                : request instanceof Request.ReadQuery || request instanceof Request.ClaimAllowance;
    }

    /** When a node dies, its holders all come to the others at once, perhaps in an election. That is no flood. */
    private void renewUnknown(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        Consumer<Answer> judged = answer -> {
            long nowMs = Monotonic.millis();
            if (showsLease(answer) && !memory.passes.contains(id, nowMs)) {
                memory.passes.add(id, nowMs);
            } else if (!(answer instanceof Answer.Unavailable)) {
                renewedInVain(nowMs);
            }
            done.accept(answer);
        };
        if (Monotonic.millis() < waryUntilMs) {
            askWithin(unknownRenewals, QueryId.ownerOf(id), request, deadline, judged);
        } else {
            route.call(request, CellRoute.Manner.IN_THE_CROWD, deadline, judged);
        }
    }

    private synchronized void renewedInVain(long nowMs) {
        if (nowMs >= secondEndsAtMs) {
            secondEndsAtMs = nowMs + SECOND_MS;
            vainRenewalsInSecond = 0;
        }
        if (++vainRenewalsInSecond == Throttle.ALWAYS_OPEN) {
            waryUntilMs = nowMs + WARY_FOR_MS;
        }
    }

    private void askWithin(
            Throttle throttle, String tenant, Request request, Deadline deadline, Consumer<Answer> done) {
        long nowMs = Monotonic.millis();
        if (throttle.enter(tenant, nowMs)) {
            route.call(request, CellRoute.Manner.IN_THE_CROWD, deadline, answer -> {
                throttle.leave(tenant, answer, nowMs, Monotonic.millis());
                done.accept(answer);
            });
        } else {
            boolean isQuery = request instanceof Request.Quote;
            memory.shed.add(isQuery ? Shed.CELL_BEHIND : Shed.NO_KNOWN_LEASE);
            done.accept(isQuery ? Answer.OVERLOADED : TOO_MANY_WITHOUT_A_LEASE);
        }
    }

    private Consumer<Answer> notingLease(String id, Consumer<Answer> done) {
        return answer -> {
            if (showsLease(answer)) {
                memory.passes.add(id, Monotonic.millis());
            }
            done.accept(answer);
        };
    }

    private static boolean showsLease(Answer answer) {
        return answer instanceof Answer.GroupRenewed renewed
                ? renewed.renewal().remainingS() > 0
                : answer instanceof Answer.Recorded recorded
                        && recorded.record().held();
    }

    /** A submit's place in the throttle. It is given back once: when the query begins to wait, or else with its answer. */
    private final class Place {
        private final Throttle throttle;
        private final String id;
        private final String tenant;
        private final boolean retry;
        private final long enteredMs;
        private final AtomicBoolean left = new AtomicBoolean();

        Place(Throttle throttle, Request.Submit submit, boolean retry, long enteredMs) {
            this.throttle = throttle;
            id = submit.id();
            tenant = submit.query().tenant();
            this.retry = retry;
            this.enteredMs = enteredMs;
        }

        /** It waits for room or for a silent site, so its later polls are no retries of a refused query. */
        void waits() {
            memory.refused.remove(id);
            leave(new Answer.Pending(id));
        }

        void leave(Answer answer) {
            if (left.getAndSet(true)) {
                return;
            }
            if (retry) {
                throttle.leaveAsRetry(tenant, answer, enteredMs, Monotonic.millis());
            } else {
                throttle.leave(tenant, answer, enteredMs, Monotonic.millis());
            }
        }
    }
}
