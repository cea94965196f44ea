package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Home;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.SavedTopology;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Giving sites and quotas to a cell, and finding one that can decide a new ID. */
final class CellEndpoints {
    private final ClusterRouter cluster;
    private final Spread spread;

    CellEndpoints(ClusterRouter cluster) {
        this.cluster = cluster;
        spread = new Spread(cluster);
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
                        .taking(BaseVersion.PARAMETER));
    }

    private void home(HttpExchange exchange) {
        String name = Objects.requireNonNullElse(exchange.text("site"), cluster.site());
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                cluster.syncNearest()
                        .thenCompose(synced -> cluster.estate().siteIndex(name) == Estate.NONE
                                ? cluster.latestCharter()
                                : CompletableFuture.completedFuture(synced))
                        .thenCompose(latest -> home(name, latest, deadline)),
                response -> response);
    }

    private CompletableFuture<Response> home(String name, Answer latest, Deadline deadline) {
        int site = cluster.estate().siteIndex(name);
        if (site == Estate.NONE) {
            throw latest instanceof Answer.Synced
                    ? new InvalidInputException("site", "names no site. GET /v1/topology lists them.")
                    : HttpRefusal.unchecked("site");
        }
        return cluster.livingHome(site, deadline).thenApply(cell -> {
            Estate estate = cluster.estate();
            if (cell == Estate.NONE) {
                return Response.problem(503, "", "No cell answers. Ask again shortly.");
            }
            String suffix = cluster.isSettled(site, cell) ? estate.suffix(site, cell) : "@" + name + ":" + cell;
            return Response.ok(new Home(suffix, estate.cells().get(cell).name()));
        });
    }

    private void assign(HttpExchange exchange) {
        String cell = exchange.variable();
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                CompletableFuture.supplyAsync(() -> parseMove(cell, exchange), EstateEndpoints.PARSER)
                        .thenCombine(cluster.refresh(), (move, synced) -> move)
                        .thenComposeAsync(move -> assign(move, deadline), EstateEndpoints.PARSER),
                response -> response);
    }

    private static Request.Assign parseMove(String cell, HttpExchange exchange) {
        Assignment assignment = Documents.parse(exchange.body(), Assignment.class);
        BaseVersion base = BaseVersion.statedIn(
                exchange,
                "topology.version",
                () -> assignment.topology() == null
                        ? null
                        : Documents.parse(exchange.body(), SavedTopology.AssignedBase.class)
                                .version());
        return new Request.Assign(cell, assignment, base.version());
    }

    private CompletableFuture<Response> assign(Request.Assign move, Deadline deadline) {
        String cell = move.cell();
        ClusterConfig config = cluster.estate().charter();
        // A new cell starts only after this, and may not have by the time of a repeat.
        boolean givesToExisting = cluster.estate().cellIndex(cell) != Estate.NONE
                && !new Amendment(config, cluster.fencedCells())
                        .assign(cell, move.assignment())
                        .equals(config);
        Set<String> excused = givesToExisting ? Set.of() : Set.of(cell);
        // What moves takes no work until every cell knows of that, so nothing is begun while one is silent.
        return spread.silentOnceOthersHave(config.version(), excused, deadline)
                .thenCompose(silent -> {
                    if (!silent.isEmpty()) {
                        throw new HttpRefusal(
                                503,
                                "",
                                "Every cell must answer, or be fenced. These do not: " + String.join(", ", silent)
                                        + ".");
                    }
                    // A leader of an earlier release would skip a newer field, and make the move without it.
                    move.assignment().checkLevel(cluster.estate().charter());
                    return send(move, deadline);
                })
                .thenCompose(answer -> answer instanceof Answer.Synced synced
                        ? onceSpread(synced, excused, deadline)
                        : CompletableFuture.completedFuture(Response.of(answer)));
    }

    /** This node's own version may be behind, so an edit is checked against that of the cell which makes the next. */
    private CompletableFuture<Answer> send(Request.Assign move, Deadline deadline) {
        Topology edited = move.assignment().topology();
        if (edited == null) {
            return cluster.askFirstCell(move, deadline);
        }
        return cluster.askFirstCell(new Request.Sync(), deadline)
                .thenComposeAsync(
                        answer -> {
                            if (!(answer instanceof Answer.Synced inForce)) {
                                return CompletableFuture.completedFuture(answer);
                            }
                            // A repeat or a stale request changes nothing, and the leader says which it is.
                            return move.baseVersion() != inForce.charter().version()
                                    ? cluster.askFirstCell(move, deadline)
                                    : new NewParents(cluster, inForce.charter(), edited)
                                            .make(
                                                    version ->
                                                            new Request.Assign(move.cell(), move.assignment(), version),
                                                    deadline);
                        },
                        EstateEndpoints.PARSER);
    }

    /** A new cell is founded on this answer, so it is given only once no loss of cells can undo the version. */
    private CompletableFuture<Response> onceSpread(Answer.Synced synced, Set<String> excused, Deadline deadline) {
        long version = synced.charter().version();
        return spread.silentOnceOthersHave(version, excused, deadline).thenApply(silent -> {
            if (!silent.isEmpty()) {
                throw Spread.lacking(version, silent);
            }
            return Response.ok(TopologyView.of(synced.charter(), true, synced.fencedCells()));
        });
    }
}
