package dev.tollgate.server.http;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Documents;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.SavedTopology;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.server.routing.CellDate;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.usage.UsageRange;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reading the estate's capacity, history and topology, and changing it. */
final class EstateEndpoints {
    /** A large topology takes seconds and much memory to read, so they take turns, away from the event loops. */
    static final Executor PARSER = Executors.newSingleThreadExecutor(new DefaultThreadFactory("topology-parser", true));

    private static final String FENCE = "/v1/cells/{name}/fence";

    private final ClusterRouter cluster;
    private final FenceGuard fenceGuard;

    EstateEndpoints(ClusterRouter cluster) {
        this.cluster = cluster;
        fenceGuard = new FenceGuard(cluster);
    }

    List<Endpoint> endpoints() {
        return List.of(
                new Endpoint("GET", "/v1/capacity", Authenticator.Access.ANY_TOKEN, 0, this::capacity)
                        .taking("kind", "site", "tenant", "quotas", "limit", "cursor"),
                new Endpoint("GET", "/v1/events", Authenticator.Access.EVENTS, 0, this::events)
                        .taking("cell", "after", "limit"),
                new Endpoint("GET", "/v1/usage", Authenticator.Access.EVENTS, 0, this::usage)
                        .taking("cell", "from", "to", "by", "limit", "cursor"),
                new Endpoint("GET", "/v1/topology", Authenticator.Access.ANY_TOKEN, 0, this::topology),
                new Endpoint("PUT", "/v1/topology", Authenticator.Access.ADMIN, Limits.LARGE_BODY_BYTES, this::amend)
                        .taking(BaseVersion.PARAMETER),
                new Endpoint("GET", FENCE, Authenticator.Access.ADMIN, 0, this::fenceBasis),
                new Endpoint("POST", FENCE, Authenticator.Access.ADMIN, Limits.QUERY_BYTES, this::fence)
                        .taking(FenceBasis.PARAMETER));
    }

    private void capacity(HttpExchange exchange) {
        CapacityFilter filter = CapacityFilter.of(exchange);
        exchange.respondWith(
                cluster.capacity().thenApplyAsync(view -> filter.apply(view, cluster.estate())), Response::ok);
    }

    private void events(HttpExchange exchange) {
        long limit = exchange.count("limit", Limits.DEFAULT_PAGE_EVENTS);
        if (limit == 0) {
            throw new InvalidInputException("limit", "is 0, which would look like the end. Give 1 or more.");
        }
        var range = new Envelope.EventRange(exchange.count("after", 0), (int) Math.min(limit, Limits.PAGE_EVENTS));
        Deadline deadline = exchange.deadline();
        respondFromCell(exchange, cell -> read(cell, range, deadline));
    }

    private void usage(HttpExchange exchange) {
        Instant from = time(exchange, "from", Instant.EPOCH);
        Instant to = checkAfter(from, time(exchange, "to", Instant.MAX));
        List<Breakdown> by = Stream.of(
                        requireNonNullElse(exchange.text("by"), "tenant").split(",", -1))
                .map(Breakdown::named)
                .distinct()
                .toList();
        List<Grouping> groupings = by.stream().map(Breakdown::grouping).toList();
        String labelKey = Breakdown.labelKeyOf(by);
        if (labelKey != null) {
            Capability.LABEL_USAGE.requireFor(
                    "by=label", cluster.estate().charter().featureLevel());
        }
        int limit = (int) Math.min(exchange.count("limit", Limits.PAGE_USAGE_ROWS), Limits.PAGE_USAGE_ROWS);
        if (limit == 0) {
            throw new InvalidInputException("limit", "is 0. Give 1 or more.");
        }
        String cursor = exchange.text("cursor");
        boolean paged = cursor != null || exchange.text("limit") != null;
        Deadline deadline = exchange.deadline();
        respondFromCell(
                exchange,
                cell -> read(cell, new Envelope.EventRange(0, 0), deadline).thenCompose(dated -> {
                    if (!(dated.answer() instanceof Answer.Synced synced)) {
                        return CompletableFuture.completedFuture(dated);
                    }
                    Instant end = checkAfter(from, Collections.min(List.of(to, CellDate.after(synced))));
                    UsageRange sums = new UsageRange(from, end, groupings, paged ? limit : 0, cursor, labelKey);
                    return read(cell, new Envelope.EventRange(0, 0, sums), deadline);
                }));
    }

    private static Instant checkAfter(Instant from, Instant to) {
        if (!from.isBefore(to)) {
            throw new InvalidInputException("from", "is not before " + to + ". Start earlier.");
        }
        return to;
    }

    /** A name that this node has not heard of may be a new cell's. */
    private CompletableFuture<Integer> cell(@Nullable String name) {
        if (name == null || cluster.estate().cellIndex(name) != Estate.NONE) {
            return CompletableFuture.completedFuture(
                    name == null && cluster.estate().cellCount() == 1 ? 0 : cellIndex(name));
        }
        return cluster.refresh().thenApply(latest -> {
            if (cluster.estate().cellIndex(name) == Estate.NONE && !(latest instanceof Answer.Synced)) {
                throw HttpRefusal.unchecked("cell");
            }
            return cellIndex(name);
        });
    }

