package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.Require;
import dev.tollgate.replica.SharedRound;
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
import org.jspecify.annotations.Nullable;

/** What is happening and what happened: lists of queries, and the last day. */
final class ActivityEndpoints {
    /** A cell that has not answered by then, and a second more, is left out and named. */
    private static final long CELL_TIMEOUT_MS = 2000;

    /** The day of a thousand tenants takes megabytes, and is then made only a few times a second. */
    private static final int DAY_BYTES_PER_MS_OF_REST = 10_000;

    private final ClusterRouter cluster;
    private final SharedRound<byte[]> dayWithTenants = sharedDay(true);
    private final SharedRound<byte[]> dayWithoutTenants = sharedDay(false);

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
        Supplier<CompletableFuture<byte[]>> listing = () -> {
            ListPage page =
                    new ListPage(exchange.text("cursor"), cluster.estate().cellCount());
            return askCells(
                    forCells(exchange),
                    page::hasMore,
                    cell -> new Request.ListQueries(filter, page.position(cell), limit),
                    Answer.Listed.class,
                    (pages, missing) -> page.merge(pages, filter.state() == QueryList.State.REFUSED, limit, missing));
        };
        exchange.respondWith(
                rangeChecked(filter)
                        .thenCompose(kept -> siteChecked(filter))
                        .thenCompose(known -> cluster.withEveryCell(listing)),
                Response::json);
    }

    private CompletableFuture<Void> rangeChecked(QueryFilter filter) {
        if (filter.state() != QueryList.State.REFUSED || (filter.from() == null && filter.to() == null)) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.now().thenAccept(now -> {
            checkKept("from", filter.from(), now);
            checkKept("to", filter.to(), now);
        });
    }

    /** An empty list would say that nothing was refused then. */
    private static void checkKept(String field, @Nullable Instant time, Instant now) {
        Instant first = Instant.ofEpochMilli(
                (now.toEpochMilli() / ActivityView.SLOT_MS - ActivityView.SLOTS) * ActivityView.SLOT_MS);
        if (time != null && time.isBefore(first)) {
            throw new InvalidInputException(
                    field,
                    "is before " + first
                            + ", and only the last day's refusals are listed. For earlier ones, read the history.");
        }
    }

    private void query(HttpExchange exchange) {
        String id = QueryId.check(exchange.variable());
        exchange.caller().checkOwns(id);
        Deadline deadline = exchange.deadline();
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        cluster.askHome(id, new Request.ReadQuery(id), deadline, answer::complete);
        exchange.respondWith(
                answer,
                found -> found instanceof Answer.Asked asked
                        ? Response.ok(asked.query())
                        : found instanceof Answer.Unknown
                                ? Response.problem(404, "id", "has no query, decided or waiting.")
                                : Response.of(found));
    }

    private void activity(HttpExchange exchange) {
        Caller caller = exchange.caller();
        String tenant = caller.visibleTenant(exchange.text("tenant"));
        SharedRound<byte[]> shared = caller.seesQueries() ? dayWithTenants : dayWithoutTenants;
        exchange.respondWith(
                tenant == null ? shared.ask() : day(tenant, caller.seesQueries(), forCells(exchange)), Response::json);
    }

    private static Deadline forCells(HttpExchange exchange) {
        return Deadline.after(Math.min(CELL_TIMEOUT_MS, exchange.deadline().remainingMs()));
    }

    private SharedRound<byte[]> sharedDay(boolean withTenants) {
        return new SharedRound<>(
                () -> day(null, withTenants, Deadline.after(CELL_TIMEOUT_MS)),
                day -> day.length / DAY_BYTES_PER_MS_OF_REST);
    }

    private CompletableFuture<byte[]> day(@Nullable String tenant, boolean withTenants, Deadline deadline) {
        long allowedMs = deadline.remainingMs();
        return cluster.now().thenCompose(now -> dayUntil(now, tenant, withTenants, Deadline.after(allowedMs)));
    }

    private CompletableFuture<byte[]> dayUntil(
            Instant now, @Nullable String tenant, boolean withTenants, Deadline deadline) {
        long present = now.toEpochMilli() / ActivityView.SLOT_MS;
        Instant from = Instant.ofEpochMilli((present - ActivityView.SLOTS + 1) * ActivityView.SLOT_MS);
        return cluster.withEveryCell(() -> askCells(
                deadline,
                cell -> true,
                cell -> new Request.ReadActivity(from, tenant),
                Answer.Day.class,
                (days, missing) -> MergedDays.of(
                        cluster.estate(),
                        from,
                        days.values().stream().map(Answer.Day::view).toList(),
                        name -> withTenants && (tenant == null || tenant.equals(name)),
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
        return cluster.latestCharter().thenAccept(latest -> {
            if (cluster.estate().siteIndex(site) == Estate.NONE) {
                if (!(latest instanceof Answer.Synced)) {
                    throw HttpRefusal.unchecked("site");
                }
                throw Require.unknownSite(
                        "site", site, cluster.estate().topology().sites());
            }
        });
    }

    /** Asks those of the cells that are not fenced, and joins their answers with the names of the cells that gave none. */
    private <A extends Answer> CompletableFuture<byte[]> askCells(
            Deadline deadline,
            IntPredicate wanted,
            IntFunction<Request> request,
            Class<A> kind,
            BiFunction<Map<Integer, A>, List<String>, Object> join) {
        Estate estate = cluster.estate();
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
                        } else if (answer.join() instanceof Answer.Overloaded busy) {
                            throw new HttpRefusal(429, "", busy.why() + " Send the request again shortly.");
                        } else {
                            missing.add(estate.cells().get(cell).name());
                        }
                    });
                    return Json.bytes(join.apply(answers, missing));
                });
    }
}
