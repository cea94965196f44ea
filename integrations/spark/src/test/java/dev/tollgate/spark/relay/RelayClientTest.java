package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.spark.settings.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a relay whose next answers go wrong. */
class RelayClientTest {
    private static final int SIZE = 100_000;
    private static final int BEFORE_A_BREAK = 1000;

    private enum Mishap {
        BREAKS,
        BREAKS_AS_THE_FILE_CHANGES,
        UNAVAILABLE,
        OVER_DECLARED
    }

    private final byte[] content = new byte[SIZE];
    private final Queue<Mishap> mishaps = new ConcurrentLinkedQueue<>();
    private final List<String> asked = new CopyOnWriteArrayList<>();
    private volatile String version = "\"1\"";
    private HttpServer server;
    private RelayClient file;

    @BeforeEach
    void start() throws IOException {
        new Random(1).nextBytes(content);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
        file = new RelayClient("http://localhost:" + server.getAddress().getPort(), new Credentials(null, null));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aCopyGoesOnFromWhereItBroke(@TempDir Path folder) throws IOException {
        mishaps.addAll(List.of(Mishap.BREAKS, Mishap.UNAVAILABLE, Mishap.BREAKS));
        file.copyTo(folder.resolve("copy"));
        assertThat(folder.resolve("copy")).hasBinaryContent(content);
        assertThat(asked).containsExactly("all", "bytes=1000-99999", "bytes=1000-99999", "bytes=2000-99999");
    }

    @Test
    void aRangeOutlastsAnyNumberOfBreaksWhileItGetsOn() throws IOException {
        for (int i = 0; i < 10; i++) {
            mishaps.add(Mishap.BREAKS);
        }
        byte[] into = new byte[20_007];
        new RemoteFile(file, SIZE, null).read(500, into, 7, 20_000);
        assertThat(Arrays.copyOfRange(into, 7, 20_007)).isEqualTo(Arrays.copyOfRange(content, 500, 20_500));
    }

    @Test
    void twoVersionsAreNeverMixed(@TempDir Path folder) {
        mishaps.add(Mishap.BREAKS_AS_THE_FILE_CHANGES);
        assertThatThrownBy(() -> file.copyTo(folder.resolve("copy"))).hasMessageContaining("412");
        assertThat(folder.resolve("copy")).doesNotExist();
    }

    @Test
    void aRefusalIsNotRepeated() {
        mishaps.add(Mishap.OVER_DECLARED);
        assertThatThrownBy(() -> new RemoteFile(file, SIZE, null).read(0, new byte[10], 0, 10))
                .matches(RelayFault::isOverDeclared);
        assertThat(asked).hasSize(1);
    }

    @Test
    void aFullRelayIsWaitedForLongerThanOneThatFails() throws IOException {
        Retries retries = new Retries();
        long waitedMs = 0;
        while (waitedMs < 20_000) {
            waitedMs += retries.next(RelayFault.answered(429, "url", ""));
        }
        assertThatThrownBy(() -> retries.next(RelayFault.answered(502, "url", "")))
                .hasMessageContaining("502");
    }

    private void answer(HttpExchange exchange) throws IOException {
        String range = exchange.getRequestHeaders().getFirst("Range");
        String wanted = exchange.getRequestHeaders().getFirst("If-Match");
        asked.add(range == null ? "all" : range);
        Mishap mishap = mishaps.poll();
        if (mishap == Mishap.UNAVAILABLE || mishap == Mishap.OVER_DECLARED) {
            refuse(exchange, mishap == Mishap.UNAVAILABLE ? 503 : 402);
            return;
        }
        if (wanted != null && !wanted.equals(version)) {
            refuse(exchange, 412);
            return;
        }
        String[] ends = (range == null ? "bytes=0-" + (SIZE - 1) : range).split("[=-]", -1);
        int first = Integer.parseInt(ends[1]);
        int length = Integer.parseInt(ends[2]) + 1 - first;
        exchange.getResponseHeaders().set("ETag", version);
        version = mishap == Mishap.BREAKS_AS_THE_FILE_CHANGES ? "\"2\"" : version;
        exchange.sendResponseHeaders(range == null ? 200 : 206, length);
        exchange.getResponseBody().write(content, first, mishap == null ? length : BEFORE_A_BREAK);
        exchange.getResponseBody().flush();
        // Short of its length, this throws, and the server closes the connection.
        exchange.getResponseBody().close();
    }

    private static void refuse(HttpExchange exchange, int status) throws IOException {
        exchange.sendResponseHeaders(status, -1);
        exchange.close();
    }
}
