package dev.tollgate.server;

import dev.tollgate.transport.EventLoops;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Decisions a second through HTTP and the mesh, each followed by its completion. With no URL, the leader answers at
 * once, which gives the ceiling of those two layers. Arguments: BATCH_SIZE CONNECTIONS SECONDS [URL...]
 */
public final class FrontBenchmark {
    private static final String RUN = Long.toString(System.currentTimeMillis(), 36);
    private static final AtomicLong NEXT_ID = new AtomicLong();
    private static final LongAdder DECIDED = new LongAdder();
    private static final LongAdder FAILED = new LongAdder();

    private final HttpClient client;
    private final URI node;
    private final int batchSize;

    private FrontBenchmark(HttpClient client, URI node, int batchSize) {
        this.client = client;
        this.node = node;
        this.batchSize = batchSize;
    }

    public static void main(String[] args) throws Exception {
        List<String> urls = args.length > 3 ? List.of(args).subList(3, args.length) : List.of(instantCluster());
        int connections = Integer.parseInt(args[1]);
        EventLoops loops = new EventLoops();
        for (int number = 0; number < connections; number++) {
            HttpClient client = loops.vertx().createHttpClient(new PoolOptions().setHttp1MaxSize(1));
            var caller =
                    new FrontBenchmark(client, URI.create(urls.get(number % urls.size())), Integer.parseInt(args[0]));
            loops.next().runOnContext(ignored -> caller.repeat());
        }
        int seconds = Integer.parseInt(args[2]);
        measure("warming up", seconds);
        measure("measured", seconds);
        System.exit(0);
    }

    private static String instantCluster() throws Exception {
        Nodes nodes = new Nodes(Files.createTempDirectory("front"))
                .agent("fra", "fra")
                .replica("eu", "fra", "eu");
        nodes.start(new ScriptedReplica("eu"), "fra", "eu");
        return nodes.url("fra");
    }

    private static void measure(String phase, int seconds) throws InterruptedException {
        Duration cpu = cpu();
        Thread.sleep(1000L * seconds);
        long decided = DECIDED.sumThenReset();
        System.out.printf(
                "%s: %d decisions/s, %d failed, %d microseconds of this process's CPU for each%n",
                phase,
                decided / seconds,
                FAILED.sumThenReset(),
                cpu().minus(cpu).toNanos() / 1000 / Math.max(1, decided));
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private void repeat() {
        List<String> ids = IntStream.range(0, batchSize)
                .mapToObj(number -> RUN + "-" + NEXT_ID.incrementAndGet() + "@fra")
                .toList();
        send("submit", ids).compose(decided -> send("complete", ids)).onComplete(ended -> {
            (ended.succeeded() ? DECIDED : FAILED).add(batchSize);
            repeat();
        });
    }

    private Future<String> send(String op, List<String> ids) {
        String path = "/v1/queries/" + ids.get(0);
        Future<Buffer> reply = batchSize > 1
                ? call(HttpMethod.POST, "/v1/batch", Calls.ops(ids.stream().map(id -> small(Calls.op(op, id)))))
                : op.equals("submit")
                        ? call(HttpMethod.PUT, path, small(Calls.query(ids.get(0))))
                        : call(HttpMethod.POST, path + "/complete", "");
        return reply.map(Buffer::toString).expecting(text -> text.split("\"may_run\"", -1).length == batchSize + 1);
    }

    private static String small(String query) {
        return query.replace("\"gb\": 1, \"cores\": 4", "\"gb\": 0.001, \"cores\": 0.01");
    }

    private Future<Buffer> call(HttpMethod method, String path, String body) {
        return client.request(method, node.getPort(), node.getHost(), path)
                .compose(request -> request.send(body).compose(HttpClientResponse::body));
    }
}
