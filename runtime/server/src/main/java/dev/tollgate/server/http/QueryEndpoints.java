package dev.tollgate.server.http;

import static dev.tollgate.model.Exchange.Op.CANCEL;
import static dev.tollgate.model.Exchange.Op.COMPLETE;
import static dev.tollgate.model.Exchange.Op.GET;
import static dev.tollgate.model.Exchange.Op.RENEW;
import static dev.tollgate.model.Exchange.Op.SPEED;
import static dev.tollgate.model.Exchange.Op.SUBMIT;
import static dev.tollgate.server.http.Endpoint.Cargo.LEASES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.PlainJson;
import dev.tollgate.formats.PlainQueries;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.Capability;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.spare.Speeds;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Shed;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submitting, reading, renewing and ending queries. */
final class QueryEndpoints {
    /** The body of a completion. */
    record Completion(@Nullable Actual actual, @Nullable String holder) {}

    /** The body of a cancellation. */
    record Cancellation(@Nullable String holder) {}

    /** The body of a resumption. */
    record Resumption(String holder) {
        Resumption {
            if (holder == null || !holder.matches("[!-~]{1,64}")) {
                throw new InvalidInputException("holder", "must be a new name of 1 to 64 printable ASCII characters.");
            }
        }
    }

    /** The body of a relay's claim. */
    record Claim(String site, Long run, Double scale, Map<String, Long> resentBytes) {
        Claim {
            if (site == null || site.length() > 200) {
                throw new InvalidInputException("site", "must be the name of the relay's site.");
            }
            if (run == null) {
                throw new InvalidInputException("run", "is missing. Give a random number, and the same in a repeat.");
            }
            if (scale == null || !(scale >= 1 && scale <= 1e12)) {
                throw new InvalidInputException("scale", "must be from 1 to 1e12. Give 1 on real links.");
            }
            resentBytes = resentBytes == null ? Map.of() : resentBytes;
            if (resentBytes.size() > 1000
                    || resentBytes.entrySet().stream()
                            .anyMatch(link ->
                                    link.getKey().length() > 401 || link.getValue() == null || link.getValue() < 0)) {
                throw new InvalidInputException("resent_bytes", "must give 0 or more for each of at most 1,000 links.");
            }
        }
    }

    private static final Answer TOO_MANY =
            new Answer.Overloaded("This tenant has its share of such operations open at this node.");

    /** Clients take these out of a path. Those that an earlier release decided still answer, but no more are made. */
    private static final Set<String> DOT_SEGMENTS = Set.of(".", "..");

    private static final Response NOT_FOR_A_URL =
            Response.problem(400, "id", "is only dots, which a URL's path cannot carry. Add a letter or an @SITE.");

    private final ClusterRouter cluster;
    private final Speeds speeds;
    private final Metrics metrics;
    private final OpenRequests open = new OpenRequests();

    QueryEndpoints(ClusterRouter cluster, Speeds speeds, Metrics metrics) {
        this.cluster = cluster;
        this.speeds = speeds;
        this.metrics = metrics;
    }

    List<Endpoint> endpoints() {
        return List.of(
                endpoint("PUT", "/v1/queries/{id}", this::submit).taking("waited_s"),
                endpoint("GET", "/v1/queries/{id}", this::read).taking("peek"),
                endpoint("POST", "/v1/queries/{id}/renew", exchange -> runBare(exchange, RENEW))
                        .carrying(LEASES),
                endpoint("POST", "/v1/queries/{id}/speed", exchange -> runBare(exchange, SPEED))
                        .carrying(LEASES),
                endpoint("GET", "/v1/queries/{id}/speed", this::showSpeed),
                endpoint("POST", "/v1/queries/{id}/resume", this::resume),
                endpoint("POST", "/v1/queries/{id}/allowance", this::claimAllowance)
                        .carrying(LEASES),
                endpoint("POST", "/v1/queries/{id}/complete", this::complete).carrying(LEASES),
                endpoint("POST", "/v1/queries/{id}/cancel", this::cancel).carrying(LEASES),
                new Endpoint(
                                "POST",
                                "/v1/groups/{group}/renew",
                                Authenticator.Access.QUERIES,
                                Limits.GROUP_ROUND_BYTES,
                                this::renewGroup)
                        .carrying(LEASES),
                endpoint("POST", "/v1/quote", this::quote),
                new Endpoint(
                                "POST",
                                "/v1/batch",
                                Authenticator.Access.QUERIES,
                                Limits.LARGE_BODY_BYTES,
                                exchange -> new BatchRequest(exchange, this).start())
                        .carrying(Endpoint.Cargo.OPS));
    }

