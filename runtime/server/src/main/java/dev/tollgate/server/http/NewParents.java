package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A lease keeps the claims that it was admitted with. So a tenant that came under another's quota while its queries ran
 * would take that quota's members past it. This refuses such an edit.
 */
final class NewParents {
    private static final long CELL_TIMEOUT_MS = 5000;

    /** Each look-up walks all of a cell's leases. */
    private static final int MOST_LOOK_UPS = 16;

    private static final String RUNS_QUERIES =
            "it has running queries, which that quota would not count. First give it max_running: 0, and let them end.";

    private final Topology edited;
    private final List<String> joining;
    private final TenantTree before;
    private final TenantTree after;

    NewParents(Topology inForce, Topology edited) {
        this.edited = edited;
        before = new TenantTree(inForce);
        after = new TenantTree(edited);
        // A tenant whose entry is deleted comes under the parent of "*".
        joining = Stream.concat(edited.tenants().stream(), inForce.tenants().stream())
                .map(TenantLimit::name)
                .distinct()
                .filter(name -> before.quotaJoinedIn(after, name) != null)
                .toList();
    }

    /** Fails with an {@link HttpRefusal}. No cell is asked unless some tenant comes under a quota. */
    CompletableFuture<?> check(ClusterRouter cluster, Answer.Synced inForce, Deadline deadline) {
        if (joining.isEmpty()) {
            return CompletableFuture.completedFuture(joining);
        }
        ClusterConfig config = inForce.charter();
        Deadline forCells = Deadline.after(Math.min(CELL_TIMEOUT_MS, deadline.remainingMs()));
        return CompletableFuture.allOf(IntStream.range(0, config.cells().size())
                .filter(cell ->
                        !inForce.fencedCells().contains(config.cells().get(cell).name()))
                .mapToObj(cell ->
                        requireIdle(config.cells().get(cell).name(), request -> cluster.ask(cell, request, forCells)))
                .toArray(CompletableFuture[]::new));
    }

    /** The view of the day pools some tenants, so those are looked up among the leases themselves. */
    CompletableFuture<?> requireIdle(String cell, Function<Request, CompletableFuture<Answer>> ask) {
        return ask.apply(new Request.ReadActivity(Instant.now(), null)).thenComposeAsync(answer -> {
            if (!(answer instanceof Answer.Day day)) {
                throw silent(cell);
            }
            boolean anyIsPooled = false;
            for (ActivityView.TenantUse use : day.view().tenants()) {
                if (use.running() > 0 && use.tenant().equals(ActivityView.OTHER_TENANTS)) {
                    anyIsPooled = true;
                } else if (use.running() > 0 && before.quotaJoinedIn(after, use.tenant()) != null) {
                    throw refusal(400, use.tenant(), RUNS_QUERIES);
                }
            }
            return anyIsPooled ? lookUpEach(cell, ask) : CompletableFuture.<Void>completedFuture(null);
        });
    }

    private CompletableFuture<Void> lookUpEach(String cell, Function<Request, CompletableFuture<Answer>> ask) {
        if (joining.contains(TenantLimit.OTHERS)) {
            throw refusal(400, TenantLimit.OTHERS, RUNS_QUERIES);
        }
        if (joining.size() > MOST_LOOK_UPS) {
            throw refusal(
                    400,
                    joining.get(0),
                    "the cell " + cell + " runs queries of many unlisted tenants. Move at most " + MOST_LOOK_UPS
                            + " tenants at a time.");
        }
        return CompletableFuture.allOf(joining.stream()
                .map(tenant -> ask.apply(oneRunningQueryOf(tenant)).thenAccept(answer -> {
                    if (!(answer instanceof Answer.Listed running)) {
                        throw silent(cell);
                    }
                    if (!running.items().isEmpty() || running.next() != null) {
                        throw refusal(400, tenant, RUNS_QUERIES);
                    }
                }))
                .toArray(CompletableFuture[]::new));
    }

    private static Request oneRunningQueryOf(String tenant) {
        return new Request.ListQueries(
                new QueryFilter(QueryList.State.RUNNING, "", tenant, null, null, null, null), null, 1);
    }

    private HttpRefusal silent(String cell) {
        return refusal(
                503,
                joining.get(0),
                "the cell " + cell
                        + " does not say whether it runs queries. Try again once that cell answers or is fenced.");
    }

    private HttpRefusal refusal(int status, String tenant, String why) {
        int index = edited.tenants().indexOf(after.of(tenant).levels().get(0));
        return new HttpRefusal(
                status,
                "tenants[" + index + "].parent",
                "would put '" + tenant + "' under the quota " + before.quotaJoinedIn(after, tenant) + ", but " + why);
    }
}
