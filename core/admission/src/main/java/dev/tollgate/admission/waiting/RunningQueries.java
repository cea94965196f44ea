package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What this cell runs or has booked, and when it is expected to end. It is all that the line knows of demand and of the future.
 * It takes other cells' queries to be like its own, unless they have told it of them.
 */
final class RunningQueries {
    /**
     * How some room will fall free, if nothing more is admitted to it.
     *
     * @param at when the last of it does, or {@link Timeline#NEVER}
     * @param cost the value that is turned away if it is held until then
     */
    record Forecast(long at, double cost) {}

    /** A tenant's queries on one resource, by its name, since a move changes its index. */
    private record Use(String tenant, String resource) {}

    private static final class Work {
        double coreS;
        int queries;
    }

    private static final class Running {
        final String tenant;
        final double value;
        final double valuePerS;
        final double work;
        final Claims claims;
        final long plannedEnd;
        boolean ended;

        Running(Run run, Claims claims, long plannedEnd) {
            tenant = run.tenant();
            value = run.value();
            valuePerS = run.value() / run.expectedS();
            work = workOf(run.cores(), run.expectedS());
            this.claims = claims;
            this.plannedEnd = plannedEnd;
        }
    }

    /** Its query is null if it is another cell's. */
    private record End(@Nullable Running query, long at, long amount, double value, double valuePerS) {
        End(Running query, long at, long amount) {
            this(query, at, amount, query.value, query.valuePerS);
        }
    }

    private static final Comparator<End> EARLIEST = Comparator.comparingLong(End::at);

    private final ResourceStates states;
    private final Timeline time;
    private final Map<String, Running> byId = new HashMap<>();
    private final Map<Use, Work> works = new HashMap<>();
    private final Map<Integer, List<End>> endsByResource = new HashMap<>();
    private long gatheredAt = Timeline.LONG_AGO;

    RunningQueries(ResourceStates states, Timeline time) {
        this.states = states;
        this.time = time;
    }

    /** Takes up a query that an earlier leader admitted. */
    void inherit(HeldLease lease) {
        Run run = lease.run();
        if (run != null) {
            add(lease.id(), run, lease.claims());
        }
    }

    void add(Attempt attempt, Claims claims) {
        Query query = attempt.query;
        add(
                query.id(),
                new Run(
                        query.tenant(),
                        attempt.value,
                        query.cores(),
                        attempt.expectedS,
                        states.ledger().clockMs()),
                claims);
    }

    private void add(String id, Run run, Claims claims) {
        long ranFor = (states.ledger().clockMs() - run.fromMs()) * Timeline.MILLISECOND;
        Running query = new Running(run, claims, endIfStartedNow(run.expectedS()) - ranFor);
        count(query, 1);
        byId.put(id, query);
        forgetOldEnds();
        for (int claim = 0; claim < claims.size() && !endsByResource.isEmpty(); claim++) {
            List<End> ends = endsByResource.get(claims.resources()[claim]);
            if (ends != null) {
                End end = new End(query, query.plannedEnd, claims.amounts()[claim]);
                int place = Collections.binarySearch(ends, end, EARLIEST);
                ends.add(place < 0 ? -place - 1 : place, end);
            }
        }
    }

    /** Returns its tenant, or null if it did not run. */
    @Nullable
    String remove(String id) {
        Running query = byId.remove(id);
        if (query == null) {
            return null;
        }
        query.ended = true;
        count(query, -1);
        return query.tenant;
    }

    private void count(Running query, int sign) {
        for (int resource : query.claims.resources()) {
            Use use =
                    new Use(query.tenant, states.estate().charter().resources().get(resource));
            Work work = works.computeIfAbsent(use, absent -> new Work());
            work.coreS += sign * query.work;
            work.queries += sign;
            if (work.queries == 0) {
                works.remove(use);
            }
        }
    }

    /** The core-seconds of the query, and of its tenant's running ones on the blocker of which they use most. */
    double workWith(Attempt attempt) {
        double running = 0;
        if (attempt.lastSetback != null) {
            for (Decision.Blocker blocker : attempt.lastSetback.blockedBy()) {
                Work work = works.get(new Use(attempt.query.tenant(), blocker.resource()));
                running = work == null ? running : Math.max(running, work.coreS);
            }
        }
        return workOf(attempt.query.cores(), attempt.expectedS) + running;
    }

    private long endIfStartedNow(double expectedS) {
        return time.now() + (long) (Math.min(expectedS, 1e9) * Timeline.SECOND);
    }

