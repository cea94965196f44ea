package dev.tollgate.relay;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TopologyView;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for a query's record and allowance, with the reader's own token. So the cluster decides who holds a query. */
final class Records {
    private static final int TIMEOUT_MS = 5000;
    private static final int CONNECTIONS = 2048;
    private static final int CONNECTIONS_PER_TOKEN_AND_CELL = 64;

    /** A query's ID, and the Authorization header of one who reads for it. */
    record Holder(String id, String authorization) {}

    private final Vertx vertx;
    private final Estate founding;
    private final HttpClient client;
    private final Hedging nodes;

    /** The topology is the first cell's, so its silence says nothing of which node to ask about a lease. */
    private final Hedging topologyNodes;

    /** Each node asks every cell, and waits for those that are silent. So a slow answer is no reason to ask another. */
    private final Hedging capacityNodes;

    private final Turns turns;

    Records(Vertx vertx, @Nullable Tls tls, List<String> urls, Estate founding) {
        this.founding = founding;
        this.vertx = vertx;
        nodes = new Hedging(vertx, urls);
        topologyNodes = new Hedging(vertx, urls);
        capacityNodes = new Hedging(vertx, urls, TIMEOUT_MS);
        HttpClientOptions options = new HttpClientOptions();
        if (tls != null) {
            tls.secure(options);
        }
        client = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(CONNECTIONS));
        turns = new Turns(vertx, CONNECTIONS_PER_TOKEN_AND_CELL);
    }

    /** Fails with a {@link ReadRefusal} if the cluster gives no record, and with anything else if it gives no answer. */
    Future<QueryRecord> record(Holder holder) {
        return call(holder, "", null).map(body -> Json.parseReply(body.getBytes(), QueryRecord.class));
    }

    Future<Query> query(Holder holder) {
        return call(holder, "/query", null).map(body -> Json.parseReply(body.getBytes(), Query.class));
    }

    /** A node of 0.5.0 has no such path, and while one runs, no claim can be logged. Later ones never answer 404 here. */
    Future<Allowances.Grant> claim(Holder holder, String site, long run, double scale, Map<String, Long> resentBytes) {
        Buffer claim = Buffer.buffer(
                Json.bytes(Map.of("site", site, "run", run, "scale", scale, "resent_bytes", resentBytes)));
        return call(holder, "/allowance", claim)
                .map(body -> Json.parseReply(body.getBytes(), Allowances.Grant.class))
                .recover(fault -> ReadRefusal.statusOf(fault) == 404
                        ? Future.succeededFuture(Allowances.Grant.PROVISIONAL)
                        : Future.failedFuture(fault));
    }

    /** A large one takes a while to parse. */
    Future<TopologyView> topology(String authorization) {
        return getTopology(authorization)
                .compose(body ->
                        vertx.executeBlocking(() -> Json.parseReply(body.getBytes(), TopologyView.class), false));
    }

    /** Any token may read it.  */
    Future<CapacityView> capacity(String authorization) {
        return capacityNodes
                .ask(url -> ask(url + "/v1/capacity", authorization, "", null))
                .compose(body ->
                        vertx.executeBlocking(() -> Json.parseReply(body.getBytes(), CapacityView.class), false));
    }

    /** Fails unless the cluster takes the token. Any token may read the topology. */
    Future<Void> checkToken(String authorization) {
        return getTopology(authorization).mapEmpty();
    }

    private Future<Buffer> getTopology(String authorization) {
        return turns.run(
                "/topology " + authorization,
                () -> topologyNodes.ask(url -> ask(url + "/v1/topology", authorization, "", null)));
    }

    private Future<Buffer> call(Holder holder, String suffix, @Nullable Buffer post) {
        String path = "/v1/queries/" + holder.id + suffix;
        return turns.run(
                homeOf(holder.id) + " " + holder.authorization,
                () -> nodes.ask(url -> ask(url + path, holder.authorization, holder.id, post)));
    }

    /** Calls take turns by cell, so that a silent one holds up no other. A later site or cell counts as one of its own. */
    private String homeOf(String id) {
        try {
            return Integer.toString(founding.homeOf(id));
        } catch (InvalidInputException later) {
            return id.substring(id.lastIndexOf('@') + 1);
        }
    }

    private Future<Buffer> ask(String url, String authorization, String id, @Nullable Buffer post) {
        RequestOptions options = new RequestOptions().setAbsoluteURI(url).setTimeout(TIMEOUT_MS);
        if (!authorization.isEmpty()) {
            options.putHeader("Authorization", authorization);
        }
        if (post != null) {
            options.setMethod(HttpMethod.POST)
                    .putHeader("Content-Type", "application/json")
                    .putHeader(Allowances.COUNTS_MONEY_HEADER, "1");
        }
        return client.request(options)
                .compose(request -> (post == null ? request.send() : request.send(post))
                        .compose(response -> response.body().map(body -> checked(id, response.statusCode(), body))));
    }

    private static Buffer checked(String id, int status, Buffer body) {
        if (status == 200) {
            return body;
        }
        if (status == 202) {
            throw new ReadRefusal(409, id + " has not been admitted yet.");
        }
        String detail =
                Json.parseReply(body.getBytes(), JsonNode.class).path("detail").asText();
        throw status == 429 || status >= 500 ? new IllegalStateException(detail) : new ReadRefusal(status, detail);
    }
}
