package dev.tollgate.relay;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.RequestOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rate of reads through two and three relays in one process, with TLS on every connection. */
class RelayBenchmark {
    private static final int FILE_BYTES = 64 << 20;
    private static final int SECONDS = 3;

    @Test
    void rate(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        byte[] bytes = new byte[FILE_BYTES];
        new Random(1).nextBytes(bytes);
        Files.write(data.resolve("file"), bytes);
        try (ThreeRelays rig =
                new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 256)) {
            for (String route : List.of("ac", "ac", "abc")) {
                rig.admit(route, 1_000_000_000, 60, route);
                for (int readers : new int[] {1, 8, 64}) {
                    System.out.printf(
                            Locale.ROOT,
                            "route %s, %d readers: %.1f Gbit/s%n",
                            route,
                            readers,
                            gbps(rig, route, readers));
                }
            }
        }
    }

    private static double gbps(ThreeRelays rig, String id, int readers) throws InterruptedException {
        Vertx vertx = Vertx.vertx();
        LongAdder bytes = new LongAdder();
        AtomicBoolean failed = new AtomicBoolean();
        Address relay = Address.parse(rig.at("c").http());
        RequestOptions request = new RequestOptions()
                .setHost(relay.host())
                .setPort(relay.port())
                .setURI("/v1/queries/" + id + "/inputs/0/files/d/file")
                .putHeader("Authorization", ThreeRelays.TOKEN);
        HttpClientOptions options = new HttpClientOptions().setMaxChunkSize(1 << 18);
        rig.tls.secure(options);
        for (int reader = 0; reader < readers; reader++) {
            vertx.deployVerticle(context -> {
                readForEver(vertx.createHttpClient(options), request, bytes).onFailure(fault -> failed.set(true));
                return Future.succeededFuture();
            });
        }
        Thread.sleep(1000);
        bytes.reset();
        Thread.sleep(1000 * SECONDS);
        double gbps = failed.get() ? Double.NaN : bytes.sum() * 8 / 1e9 / SECONDS;
        vertx.close().await();
        return gbps;
    }

    private static Future<Void> readForEver(HttpClient client, RequestOptions request, LongAdder bytes) {
        return client.request(request)
                .compose(call -> call.send()
                        .compose(response -> response.statusCode() != 200
                                ? Future.failedFuture("status " + response.statusCode())
                                : response.handler(chunk -> bytes.add(chunk.length()))
                                        .end()))
                .compose(done -> readForEver(client, request, bytes));
    }
}
