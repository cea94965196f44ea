package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Home;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TopologyView;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Giving sites and quotas to a cell, and finding one that can decide a new ID. */
final class CellEndpoints {
    private final ClusterRouter cluster;

    CellEndpoints(ClusterRouter cluster) {
        this.cluster = cluster;
    }

    List<Endpoint> endpoints() {
        return List.of(
                new Endpoint("GET", "/v1/home", Authenticator.Access.ANY_TOKEN, 0, this::home).taking("site"),
                new Endpoint(
                                "PUT",
                                "/v1/cells/{name}",
                                Authenticator.Access.ADMIN,
                                Limits.LARGE_BODY_BYTES,
                                this::assign)
                        .taking("base_version"));
    }

    private void home(HttpExchange exchange) {
        String name = Objects.requireNonNullElse(exchange.text("site"), cluster.site());
        Deadline deadline = exchange.deadline();
        exchange.respondWith(cluster.syncNearest().thenCompose(synced -> home(name, deadline)), response -> response);
    }

    private CompletableFuture<Response> home(String name, Deadline deadline) {
        int site = cluster.estate().siteIndex(name);
        if (site == Estate.NONE) {
            throw new InvalidInputException("site", "names no site. GET /v1/topology lists them.");
        }
        return cluster.livingHome(site, deadline).thenApply(cell -> {
            Estate estate = cluster.estate();
            if (cell == Estate.NONE) {
                return Response.problem(503, "", "No cell answers. Ask again shortly.");
            }
            return Response.ok(
                    new Home(estate.suffix(site, cell), estate.cells().get(cell).name()));
        });
    }

    private void assign(HttpExchange exchange) {
        long base = exchange.count("base_version", -1);
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                CompletableFuture.supplyAsync(
                                () -> Documents.parse(exchange.body(), Assignment.class), EstateEndpoints.PARSER)
                        .thenCombine(cluster.refresh(), (assignment, synced) -> assignment)
                        .thenCompose(assignment -> assign(exchange.variable(), assignment, base, deadline)),
                response -> response);
    }

    private CompletableFuture<Response> assign(String cell, Assignment assignment, long base, Deadline deadline) {
        long version = base >= 0 ? base : cluster.estate().charter().version();
        // What moves takes no work until every cell knows of that, so nothing is begun while one is silent.
        return cluster.lacking(cluster.estate().charter().version(), cell)
                .thenCompose(silent -> !silent.isEmpty()
                        ? CompletableFuture.completedFuture(Response.problem(
                                503,
                                "",
                                "Every cell must answer, or be fenced. These do not: " + String.join(", ", silent)
                                        + "."))
                        : cluster.askFirstCell(new Request.Assign(cell, assignment, version), "", deadline)
                                .thenCompose(answer -> answer instanceof Answer.Synced synced
                                        ? onceSpread(synced, cell, deadline)
                                        : CompletableFuture.completedFuture(Response.of(answer))));
    }

    /** A new cell is founded on this answer, so it is given only once no loss of cells can undo the version. */
    private CompletableFuture<Response> onceSpread(Answer.Synced synced, String cell, Deadline deadline) {
        long version = synced.charter().version();
        return cluster.lacking(version, cell).thenCompose(lacking -> {
            if (lacking.isEmpty()) {
                return CompletableFuture.completedFuture(
                        Response.ok(TopologyView.of(synced.charter(), true, synced.fencedCells())));
            }
            if (deadline.remainingMs() < ClusterRouter.VIEW_TIMEOUT_MS + ClusterRouter.ASK_AGAIN_MS) {
                return CompletableFuture.completedFuture(
                        Response.problem(
                                503,
                                "",
                                "Version " + version + " is made, but " + String.join(", ", lacking)
                                        + " has not taken it up. Send the request again once that cell answers, or is fenced."));
            }
            return CompletableFuture.runAsync(
                            () -> {},
                            CompletableFuture.delayedExecutor(ClusterRouter.ASK_AGAIN_MS, TimeUnit.MILLISECONDS))
                    .thenCompose(later -> onceSpread(synced, cell, deadline));
        });
    }
}