    private static Instant time(HttpExchange exchange, String name, Instant ifAbsent) {
        String text = exchange.text(name);
        try {
            return text == null ? ifAbsent : Instant.parse(text);
        } catch (DateTimeParseException fault) {
            throw new InvalidInputException(name, "has the wrong form. Give a time such as 2026-03-01T09:00:00Z.");
        }
    }

    private CompletableFuture<Envelope.Reply> read(int cell, Envelope.EventRange range, Deadline deadline) {
        CompletableFuture<Envelope.Reply> read = new CompletableFuture<>();
        cluster.readEvents(cell, range, deadline, read::complete);
        return read;
    }

    private void respondFromCell(HttpExchange exchange, Function<Integer, CompletableFuture<Envelope.Reply>> reading) {
        exchange.respondWith(
                cell(exchange.text("cell")).thenCompose(reading),
                reply -> reply.page() == null ? Response.of(reply.answer()) : Response.json(reply.page()));
    }

    private void topology(HttpExchange exchange) {
        var refreshed = cluster.latestCharter().thenCombine(cluster.syncNearest(), (first, nearest) -> first);
        exchange.respondWith(refreshed, first -> {
            boolean latest = first instanceof Answer.Synced;
            return Response.ok(TopologyView.of(cluster.estate().charter(), latest, cluster.fencedCells()));
        });
    }

    private void amend(HttpExchange exchange) {
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                CompletableFuture.supplyAsync(() -> Edit.parse(exchange), PARSER)
                        .thenCompose(edit -> cluster.askFirstCell(new Request.Sync(), deadline)
                                .thenComposeAsync(before -> amend(before, edit.topology, edit.base, deadline), PARSER)),
                response -> response);
    }

    private record Edit(Topology topology, BaseVersion base) {
        static Edit parse(HttpExchange exchange) {
            byte[] body = exchange.body();
            return new Edit(
                    Documents.parse(body, Topology.class),
                    BaseVersion.statedIn(
                            exchange,
                            "version",
                            () -> Documents.parse(body, SavedTopology.Base.class)
                                    .version()));
        }
    }

    /** Putting the topology that is already in force changes nothing, so a repeat after a lost answer is harmless. */
    private CompletableFuture<Response> amend(Answer before, Topology edited, BaseVersion base, Deadline deadline) {
        if (!(before instanceof Answer.Synced synced)) {
            return CompletableFuture.completedFuture(Response.of(before));
        }
        ClusterConfig config = synced.charter();
        Amendment amendment = new Amendment(cluster.estate().next(config), synced.fencedCells(), List.of());
        if (amendment.edit(edited).topology().equals(config.topology())) {
            return onceSpread(synced, deadline);
        }
        base.require(config.version());
        return new NewParents(cluster, config, edited)
                .make(version -> new Request.Amend(edited, version), deadline)
                .thenCompose(answer -> answer instanceof Answer.Invalid
                        ? explain(answer, config.version(), edited, deadline)
                        : answer instanceof Answer.Synced made
                                ? onceSpread(made, deadline)
                                : CompletableFuture.completedFuture(Response.of(answer)));
    }

    /** A cell that is down must not keep the operator from draining its sites, so it is named and not waited for. */
    private CompletableFuture<Response> onceSpread(Answer.Synced synced, Deadline deadline) {
        long version = synced.charter().version();
        return new Spread(cluster)
                .silentOnceOthersHave(version, Set.of(cluster.amendingCell()), deadline)
                .thenApply(silent -> Response.ok(new Response.Amended(version, synced.fencedCells(), silent)));
    }

    /** The version may have moved on through a rival edit, or through this very one, sent twice across an election. */
    private CompletableFuture<Response> explain(Answer refusal, long base, Topology edited, Deadline deadline) {
        return cluster.askFirstCell(new Request.Sync(), deadline)
                .thenCompose(now ->
                        now instanceof Answer.Synced synced && synced.charter().version() == base
                                ? CompletableFuture.completedFuture(Response.of(refusal))
                                : amend(now, edited, new BaseVersion(BaseVersion.PARAMETER, base), deadline));
    }

    private void fenceBasis(HttpExchange exchange) {
        String name = exchange.variable();
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                cell(name).thenCompose(known -> cluster.askAnyCell(new Request.Report(), name, deadline)),
                answer -> answer instanceof Answer.Reported reported
                        ? Response.ok(new FenceBasis(
                                reported.report().contact(cellIndex(name)).seen()))
                        : Response.of(answer));
    }

    private void fence(HttpExchange exchange) {
        exchange.checkNoBody();
        String seen = exchange.text(FenceBasis.PARAMETER);
        String name = exchange.variable();
        Deadline deadline = exchange.deadline();
        exchange.respondWith(
                cell(name)
                        .thenCompose(known -> fenceGuard.check(name, deadline))
                        .thenRun(() -> fenceGuard.requireBasis(name, seen))
                        .thenCompose(allowed -> cluster.askAnyCell(new Request.Fence(name, seen), name, deadline)),
                Response::of);
    }

    private int cellIndex(@Nullable String name) {
        Estate estate = cluster.estate();
        int cell = name == null ? Estate.NONE : estate.cellIndex(name);
        if (cell == Estate.NONE) {
            List<String> names = estate.cells().stream().map(Cell::name).toList();
            throw new InvalidInputException("cell", "names no cell. Use one of: " + String.join(", ", names) + ".");
        }
        return cell;
    }
}
