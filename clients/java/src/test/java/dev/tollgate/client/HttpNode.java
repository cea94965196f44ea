package dev.tollgate.client;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URI;
import java.util.Map;

/** A fake node on a loopback socket, in real time. */
final class HttpNode implements AutoCloseable {
    final FakeNode node;
    volatile String authorization = "";
    private final VertxLoop loop = VertxLoop.start(started -> started);
    private final boolean tls;
    private final HttpServer server;

    HttpNode() {
        this(new HttpServerOptions());
    }

    HttpNode(HttpServerOptions options) {
        node = new FakeNode(loop, "http");
        tls = options.isSsl();
        server = Future.<HttpServer>future(listening -> loop.execute(() -> loop.context()
                        .owner()
                        .createHttpServer(options)
                        .exceptionHandler(fault -> {})
                        .requestHandler(this::serve)
                        .listen(0, "127.0.0.1")
                        .onComplete(listening)))
                .await();
    }

    URI url() {
        return URI.create((tls ? "https" : "http") + "://127.0.0.1:" + server.actualPort());
    }

    @Override
    public void close() {
        server.close().await();
        loop.close();
    }

    private void serve(HttpServerRequest request) {
        authorization = String.valueOf(request.getHeader("Authorization"));
        request.body()
                .onSuccess(body -> node.serve(
                        new HttpRequest(request.method().name(), request.uri(), body.getBytes()),
                        new Chunks(request.response())));
    }

    private record Chunks(HttpServerResponse response) implements FakeNode.Responder {
        @Override
        public void begin(int status, Map<String, String> headers) {
            response.setStatusCode(status).setChunked(true).headers().addAll(headers);
        }

        @Override
        public void write(String text) {
            response.write(text);
        }

        @Override
        public void end() {
            response.end();
        }
    }
}
