package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What this leader has booked, and when it is expected to end. Only waiting rests on it. It does not know the queries of
 * other cells or earlier leaders, and takes them to be like its own.
 */
public final class RunningQueries {
    /** A resource's ends are gathered at most this often, since that reads every running query. */
    private static final long FRESH = Timeline.SECOND;

    /** With this many, they are a fair sample, and only a query that is ten times their mean size is added. */
    private static final int ENOUGH = 5000;

    private static final int LARGE = 10;

    private static final class Tenant {
        final String name;
        double cores;
        int queries;

        Tenant(String name) {
            this.name = name;
        }
    }

    private record Running(Tenant tenant, double cores, Claims claims, long endsAt) {}

    private record End(long at, long amount) {}

    private final Timeline time;
    private final Map<String, Running> byId = new HashMap<>();
    private final Map<String, Tenant> tenants = new HashMap<>();
    private final Map<Integer, List<End>> endsByResource = new HashMap<>();
    private double allCores;
    private long gatheredAt = Timeline.LONG_AGO;

    RunningQueries(Timeline time) {
        this.time = time;
    }

    void add(Query query, Claims claims, double expectedS) {
        double cores = query.cores();
        if (byId.size() >= ENOUGH && cores <= LARGE * allCores / byId.size()) {
            return;
        }
        Tenant tenant = tenants.computeIfAbsent(query.tenant(), Tenant::new);
        tenant.cores += cores;
        tenant.queries++;
        allCores += cores;
        long endsAt = time.now() + (long) (Math.min(expectedS, 1e9) * Timeline.SECOND);
        byId.put(query.id(), new Running(tenant, cores, claims, endsAt));
    }

    void remove(String id) {
        Running ended = byId.remove(id);
        if (ended != null) {
            ended.tenant.cores -= ended.cores;
            allCores -= ended.cores;
            if (--ended.tenant.queries == 0) {
                tenants.remove(ended.tenant.name);
            }
        }
    }

    public double coresOf(String tenant) {
        Tenant known = tenants.get(tenant);
        return known == null ? 0 : Math.max(0, known.cores);
    }

    /**
     * How long until that much of the resource is free, if nothing more is admitted to it.
     *
     * @param ifUnknown the answer if none of this leader's queries is on it
     */
    public long timeUntilFree(ResourceState state, long needed, long ifUnknown) {
        long lacking = needed - state.free() - state.held;
        List<End> ends = endsOn(state.index);
        if (lacking <= 0 || ends.isEmpty()) {
            return lacking <= 0 ? 0 : ifUnknown;
        }
        double known = ends.stream().mapToLong(End::amount).sum();
        double scale = Math.max(1, (state.used() - state.held) / known);
        double freed = 0;
        for (End end : ends) {
            freed += scale * end.amount;
            if (freed + 1 >= lacking) {
                return Math.max(0, end.at - time.now());
            }
        }
        return Timeline.NEVER;
    }

    private List<End> endsOn(int resource) {
        if (time.now() - gatheredAt > FRESH) {
            endsByResource.clear();
            gatheredAt = time.now();
        }
        return endsByResource.computeIfAbsent(resource, this::gatherEnds);
    }

    /** A query that is overdue is expected to overrun by as much again. */
    private List<End> gatherEnds(int resource) {
        List<End> ends = new ArrayList<>();
        for (Running running : byId.values()) {
            int[] resources = running.claims.resources();
            for (int claim = 0; claim < resources.length; claim++) {
                if (resources[claim] == resource) {
                    long endsAt = time.now() + Math.abs(running.endsAt - time.now());
                    ends.add(new End(endsAt, running.claims.amounts()[claim]));
                }
            }
        }
        ends.sort(Comparator.comparingLong(End::at));
        return ends;
    }
}