    /**
     * Each query that must end costs one like it. Other cells cannot borrow held room,
     * so they lose all that they would have run there, which is taken to be at least what this one runs. With none of this
     * cell's queries on the resource, those there are taken to be like the one that asks.
     */
    Forecast forecast(ResourceState state, long lacking, Attempt asker) {
        if (lacking <= 0) {
            return new Forecast(time.now(), 0);
        }
        List<End> ends = withTheBorrowers(endsOn(state), state);
        if (ends.isEmpty()) {
            return new Forecast(endIfStartedNow(asker.expectedS), asker.value);
        }
        double known = ends.stream().mapToLong(End::amount).sum();
        double scale = Math.max(1, (state.used() - state.held()) / known);
        double freed = 0;
        double value = 0;
        double valuePerS = 0;
        for (End end : ends) {
            freed += scale * end.amount;
            value += end.value;
            valuePerS += end.valuePerS;
            if (freed + 1 >= lacking) {
                long wait = Math.max(0, end.at - time.now());
                double others = Math.max(scale - 1, states.estate().cellCount() > 1 ? 1 : 0);
                double theirs = others * Math.max(value, valuePerS * wait / Timeline.SECOND);
                double weight = state.resource().kind() == Resource.Kind.LINK ? WaitingRules.LINK_COST : 1;
                return new Forecast(time.now() + wait, weight * (value + theirs));
            }
        }
        return new Forecast(Timeline.NEVER, value);
    }

    private List<End> withTheBorrowers(List<End> own, ResourceState state) {
        if (!knowsTheBorrowers(state)) {
            return own;
        }
        List<End> all = new ArrayList<>(own);
        state.endings()
                .forEach(told -> all.add(
                        new End(null, endIfStartedNow(told.inS()), told.amount(), told.value(), told.valuePerS())));
        all.sort(EARLIEST);
        return all;
    }

    static boolean knowsTheBorrowers(ResourceState state) {
        return state.owned && !state.endings().isEmpty();
    }

    /** For the resource's owner. Times within a quarter of each other count as one, so there are few however many queries run. */
    List<Message.Ending> endingsOn(ResourceState state) {
        List<Message.Ending> endings = new ArrayList<>();
        double lumpedUntilS = -1;
        for (End end : endsOn(state)) {
            double inS = (double) Math.max(0, end.at - time.now()) / Timeline.SECOND;
            Message.Ending ending = new Message.Ending(inS, end.amount, end.value, end.valuePerS);
            if (inS > lumpedUntilS) {
                lumpedUntilS = 1.25 * inS + 0.1;
                endings.add(ending);
            } else {
                endings.add(endings.remove(endings.size() - 1).plus(ending));
            }
        }
        return endings;
    }

    /** How much of the resource the next query to end will free, if it ends by then. */
    long nextRelease(ResourceState state, long by) {
        List<End> ends = endsOn(state);
        return ends.isEmpty() || ends.get(0).at > by ? 0 : ends.get(0).amount;
    }

    /** How much of the resource this cell's queries will have freed by then. */
    long releasedBy(ResourceState state, long at) {
        return endsOn(state).stream()
                .takeWhile(end -> end.at <= at)
                .mapToLong(End::amount)
                .sum();
    }

    /** All that is in use or held now, and is not known to be in use then. Money does not come back. */
    Claims allReleasedBy(long at) {
        long[] amounts = new long[states.count()];
        Arrays.setAll(amounts, resource -> states.get(resource).resource().isBudget() ? 0 : states.used(resource));
        for (Running query : byId.values()) {
            if (endOf(query) > at) {
                for (int claim = 0; claim < query.claims.size(); claim++) {
                    int resource = query.claims.resources()[claim];
                    amounts[resource] -= query.claims.amounts()[claim];
                    // Room that was booked before a move is in use under the new index too.
                    int open = states.estate().successor(resource);
                    amounts[open] -= open == resource ? 0 : query.claims.amounts()[claim];
                }
            }
        }
        return new Claims(IntStream.range(0, amounts.length).toArray(), amounts).map((resource, amount) -> amount);
    }

    /** The earliest first. */
    private List<End> endsOn(ResourceState state) {
        forgetOldEnds();
        List<End> ends = endsByResource.computeIfAbsent(state.index, this::gatherEnds);
        ends.removeIf(end -> end.query != null && end.query.ended);
        return ends;
    }

    /** Gathering reads every running query, and keeping ends up to date slows each booking. So they are kept for a tick. */
    private void forgetOldEnds() {
        if (time.now() - gatheredAt > WaitingRules.TICK) {
            endsByResource.clear();
            gatheredAt = time.now();
        }
    }

    /** Queries from before a move hold the resource under an earlier index. */
    private List<End> gatherEnds(int resource) {
        int[] earlier = states.estate().moves().stream()
                .mapToInt(Ownership.Move::from)
                .filter(closed -> states.estate().successor(closed) == resource)
                .toArray();
        List<End> ends = new ArrayList<>();
        for (Running query : byId.values()) {
            long amount = query.claims.amountOf(resource);
            for (int closed : earlier) {
                amount += query.claims.amountOf(closed);
            }
            if (amount > 0) {
                ends.add(new End(query, endOf(query), amount));
            }
        }
        ends.sort(EARLIEST);
        return ends;
    }

    /** A query that is overdue is expected to overrun by as much again. */
    private long endOf(Running query) {
        return time.now() + Math.abs(query.plannedEnd - time.now());
    }

    /** Never 0, so that a query of no cores still has an offer. */
    private static double workOf(double cores, double expectedS) {
        return (cores + 1e-3) * expectedS;
    }
}
