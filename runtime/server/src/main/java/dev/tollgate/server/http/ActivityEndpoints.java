package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.Require;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** What is happening and what happened: lists of queries, and the last day. */
final class ActivityEndpoints {
    /** A cell that has not answered by then, and a second more, is left out and named. */
    private static final long CELL_TIMEOUT_MS = 2000;

    private final ClusterRouter cluster;

    ActivityEndpoints(ClusterRouter cluster) {
        this.cluster = cluster;
    }

    List<Endpoint> endpoints() {
        return List.of(
                new Endpoint("GET", "/v1/queries", Authenticator.Access.ANY_TOKEN, 0, this::list)
                        .taking("state", "tenant", "site", "reason", "from", "to", "limit", "cursor"),
                new Endpoint("GET", "/v1/queries/{id}/query", Authenticator.Access.QUERIES, 0, this::query),
                new Endpoint("GET", "/v1/activity", Authenticator.Access.ANY_TOKEN, 0, this::activity)
                        .taking("tenant"));
    }

    private void list(HttpExchange exchange) {
        Caller caller = exchange.caller();
        caller.checkSeesQueries();
        QueryFilter filter = new QueryFilter(
                state(exchange),
                caller.visibleIdPrefix(),
                caller.visibleTenant(exchange.text("tenant")),
                exchange.text("site"),
                exchange.text("reason"),
                exchange.time("from"),
                exchange.time("to"));
        if (filter.reason() != null && filter.state() == QueryList.State.RUNNING) {
            throw new InvalidInputException(
                    "reason", "goes with the states 'waiting' and 'refused'. Give one of them.");
        }
        int limit = (int) Math.min(exchange.count("limit", Limits.DEFAULT_PAGE_QUERIES), Limits.PAGE_QUERIES);
        if (limit == 0) {
            throw new InvalidInputException("limit", "is 0. Give 1 or more.");
        }
        ListPage page = new ListPage(exchange.text("cursor"), cluster.estate().cellCount());
        boolean latestFirst = filter.state() == QueryList.State.REFUSED;
        respondOnceUpgraded(
                exchange,
                () -> siteChecked(filter)
                        .thenCompose(known -> askCells(
                                page::hasMore,
                                cell -> new Request.ListQueries(filter, page.position(cell), limit),
                                Answer.Listed.class,
                                (pages, missing) -> page.merge(pages, latestFirst, limit, missing))));
    }

    private void query(HttpExchange exchange) {
        String id = QueryId.check(exchange.variable());
        exchange.caller().checkOwns(id);
        Deadline deadline = exchange.deadline();
        respondOnceUpgraded(exchange, () -> {
            CompletableFuture<Answer> answer = new CompletableFuture<>();
            cluster.askHome(id, new Request.ReadQuery(id), deadline, answer::complete);
            return answer.thenApply(found -> found instanceof Answer.Asked asked
                    ? Response.ok(asked.query())
                    : found instanceof Answer.Unknown
                            ? Response.problem(404, "id", "has no decided query. It may still be waiting.")
                            : Response.of(found));
        });
    }

    private void activity(HttpExchange exchange) {
        Caller caller = exchange.caller();
        String tenant = caller.visibleTenant(exchange.text("tenant"));
        long present = System.currentTimeMillis() / ActivityView.SLOT_MS;
        Instant from = Instant.ofEpochMilli((present - ActivityView.SLOTS + 1) * ActivityView.SLOT_MS);
        respondOnceUpgraded(
                exchange,
                () -> askCells(
                        cell -> true,
                        cell -> new Request.ReadActivity(from, tenant),
                        Answer.Day.class,
                        (days, missing) -> MergedDays.of(
                                cluster.estate(),
                                from,
                                days.values().stream().map(Answer.Day::view).toList(),
                                name -> caller.seesQueries() && (tenant == null || tenant.equals(name)),
                                missing)));
    }

    private static QueryList.State state(HttpExchange exchange) {
        String text = exchange.text("state");
        for (QueryList.State state : QueryList.State.values()) {
            if (text == null || state.name().toLowerCase(Locale.ROOT).equals(text)) {
                return state;
            }
        }
        throw new InvalidInputException("state", "is none of running, waiting and refused. Give one of them.");
    }

    /** A misspelt site must not pass for one that has no queries. One that this node has not heard of may be new. */
    private CompletableFuture<?> siteChecked(QueryFilter filter) {
        String site = filter.site();
        if (site == null || cluster.estate().siteIndex(site) != Estate.NONE) {
            return CompletableFuture.completedFuture(site);
        }
        return cluster.latestCharter().thenRun(() -> {
            if (cluster.estate().siteIndex(site) == Estate.NONE) {
                throw Require.unknownSite(
                        "site", site, cluster.estate().topology().sites());
            }
        });
    }

    /** A leader of the first release could not even read these requests. */
    private void respondOnceUpgraded(HttpExchange exchange, Supplier<CompletableFuture<Response>> work) {
        if (cluster.estate().hasLevel(FeatureLevel.ONE)) {
            exchange.respondWith(work.get(), response -> response);
            return;
        }
        exchange.respondWith(
                cluster.syncNearest().thenCompose(synced -> {
                    if (cluster.estate().hasLevel(FeatureLevel.ONE)) {
                        return work.get();
                    }
                    throw new HttpRefusal(
                            503,
                            "",
                            synced instanceof Answer.Synced
                                    ? "This needs every replica and agent to run this release. Finish the upgrade."
                                    : "The cell of this site does not answer. Ask again shortly.");
                }),
                response -> response);
    }

    /** Asks those of the cells that are not fenced, and joins their answers with the names of the cells that gave none. */
    private <A extends Answer> CompletableFuture<Response> askCells(
            IntPredicate wanted,
            IntFunction<Request> request,
            Class<A> kind,
            BiFunction<Map<Integer, A>, List<String>, Object> join) {
        Estate estate = cluster.estate();
        Deadline deadline = Deadline.after(CELL_TIMEOUT_MS);
        Map<Integer, CompletableFuture<Answer>> asked = new TreeMap<>();
        for (int cell = 0; cell < estate.cellCount(); cell++) {
            if (wanted.test(cell)
                    && !cluster.fencedCells().contains(estate.cells().get(cell).name())) {
                asked.put(cell, cluster.ask(cell, request.apply(cell), deadline));
            }
        }
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
                .thenApplyAsync(all -> {
                    Map<Integer, A> answers = new TreeMap<>();
                    List<String> missing = new ArrayList<>();
                    asked.forEach((cell, answer) -> {
                        if (kind.isInstance(answer.join())) {
                            answers.put(cell, kind.cast(answer.join()));
                        } else {
                            missing.add(estate.cells().get(cell).name());
                        }
                    });
                    return Response.ok(join.apply(answers, missing));
                });
    }
}
