package dev.tollgate.trino;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.TenantLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Admits every query at the first site that it allows, unless it is told otherwise. */
final class FakeLeases implements RouterLeases {
    /** As when the site's own cell is lost. */
    String cellSuffix = "";

    final List<Query> asked = new ArrayList<>();
    final Map<String, Lease.State> states = new HashMap<>();
    final Map<String, Actual> actuals = new HashMap<>();
    final Set<String> renewed = new HashSet<>();
    final Set<String> checked = new HashSet<>();
    Map<String, TenantLimit> rules = Map.of();
    List<String> down = List.of();

    /** Decisions wait for it. */
    CompletableFuture<Boolean> room = CompletableFuture.completedFuture(true);

    /** The topology and an ID's home wait for these. */
    CompletableFuture<Boolean> topology = CompletableFuture.completedFuture(true);

    CompletableFuture<Boolean> home = CompletableFuture.completedFuture(true);

    Duration promise = Duration.ofSeconds(60);
    long siteCores = 10_000;
    boolean full;

    @Nullable
    RuntimeException fault;

    List<String> missingCells = List.of();
    boolean releasesFail;
    private long failures;
    private final Map<String, CompletableFuture<String>> preemptions = new HashMap<>();
    private final Map<String, Decision> decisions = new HashMap<>();

    private final class Fake implements Held {
        private final String id;

        Fake(String id) {
            this.id = id;
        }

        @Override
        public Decision decision() {
            return decisions.get(id);
        }

        @Override
        public Duration remaining() {
            return states.get(id) == Lease.State.HELD ? promise : Duration.ZERO;
        }

        @Override
        public List<String> down() {
            return down;
        }

        @Override
        public CompletableFuture<String> preemption() {
            return preemptionOf(id);
        }

        @Override
        public void check() {
            checked.add(id);
        }

        @Override
        public void abandon() {
            renewed.remove(id);
        }
    }

    @Override
    public CompletableFuture<Capacities> capacities() {
        return topology.thenApply(
                go -> new Capacities(Map.of("fra", siteCores * 1000, "iad", siteCores * 1000), rules));
    }

    CompletableFuture<String> preemptionOf(String id) {
        return preemptions.computeIfAbsent(id, absent -> new CompletableFuture<>());
    }

    double heldCores() {
        return asked.stream()
                .filter(query -> states.get(query.id()) == Lease.State.HELD)
                .mapToDouble(Query::cores)
                .sum();
    }

    @Override
    public CompletableFuture<Held> reserve(Query query) {
        asked.add(query);
        String id = query.id();
        if (full) {
            decisions.put(id, new Decision.Rejection(id, "no_capacity", true, null, List.of(), "fra is full."));
        } else {
            List<String> here = query.computeSites().subList(0, 1);
            List<Placement.Part> parts = List.of(new Placement.Part(0, 1, here.get(0), here, here));
            Placement placement = new Placement(
                    parts, new Placement.Reserved(Map.of(here.get(0), (long) (query.cores() * 1000)), Map.of()), 0);
            if (query.preemptible()) {
                placement = new Placement(
                        parts,
                        new Placement.Reserved(Map.of(), Map.of()),
                        0,
                        0,
                        null,
                        new Placement.Preemptible(1, false));
            }
            decisions.put(id, new Decision.Admission(id, placement, 0, 1));
            states.put(id, Lease.State.HELD);
        }
        return room.thenCompose(free -> resume(id));
    }

    @Override
    public CompletableFuture<Held> resume(String id) {
        if (fault != null) {
            return CompletableFuture.failedFuture(fault);
        }
        if (states.get(id) == Lease.State.HELD) {
            renewed.add(id);
        }
        return CompletableFuture.completedFuture(new Fake(id));
    }

    /** A page has one query. */
    @Override
    public CompletableFuture<QueryList> running(@Nullable String cursor) {
        if (fault != null) {
            return CompletableFuture.failedFuture(fault);
        }
        int index = cursor == null ? 0 : Integer.parseInt(cursor);
        List<QueryList.Row> rows = asked.stream()
                .skip(index)
                .limit(1)
                .filter(query -> missingCells.isEmpty() && states.get(query.id()) == Lease.State.HELD)
                .map(query -> QueryList.Row.of(query, decisions.get(query.id()), null))
                .toList();
        String next = index + 1 < asked.size() ? String.valueOf(index + 1) : null;
        return CompletableFuture.completedFuture(new QueryList(rows, next, missingCells));
    }

    @Override
    public CompletableFuture<Query> query(String id) {
        return CompletableFuture.completedFuture(
                asked.stream().filter(query -> query.id().equals(id)).findAny().orElseThrow());
    }

    @Override
    public long failures() {
        return failures;
    }

    @Override
    public void complete(String id, @Nullable Actual actual) {
        if (releasesFail) {
            failures++;
        } else if (states.replace(id, Lease.State.HELD, Lease.State.COMPLETED)) {
            actuals.put(id, actual);
        }
    }

    @Override
    public void cancel(String id) {
        if (releasesFail) {
            failures++;
        } else {
            states.replace(id, Lease.State.HELD, Lease.State.CANCELLED);
        }
    }

    @Override
    public CompletableFuture<String> idSuffix(String site) {
        return home.thenApply(go -> "@" + site + cellSuffix);
    }
}
