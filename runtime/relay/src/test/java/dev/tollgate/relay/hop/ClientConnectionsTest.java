package dev.tollgate.relay.hop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.Monotonic;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClientConnectionsTest {
    private static final String REQUEST = "GET / HTTP/1.1\r\nHost: relay\r\n\r\n";

    private final Vertx vertx = Vertx.vertx();
    private final ClientConnections connections = new ClientConnections();
    private final BlockingQueue<HttpServerRequest> requests = new LinkedBlockingQueue<>();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void aConnectionIsIdleOnlyOnceItsLastAnswerHasEnded() throws Exception {
        int port = vertx.createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
                .connectionHandler(connections::accept)
                .requestHandler(request -> connections.serve(request, requests::add))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(REQUEST.repeat(2).getBytes(UTF_8));
            requests.take().response().end("first").await();
            HttpServerRequest waiting = requests.take();
            connections.closeIdle(Monotonic.millis() + ClientConnections.MOST_IDLE_MS);
            waiting.response().end("second").await();
            connections.closeIdle(Monotonic.millis() + ClientConnections.MOST_IDLE_MS);
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).endsWith("second");
        }
    }
}