    /** Responds exactly once, on any thread. */
    void run(Op op, Caller caller, Deadline deadline, Consumer<Response> done) {
        run(op, false, caller, deadline, done);
    }

    private void run(Op op, boolean peek, Caller caller, Deadline deadline, Consumer<Response> done) {
        long startNanos = System.nanoTime();
        Consumer<Response> counted = response -> {
            metrics.countOp(op.op(), response, System.nanoTime() - startNanos);
            done.accept(response);
        };
        Request request;
        try {
            request = op.request(caller, deadline);
        } catch (HttpRefusal refusal) {
            counted.accept(refusal.response());
            return;
        }
        if (op.op() == SPEED) {
            askSpeed(op.id(), true, deadline, counted);
            return;
        }
        Runnable ask = () -> askHome(
                op.id(),
                peek ? new Request.Get(op.id(), true) : request,
                deadline,
                request instanceof Request.Submit submit && caller.tenantIsImplied(submit.query())
                        ? first -> retryWithoutTenant(first, submit, deadline, counted)
                        : counted);
        if (DOT_SEGMENTS.contains(op.id()) && (op.op() == SUBMIT || op.op() == CANCEL)) {
            askHome(op.id(), new Request.Get(op.id()), deadline, found -> {
                if (found.status() == 200 || found.status() == 202) {
                    ask.run();
                } else {
                    counted.accept(found.status() == 404 ? NOT_FOR_A_URL : found);
                }
            });
        } else {
            ask.run();
        }
    }

    /** An earlier release stored no tenant if the ID's owner had no token. The ID is decided, so this records nothing. */
    private void retryWithoutTenant(Response first, Request.Submit submit, Deadline deadline, Consumer<Response> done) {
        if (first.status() == 409) {
            Query bare = submit.query().withTenant(Query.DEFAULT_TENANT);
            askHome(bare.id(), new Request.Submit(bare, deadline.remainingMs()), deadline, done);
        } else {
            done.accept(first);
        }
    }

    private void askHome(String id, Request request, Deadline deadline, Consumer<Response> done) {
        forward(id, request, deadline, answer -> done.accept(Response.of(answer)));
    }

    private void forward(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        OpenRequests.Slot slot = open.tryOpen(id, request, cluster);
        if (slot == null) {
            cluster.shed().add(Shed.NO_ROOM);
            done.accept(TOO_MANY);
            return;
        }
        long askedAt = Monotonic.micros();
        cluster.askHome(id, request, deadline, answer -> {
            slot.release();
            speeds.overhear(request, answer, askedAt);
            done.accept(answer);
        });
    }

    private void askSpeed(String id, boolean claims, Deadline deadline, Consumer<Response> done) {
        speeds.serve(
                new Speeds.Call(
                        id,
                        claims,
                        deadline,
                        speed -> done.accept(Response.ok(speed)),
                        refusal -> done.accept(Response.of(refusal))),
                this::forward);
    }

    private void showSpeed(HttpExchange exchange) {
        exchange.checkNoBody();
        String id = QueryId.check(exchange.variable());
        exchange.caller().checkOwns(id);
        askSpeed(id, false, exchange.deadline(), response -> exchange.visit().respond(response, false));
    }

    private void submit(HttpExchange exchange) {
        String id = QueryId.check(exchange.variable());
        run(exchange, new Op(SUBMIT, id, query(exchange.body(), id), null, null, exchange.seconds("waited_s")));
    }

    private void read(HttpExchange exchange) {
        exchange.checkNoBody();
        String peek = exchange.text("peek");
        if (peek != null && !peek.equals("true") && !peek.equals("false")) {
            throw new InvalidInputException("peek", "has the wrong form. Give true or false.");
        }
        Op op = new Op(GET, exchange.variable(), null, null, null);
        run(
                op,
                "true".equals(peek),
                exchange.caller(),
                exchange.deadline(),
                response -> exchange.visit().respond(response, false));
    }

