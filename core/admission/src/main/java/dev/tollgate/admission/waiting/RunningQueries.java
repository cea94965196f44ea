package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message.End;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.LiveLeases;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What this cell runs or has booked on each resource, and when that is expected to end. Queries that are planned to end
 * together are summed, so no question about the future reads them one by one. Most resources are never asked about, so a
 * query is only listed under each, and summed when a question comes.
 */
final class RunningQueries {
    /** A new leader takes up so many of its predecessors' queries at once, and a quarter as many in each sweep. No promise rests on them. */
    static final int INHERITED_AT_ONCE = 10_000;

    /** The rest wait for this long, since the leader needs all its time for the election's backlog. */
    static final long BACKLOG_LASTS = 4 * Timeline.SECOND;

    /** Many are listed together, since the lists are then in the cache. The shortest queries have ended by then. */
    private static final int MOST_UNLISTED = 4096;

    private static final class Running {
        final String tenant;
        final double value;
        final double work;
        final long plannedEnd;
        /** None once it has ended. */
        Claims claims;
        /** By claim. Null until one is. */
        boolean @Nullable [] summed;

        Running(String tenant, double value, double work, Claims claims, long plannedEnd) {
            this.tenant = tenant;
            this.value = value;
            this.work = work;
            this.claims = claims;
            this.plannedEnd = plannedEnd;
        }
    }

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
        private static final int FEWEST_LISTED = 8;

        final Map<String, Work> byTenant = new HashMap<>();
        final NavigableMap<Long, Slot> byEnd = new TreeMap<>();
        final List<Running> unsummed = new ArrayList<>();
        private int tidyAt = FEWEST_LISTED;

        void list(Running query) {
            if (unsummed.size() >= tidyAt) {
                unsummed.removeIf(listed -> listed.claims.size() == 0);
                tidyAt = 2 * unsummed.size() + FEWEST_LISTED;
            }
            unsummed.add(query);
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final LiveLeases leases;
    private final Map<String, Running> running = new HashMap<>();
    private final List<Running> unlisted = new ArrayList<>();
    private final Queue<HeldLease> inherited;
    private final long inheritsFrom;

    /** By the resource's name, since a move changes its index. */
    private final Map<String, Use> uses = new HashMap<>();

    private @Nullable Use[] byIndex = {};

    RunningQueries(LeaderContext context) {
        states = context.states();
        time = context.time();
        leases = context.leases();
        inherited = new ArrayDeque<>(leases.all());
        inheritsFrom = time.now() + BACKLOG_LASTS;
        inherit(INHERITED_AT_ONCE, tenant -> {});
    }

    /** Takes up some of the queries that earlier leaders admitted, and tells their tenants. */
    void inheritSome(Consumer<String> tenants) {
        if (time.now() >= inheritsFrom) {
            inherit(INHERITED_AT_ONCE / 4, tenants);
        }
    }

    private void inherit(int most, Consumer<String> tenants) {
        for (int taken = 0; taken < most && !inherited.isEmpty(); taken++) {
            HeldLease lease = leases.find(inherited.remove().id());
            Run run = lease == null ? null : lease.run();
            if (lease != null && run != null) {
                long end = endIn(run.expectedS() - (states.ledger().clockMs() - run.fromMs()) / 1e3);
                double work = Rank.workOf(run.cores(), run.expectedS());
                add(lease.id(), new Running(run.tenant(), run.value(), work, lease.claims(), end));
                tenants.accept(run.tenant());
            }
        }
    }

    void add(Attempt attempt, Claims claims) {
        double work = Rank.workOf(attempt.cores, attempt.expectedS);
        long end = endIn(attempt.expectedS);
        add(attempt.id, new Running(attempt.tenant, attempt.value, work, claims, end));
    }

    private void add(String id, Running query) {
        running.put(id, query);
        unlisted.add(query);
        if (unlisted.size() >= MOST_UNLISTED) {
            listAll();
        }
    }

    private void listAll() {
        for (Running query : unlisted) {
            for (int resource : query.claims.resources()) {
                unsummedUseOf(resource).list(query);
            }
        }
        unlisted.clear();
    }

    /** Returns its tenant, if it was running. */
    @Nullable
    String remove(String id) {
        Running query = running.remove(id);
        if (query == null) {
            return null;
        }
        for (int claim = 0; query.summed != null && claim < query.summed.length; claim++) {
            if (query.summed[claim]) {
                count(query, claim, -1);
            }
        }
        query.claims = Claims.NONE;
        return query.tenant;
    }

    private Use useOf(int resource) {
        listAll();
        Use use = unsummedUseOf(resource);
        for (Running query : use.unsummed) {
            for (int claim = 0; claim < query.claims.size(); claim++) {
                if (byIndex[query.claims.resources()[claim]] == use) {
                    sumOnce(query, claim);
                }
            }
        }
        use.unsummed.clear();
        return use;
    }

    private void sumOnce(Running query, int claim) {
        if (query.summed == null) {
            query.summed = new boolean[query.claims.size()];
        }
        if (!query.summed[claim]) {
            query.summed[claim] = true;
            count(query, claim, 1);
        }
    }

    private void count(Running query, int claim, int sign) {
        Use use = unsummedUseOf(query.claims.resources()[claim]);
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

    /** The core-seconds of the query, and of its tenant's running ones on the blocker of which they use most. */
    double workWith(Attempt attempt) {
        double running = 0;
        if (attempt.lastSetback != null) {
            for (Decision.Blocker blocker : attempt.lastSetback.blockedBy()) {
                int resource = states.estate().resourceIndex(blocker.resource());
                Work work = resource == Estate.NONE
                        ? null
                        : useOf(resource).byTenant.get(attempt.tenant);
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

    private Use unsummedUseOf(int resource) {
        if (resource >= byIndex.length) {
            byIndex = Arrays.copyOf(byIndex, states.count());
        }
        Use use = byIndex[resource];
        if (use == null) {
            use = uses.computeIfAbsent(states.estate().charter().resources().get(resource), name -> new Use());
            byIndex[resource] = use;
        }
        return use;
    }

    private static long sum(Collection<Slot> slots) {
        long sum = 0;
        for (Slot slot : slots) {
            sum += slot.amount;
        }
        return sum;
    }
}
