package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message.End;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What this cell runs or has booked on each resource, and when that is expected to end. Queries that are planned to end
 * together are summed, so no question about the future reads them one by one.
 */
final class RunningQueries {
    private record Running(String tenant, double value, double work, Claims claims, long plannedEnd) {}

    private static final class Work {
        double coreS;
        long amount;
        int queries;
    }

    private static final class Slot {
        final long plannedEnd;
        long amount;
        double value;
        int queries;

        Slot(long plannedEnd) {
            this.plannedEnd = plannedEnd;
        }
    }

    private static final class Use {
        final Map<String, Work> byTenant = new HashMap<>();
        final NavigableMap<Long, Slot> byEnd = new TreeMap<>();
    }

    /** It bounds the pause in which they are all counted. */
    private static final int MOST_UNCOUNTED = 10_000;

    private final ResourceStates states;
    private final Timeline time;
    /** A busy cell's short queries mostly end before anybody asks about the future, so they are summed only on demand. */
    private final Map<String, Running> uncounted = new LinkedHashMap<>();

    private final Map<String, Running> counted = new HashMap<>();
    /** By the resource's name, since a move changes its index. */
    private final Map<String, Use> uses = new HashMap<>();

    RunningQueries(ResourceStates states, Timeline time) {
        this.states = states;
        this.time = time;
    }

    /** Takes up a query that an earlier leader admitted. */
    void inherit(HeldLease lease) {
        Run run = lease.run();
        if (run != null) {
            long end = endIn(run.expectedS() - (states.ledger().clockMs() - run.fromMs()) / 1e3);
            double work = Rank.workOf(run.cores(), run.expectedS());
            add(lease.id(), new Running(run.tenant(), run.value(), work, lease.claims(), end));
        }
    }

    void add(Attempt attempt, Claims claims) {
        double work = Rank.workOf(attempt.cores, attempt.expectedS);
        long end = endIn(attempt.expectedS);
        add(attempt.query.id(), new Running(attempt.query.tenant(), attempt.value, work, claims, end));
    }

    private void add(String id, Running query) {
        uncounted.put(id, query);
        countAllBut(MOST_UNCOUNTED);
    }

    private void countAllBut(int newest) {
        while (uncounted.size() > newest) {
            Map.Entry<String, Running> oldest = uncounted.entrySet().iterator().next();
            counted.put(oldest.getKey(), oldest.getValue());
            count(oldest.getValue(), 1);
            uncounted.remove(oldest.getKey());
        }
    }

    /** Returns its tenant, if it was running. */
    @Nullable
    String remove(String id) {
        Running query = uncounted.remove(id);
        if (query != null) {
            return query.tenant;
        }
        query = counted.remove(id);
        if (query == null) {
            return null;
        }
        count(query, -1);
        return query.tenant;
    }

    private void count(Running query, int sign) {
        for (int claim = 0; claim < query.claims.size(); claim++) {
            Use use = countedUseOf(query.claims.resources()[claim]);
            Work work = use.byTenant.computeIfAbsent(query.tenant, absent -> new Work());
            work.coreS += sign * query.work;
            work.amount += sign * query.claims.amounts()[claim];
            work.queries += sign;
            if (work.queries == 0) {
                use.byTenant.remove(query.tenant);
            }
            Slot slot = use.byEnd.computeIfAbsent(query.plannedEnd, Slot::new);
            slot.amount += sign * query.claims.amounts()[claim];
            slot.value += sign * query.value;
            slot.queries += sign;
            if (slot.queries == 0) {
                use.byEnd.remove(query.plannedEnd);
            }
        }
    }

    /** The core-seconds of the query, and of its tenant's running ones on the blocker of which they use most. */
    double workWith(Attempt attempt) {
        double running = 0;
        if (attempt.lastSetback != null) {
            for (Decision.Blocker blocker : attempt.lastSetback.blockedBy()) {
                countAllBut(0);
                Use use = uses.get(blocker.resource());
                Work work = use == null ? null : use.byTenant.get(attempt.query.tenant());
                running = work == null ? running : Math.max(running, work.coreS);
            }
        }
        return Rank.workOf(attempt.cores, attempt.expectedS) + running;
    }

    long heldBy(String tenant, int resource) {
        Work work = useOf(resource).byTenant.get(tenant);
        return work == null ? 0 : work.amount;
    }

    void forEachHolder(int resource, ObjLongConsumer<String> each) {
        useOf(resource).byTenant.forEach((tenant, work) -> each.accept(tenant, work.amount));
    }

    /** In no order. Those that come after enough has ended may be left out. */
    List<End> ends(ResourceState state, long enough) {
        List<End> ends = new ArrayList<>();
        for (Collection<Slot> slots : endingAfter(state, time.now())) {
            long freed = 0;
            for (Slot slot : slots) {
                ends.add(new End(slot.plannedEnd, slot.amount, slot.value));
                freed += slot.amount;
                if (freed >= enough) {
                    break;
                }
            }
        }
        return ends;
    }

    /** Whether the next query to end frees that much of the resource by itself, and does so in time. */
    boolean nextEndFrees(ResourceState state, long amount, long by) {
        Slot next = null;
        for (Collection<Slot> slots : endingAfter(state, time.now())) {
            Slot first = slots.isEmpty() ? null : slots.iterator().next();
            next = first != null && (next == null || endOf(first) < endOf(next)) ? first : next;
        }
        return next != null && endOf(next) <= by && next.amount / next.queries >= amount;
    }

    long plannedToEndBetween(ResourceState state, long from, long to) {
        return sum(useOf(state.index).byEnd.subMap(from, true, to, true).values());
    }

    long stillUsedAt(ResourceState state, long at) {
        List<Collection<Slot>> later = endingAfter(state, Math.max(at, time.now()));
        return sum(later.get(0)) + sum(later.get(1));
    }

    /** Those that are on time, and those that are overdue, each with the earliest end first. */
    private List<Collection<Slot>> endingAfter(ResourceState state, long at) {
        NavigableMap<Long, Slot> byEnd = useOf(state.index).byEnd;
        return List.of(
                byEnd.tailMap(at, false).values(),
                byEnd.headMap(2 * time.now() - at, true).descendingMap().values());
    }

    /** A query that is overdue is expected to overrun by as much again. */
    private long endOf(Slot slot) {
        return time.now() + Math.abs(slot.plannedEnd - time.now());
    }

    private long endIn(double seconds) {
        long end = time.now() + (long) (Math.min(seconds, 1e9) * Timeline.SECOND);
        return end + Math.floorMod(-end, WaitingRules.GRAIN);
    }

    private Use useOf(int resource) {
        countAllBut(0);
        return countedUseOf(resource);
    }

    private Use countedUseOf(int resource) {
        return uses.computeIfAbsent(states.estate().charter().resources().get(resource), name -> new Use());
    }

    private static long sum(Collection<Slot> slots) {
        long sum = 0;
        for (Slot slot : slots) {
            sum += slot.amount;
        }
        return sum;
    }
}
