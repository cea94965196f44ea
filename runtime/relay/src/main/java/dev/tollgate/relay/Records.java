package dev.tollgate.relay;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for a query's record, with the reader's own token. So the cluster decides who holds a query. */
final class Records {
    private static final int TIMEOUT_MS = 5000;
    private static final int CONNECTIONS = 64;

    private final HttpClient client;
    private final List<String> urls;

    Records(Vertx vertx, @Nullable Tls tls, List<String> urls) {
        this.urls = urls;
        HttpClientOptions options = new HttpClientOptions();
        if (tls != null) {
            tls.secure(options);
        }
        client = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(CONNECTIONS));
    }

    /** Fails with a {@link ReadRefusal} if the cluster gives no record, and with anything else if it gives no answer. */
    Future<QueryRecord> get(String id, String authorization) {
        Future<QueryRecord> record = ask(urls.get(0), id, authorization);
        for (String url : urls.subList(1, urls.size())) {
            record = record.recover(
                    fault -> fault instanceof ReadRefusal ? Future.failedFuture(fault) : ask(url, id, authorization));
        }
        return record;
    }

    private Future<QueryRecord> ask(String url, String id, String authorization) {
        RequestOptions options =
                new RequestOptions().setAbsoluteURI(url + "/v1/queries/" + id).setTimeout(TIMEOUT_MS);
        if (!authorization.isEmpty()) {
            options.putHeader("Authorization", authorization);
        }
        return client.request(options)
                .compose(request -> request.send()
                        .compose(response -> response.body().map(body -> record(id, response.statusCode(), body))));
    }

    private static QueryRecord record(String id, int status, Buffer body) {
        if (status == 200) {
            return Json.parseReply(body.getBytes(), QueryRecord.class);
        }
        if (status == 202) {
            throw new ReadRefusal(409, id + " has not been admitted yet.");
        }
        String detail =
                Json.parseReply(body.getBytes(), JsonNode.class).path("detail").asText();
        throw status == 429 || status >= 500 ? new IllegalStateException(detail) : new ReadRefusal(status, detail);
    }
}
