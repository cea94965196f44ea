package dev.tollgate.relay;

import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryId;
import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an engine calls. */
final class ReadEndpoints {
    private static final String QUERY = "/v1/queries/(?<id>[\\w.:+=@%-]{1,800})";
    private static final Pattern TRAFFIC = Pattern.compile(QUERY + "/traffic");
    private static final Pattern FILE = Pattern.compile(
            QUERY + "/(?:inputs/(?<input>\\d{1,6})|outputs/(?<output>\\d{1,6})/(?<site>[^/]+))/files(?<path>/.*)");

    private final Vertx vertx;
    private final LeaseWatches leases;
    private final Forwarder forwarder;

    ReadEndpoints(Vertx vertx, LeaseWatches leases, Forwarder forwarder) {
        this.vertx = vertx;
        this.leases = leases;
        this.forwarder = forwarder;
    }

    void serve(HttpServerRequest request) {
        try {
            route(request, Objects.requireNonNullElse(request.path(), ""));
        } catch (ReadRefusal refusal) {
            ReadRefusal.send(refusal, request.response());
        }
    }

    private void route(HttpServerRequest request, String path) {
        forwarder.requireOwnName(request);
        Matcher file = FILE.matcher(path);
        Matcher traffic = TRAFFIC.matcher(path);
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            request.response().putHeader("Allow", "GET, HEAD");
            throw new ReadRefusal(405, "A relay only reads. Use GET or HEAD.");
        } else if (file.matches()) {
            read(request, file);
        } else if (traffic.matches()) {
            leases.linkBytes(id(traffic), authorization(request))
                    .onSuccess(bytes -> reply(request, Map.of("link_bytes", bytes)))
                    .onFailure(fault -> ReadRefusal.send(fault, request.response()));
        } else if (path.equals("/health") || path.equals("/live")) {
            reply(request, Map.of("status", "ok"));
        } else {
            throw new ReadRefusal(404, "Read a file as /v1/queries/ID/inputs/INDEX/files/FOLDER/FILE.");
        }
    }

    private void read(HttpServerRequest request, Matcher file) {
        AtomicBoolean permitted = new AtomicBoolean();
        Runnable stop = () -> {
            if (permitted.getAndSet(false)) {
                request.connection().close();
            }
        };
        LeaseWatch watch = leases.open(id(file), authorization(request), stop);
        forwarder
                .send(
                        () -> onThisLoop(watch.permit()).compose(permit -> {
                            permitted.set(true);
                            return open(permit, request, file);
                        }),
                        request)
                .onComplete(over -> {
                    permitted.set(false);
                    watch.closed(stop);
                });
    }

    private Future<Content> open(Permit permit, HttpServerRequest request, Matcher file) {
        Permit.Choice choice = file.group("input") != null
                ? permit.chooseForInput(Integer.parseInt(file.group("input")))
                : permit.chooseForOutput(Integer.parseInt(file.group("output")), file.group("site"));
        return Future.succeededFuture()
                .compose(nothing -> forwarder.fetch(Read.of(request, permit.route(choice), file.group("path"))))
                .andThen(opened -> permit.opened(choice, opened.succeeded() ? size(opened.result(), request) : 0))
                .map(content -> content.isData()
                        ? new Content(
                                content.status(),
                                content.headers(),
                                new Counted(content.body(), bytes -> permit.count(choice, bytes)))
                        : content);
    }

    private static long size(Content content, HttpServerRequest request) {
        return request.method().equals(HttpMethod.HEAD)
                ? 0
                : Long.parseLong(content.headers().getOrDefault("Content-Length", "0"));
    }

    /** Readers on other loops share the answer about a lease. */
    private <T> Future<T> onThisLoop(Future<T> shared) {
        Context loop = vertx.getOrCreateContext();
        Promise<T> own = Promise.promise();
        shared.onComplete(result -> loop.runOnContext(now -> own.handle(result)));
        return own.future();
    }

    /** One spelling for each ID, since it names the flow whose rate its reads share. */
    private static String id(Matcher path) {
        try {
            String id = URI.create("/" + path.group("id")).getPath().substring(1);
            QueryId.check(id);
            return id;
        } catch (IllegalArgumentException | InvalidInputException fault) {
            throw new ReadRefusal(400, "The query's ID is not valid: " + fault.getMessage());
        }
    }

    private static String authorization(HttpServerRequest request) {
        return Objects.requireNonNullElse(request.getHeader("Authorization"), "");
    }

    private static void reply(HttpServerRequest request, Object body) {
        request.response().putHeader("Content-Type", "application/json").end(Buffer.buffer(Json.bytes(body)));
    }

    private record Counted(Body body, IntConsumer counter) implements Body {
        @Override
        public Future<Buffer> next(int bytes) {
            return body.next(bytes)
                    .andThen(chunk ->
                            counter.accept(chunk.succeeded() ? chunk.result().length() : 0));
        }

        @Override
        public void close() {
            body.close();
        }
    }
}
