package dev.tollgate.trino;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientLeasesTest {
    /** Without the first, another's cancellation hands its room on. Without the second, its own endings free nothing. */
    @Test
    void theRouterNamesItselfInItsQueriesAndInItsEndings() throws IOException, InterruptedException {
        BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
        Set<String> seen = ConcurrentHashMap.newKeySet();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            // The client also probes a node that is slow to answer, and repeats its request.
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (!exchange.getRequestMethod().equals("GET")
                    && seen.add(exchange.getRequestURI().getPath() + body)) {
                bodies.add(body);
            }
            exchange.sendResponseHeaders(400, -1);
            exchange.close();
        });
        node.start();
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        try (TollgateClient client = TollgateClient.connect(ClientOptions.of(List.of(url)))) {
            ClientLeases leases = new ClientLeases(client);
            var unused = leases.reserve(Query.of("q@a", 60, List.of(Input.of(List.of("a"), 1, 1))));
            assertThat(bodies.poll(2, TimeUnit.MINUTES)).contains("\"tollgate.holder\":\"trino\"");
            leases.complete("r@a", null);
            assertThat(bodies.poll(2, TimeUnit.MINUTES)).contains("\"holder\":\"no name\"");
            leases.cancel("s@a");
            assertThat(bodies.poll(2, TimeUnit.MINUTES)).contains("\"holder\":\"no name\"");
        } finally {
            node.stop(0);
        }
    }
}