    private void runBare(HttpExchange exchange, dev.tollgate.model.Exchange.Op kind) {
        exchange.checkNoBody();
        run(exchange, new Op(kind, exchange.variable(), null, null, null));
    }

    private void complete(HttpExchange exchange) {
        Completion body = optionalBody(exchange, Completion.class, new Completion(null, null));
        run(exchange, new Op(COMPLETE, exchange.variable(), null, body.actual(), body.holder()));
    }

    private void cancel(HttpExchange exchange) {
        Cancellation body = optionalBody(exchange, Cancellation.class, new Cancellation(null));
        run(exchange, new Op(CANCEL, exchange.variable(), null, null, body.holder()));
    }

    private static <T> T optionalBody(HttpExchange exchange, Class<T> type, T ifEmpty) {
        boolean empty = new String(exchange.body(), StandardCharsets.UTF_8).isBlank();
        return empty ? ifEmpty : Json.parse(exchange.body(), type);
    }

    private void resume(HttpExchange exchange) {
        String id = QueryId.check(exchange.variable());
        exchange.caller().checkMayHold("id", id);
        String holder = Json.parse(exchange.body(), Resumption.class).holder();
        Deadline deadline = exchange.deadline();
        askHome(id, new Request.Resume(id, holder, deadline.remainingMs()), deadline, exchange::respond);
    }

    /** A tenant's groups have names of their own, as its queries have, and take only its IDs. */
    private void renewGroup(HttpExchange exchange) {
        Caller caller = exchange.caller();
        String name = caller.ownId(QueryId.check("group", exchange.variable()));
        GroupRound round = Json.parse(exchange.body(), GroupRound.class);
        round.add().forEach(id -> caller.checkMayHold("add", id));
        Capability.LEASE_GROUPS.requireFor("group", cluster.estate().charter().featureLevel());
        long startNanos = System.nanoTime();
        askHome(name, new Request.RenewGroup(name, round), exchange.deadline(), response -> {
            metrics.countRound(round, response, System.nanoTime() - startNanos);
            exchange.visit().respond(response, true);
        });
    }

    /** A relay has no token of its own, so it sends its reader's. A holder that claims by itself only shuts its own relay out. */
    private void claimAllowance(HttpExchange exchange) {
        String id = QueryId.check(exchange.variable());
        exchange.caller().checkOwns(id);
        Claim claim = Json.parse(exchange.body(), Claim.class);
        if (cluster.estate().has(Capability.CLAIMED_ALLOWANCES)) {
            Request request = new Request.ClaimAllowance(
                    id,
                    claim.site(),
                    claim.run(),
                    claim.scale(),
                    claim.resentBytes(),
                    exchange.visit().hasHeader(Allowances.COUNTS_MONEY_HEADER));
            askHome(id, request, exchange.deadline(), exchange::respond);
        } else {
            exchange.respond(Response.ok(Allowances.Grant.PROVISIONAL));
        }
    }

    private void quote(HttpExchange exchange) {
        Query query = query(
                exchange.body(),
                exchange.caller().ownId("quote" + cluster.estate().suffixOf(cluster.nearestCell())));
        Request request = new Request.Quote(exchange.caller().claim(query));
        askHome(
                query.id(),
                request,
                exchange.deadline(),
                response -> exchange.visit().respond(response, false));
    }

    private void run(HttpExchange exchange, Op op) {
        run(
                op,
                exchange.caller(),
                exchange.deadline(),
                response -> exchange.visit().respond(response, op.isAboutLease()));
    }

    private static Query query(byte[] body, String idIfAbsent) {
        Query plain = PlainJson.read(body, in -> PlainQueries.read(in, idIfAbsent));
        if (plain != null) {
            return plain;
        }
        try {
            return Json.parse(body, Query.class);
        } catch (InvalidInputException fault) {
            if (fault.field().equals("id")
                    && Json.parse(body, JsonNode.class) instanceof ObjectNode fields
                    && !fields.hasNonNull("id")) {
                return Json.parse(Json.bytes(fields.put("id", idIfAbsent)), Query.class);
            }
            throw fault;
        }
    }

    private static Endpoint endpoint(String method, String path, Consumer<HttpExchange> handler) {
        return new Endpoint(method, path, Authenticator.Access.QUERIES, Limits.QUERY_BYTES, handler);
    }
}
