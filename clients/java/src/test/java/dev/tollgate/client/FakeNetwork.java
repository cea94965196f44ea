package dev.tollgate.client;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;

/** Carries requests to fake nodes, in half a millisecond of the loop's time each way. */
final class FakeNetwork implements Transport {
    private static final long ONE_WAY_US = 500;

    private final Loop loop;
    private final Map<URI, FakeNode> nodes = new HashMap<>();

    FakeNetwork(Loop loop) {
        this.loop = loop;
    }

    FakeNode addNode(String scheme) {
        FakeNode node = new FakeNode(loop, scheme);
        nodes.put(node.url(), node);
        return node;
    }

    @Override
    public Future<Connection> connect(URI url) {
        FakeNode node = nodes.get(url);
        Promise<Connection> dialled = Promise.promise();
        loop.after(2 * ONE_WAY_US, () -> {
            if (node.dead) {
                dialled.fail(new ConnectException("Connection refused"));
            } else if (node.handshakeFault != null) {
                // Vert.x wraps whatever ends a handshake like this.
                dialled.fail(
                        new SSLHandshakeException("Failed to create SSL connection").initCause(node.handshakeFault));
            } else {
                node.connections.incrementAndGet();
                dialled.complete(new Line(node));
            }
        });
        return dialled.future();
    }

    private final class Line implements Connection {
        private final FakeNode node;
        private Exchange latest = new Exchange();

        Line(FakeNode node) {
            this.node = node;
        }

        @Override
        public Future<Response> send(HttpRequest request) {
            Exchange exchange = new Exchange();
            latest = exchange;
            loop.after(ONE_WAY_US, () -> node.serve(request, exchange));
            return exchange.head.future();
        }

        @Override
        public void onClosed(Runnable listener) {}

        @Override
        public void close() {
            latest.head.tryFail("Connection was closed");
            latest.ended.tryFail("Connection was closed");
        }
    }

    private final class Exchange implements FakeNode.Responder, Response {
        private final Promise<Response> head = Promise.promise();
        private final Promise<Boolean> ended = Promise.promise();
        private final ByteArrayOutputStream whole = new ByteArrayOutputStream();
        private Consumer<byte[]> pieces = whole::writeBytes;
        private Map<String, String> headers = Map.of();
        private int status;

        @Override
        public void begin(int code, Map<String, String> fields) {
            status = code;
            headers = fields;
            loop.after(ONE_WAY_US, () -> head.tryComplete(this));
        }

        @Override
        public void write(String text) {
            loop.after(ONE_WAY_US, () -> pieces.accept(text.getBytes(StandardCharsets.UTF_8)));
        }

        @Override
        public void end() {
            loop.after(ONE_WAY_US, () -> ended.tryComplete(true));
        }

        @Override
        public int status() {
            return status;
        }

        @Override
        public String header(String name) {
            return headers.get(name);
        }

        @Override
        public Future<byte[]> body() {
            return ended.future().map(done -> whole.toByteArray());
        }

        @Override
        public Future<?> stream(Consumer<byte[]> reader) {
            pieces = reader;
            return ended.future();
        }
    }
}
