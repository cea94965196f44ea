package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CutLinkTest {
    private static final int SLOTS = 4;

    @Test
    @Timeout(120)
    void readersThatGiveUpOnASilentRelayLeaveNoSlotTaken(@TempDir Path root) throws Exception {
        Vertx vertx = Vertx.vertx();
        int port = Ports.free();
        Semaphore asked = new Semaphore(0);
        Semaphore givenUp = new Semaphore(0);
        try (ThreeRelays rig = new ThreeRelays(root, List.of(), SLOTS, own -> Ports.HOST + ":" + port)) {
            HttpServerOptions options = new HttpServerOptions();
            rig.tls.secure(options);
            vertx.createHttpServer(options)
                    .requestHandler(request -> {
                        if (request.method().equals(HttpMethod.GET)) { // The others are reports on the link.
                            request.connection().closeHandler(closed -> givenUp.release());
                            asked.release();
                        }
                    })
                    .listen(port, Ports.HOST)
                    .await();
            rig.admit("q", FAST_KBPS, 600, "abc");
            for (int read = 0; read < 3 * SLOTS; read++) {
                try (Socket reader = rig.dial("c")) {
                    reader.getOutputStream().write(ThreeRelays.raw("/v1/queries/q/inputs/0/files/d/small"));
                    assertThat(asked.tryAcquire(60, SECONDS))
                            .as("the read got a slot")
                            .isTrue();
                }
                assertThat(givenUp.tryAcquire(60, SECONDS))
                        .as("its request was given up")
                        .isTrue();
            }
        } finally {
            vertx.close().await();
        }
    }

    /** Were they all in one queue, the healthy cell's call would stand behind twenty rounds of 5 s. */
    @Test
    @Timeout(120)
    void aSilentCellHoldsUpNoReadOfAnother(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.writeString(data.resolve("small"), "small");
        try (ThreeRelays rig =
                new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64)) {
            rig.silentSuffix = "@b";
            List<Socket> readers = new ArrayList<>();
            for (int query = 0; query < 10 * 64; query++) {
                readers.add(rig.dial("c"));
                readers.get(query)
                        .getOutputStream()
                        .write(ThreeRelays.raw("/v1/queries/q" + query + "@b/inputs/0/files/d/small"));
            }
            rig.admit("sound@a", FAST_KBPS, 600, "ac");
            assertThat(rig.get("c", "sound@a/inputs/0/files/d/small").statusCode())
                    .isEqualTo(200);
            assertThat(rig.unanswered)
                    .as("calls about the silent cell that went before it")
                    .hasValueLessThan(readers.size() * 2 - 64);
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }

    @Test
    @Timeout(120)
    void aConditionThatARelayOnTheRouteIgnoresIsRefused(@TempDir Path root) throws Exception {
        Vertx vertx = Vertx.vertx();
        int port = Ports.free();
        try (ThreeRelays rig = new ThreeRelays(root, List.of(), SLOTS, own -> Ports.HOST + ":" + port)) {
            HttpServerOptions options = new HttpServerOptions();
            rig.tls.secure(options);
            vertx.createHttpServer(options)
                    .requestHandler(request -> request.response().end("any version"))
                    .listen(port, Ports.HOST)
                    .await();
            rig.admit("q", FAST_KBPS, 600, "abc");
            assertThat(rig.get("c", "q/inputs/0/files/d/f").statusCode()).isEqualTo(200);
            assertThat(rig.get("c", "q/inputs/0/files/d/f", "If-Match", "\"1\"").statusCode())
                    .isEqualTo(502);
        } finally {
            vertx.close().await();
        }
    }
}
