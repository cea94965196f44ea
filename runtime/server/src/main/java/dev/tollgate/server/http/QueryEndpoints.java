package dev.tollgate.server.http;

import static dev.tollgate.model.Exchange.Op.CANCEL;
import static dev.tollgate.model.Exchange.Op.COMPLETE;
import static dev.tollgate.model.Exchange.Op.GET;
import static dev.tollgate.model.Exchange.Op.RENEW;
import static dev.tollgate.model.Exchange.Op.SUBMIT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.server.routing.Cluster;
import dev.tollgate.server.routing.Deadline;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submitting, reading, renewing and ending queries. */
final class QueryEndpoints {
    /** The body of a completion. */
    record Completion(@Nullable Actual actual) {}

    private static final Response TOO_MANY =
            Response.of(new Answer.Overloaded("This node has " + Limits.OPEN_OPS + " such operations open."));

    private final Cluster cluster;
    private final Metrics metrics;
    private final Semaphore queryRoom = new Semaphore(Limits.OPEN_OPS);
    private final Semaphore leaseRoom = new Semaphore(Limits.OPEN_OPS);

    QueryEndpoints(Cluster cluster, Metrics metrics) {
        this.cluster = cluster;
        this.metrics = metrics;
    }

    List<Endpoint> endpoints() {
        return List.of(
                endpoint("PUT", "/v1/queries/{id}", this::submit),
                endpoint("GET", "/v1/queries/{id}", exchange -> run(exchange, GET, null, null)),
                endpoint("POST", "/v1/queries/{id}/renew", exchange -> run(exchange, RENEW, null, null)),
                endpoint("POST", "/v1/queries/{id}/complete", this::complete),
                endpoint("POST", "/v1/queries/{id}/cancel", exchange -> run(exchange, CANCEL, null, null)),
                endpoint("POST", "/v1/quote", this::quote),
                new Endpoint(
                        "POST",
                        "/v1/batch",
                        Gate.Access.QUERIES,
                        Limits.LARGE_BODY_BYTES,
                        exchange -> new Batch(exchange, this).start()));
    }

    /** Responds exactly once, on any thread. */
    void run(Op op, Caller caller, Deadline deadline, Consumer<Response> done) {
        long startNanos = System.nanoTime();
        Consumer<Response> counted = response -> {
            metrics.countOp(op.op(), response, System.nanoTime() - startNanos);
            done.accept(response);
        };
        Request request;
        try {
            request = op.request(caller, deadline);
        } catch (Refusal refusal) {
            counted.accept(refusal.response());
            return;
        }
        askHome(op.tendsLease() ? leaseRoom : queryRoom, op.id(), request, deadline, counted);
    }

    private void askHome(Semaphore room, String id, Request request, Deadline deadline, Consumer<Response> done) {
        if (!room.tryAcquire()) {
            done.accept(TOO_MANY);
            return;
        }
        cluster.askHome(id, request, deadline, answer -> {
            room.release();
            done.accept(Response.of(answer));
        });
    }

    private void submit(Exchange exchange) {
        run(exchange, SUBMIT, query(exchange.body(), QueryId.check(exchange.variable())), null);
    }

    private void complete(Exchange exchange) {
        boolean empty = new String(exchange.body(), StandardCharsets.UTF_8).isBlank();
        Actual actual =
                empty ? null : Json.parse(exchange.body(), Completion.class).actual();
        run(exchange, COMPLETE, null, actual);
    }

    private void quote(Exchange exchange) {
        String nearbySite =
                cluster.estate().cells().get(cluster.nearestCell()).sites().get(0);
        Query query = query(exchange.body(), exchange.caller().ownId("quote@" + nearbySite));
        Request request = new Request.Quote(exchange.caller().claim(query));
        askHome(queryRoom, query.id(), request, exchange.deadline(), exchange::respond);
    }

    private void run(
            Exchange exchange, dev.tollgate.model.Exchange.Op kind, @Nullable Query query, @Nullable Actual actual) {
        run(
                new Op(kind, exchange.variable(), query, actual),
                exchange.caller(),
                exchange.deadline(),
                exchange::respond);
    }

    private static Query query(byte[] body, String idIfAbsent) {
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

    private static Endpoint endpoint(String method, String path, Consumer<Exchange> handler) {
        return new Endpoint(method, path, Gate.Access.QUERIES, Limits.QUERY_BYTES, handler);
    }
}
