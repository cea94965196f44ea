package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Estate;
import dev.tollgate.relay.hop.ClientConnections;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.hop.SharedLinks;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Watched;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** A running relay, put together from its configuration file. It keeps nothing on disk. */
public final class Relay implements AutoCloseable {
    /** A stalled read holds up to about half of this. */
    static final int HEAP_BYTES_PER_READ = 4 << 20;

    /** Each takes two file descriptors. */
    private static final int MOST_READS = 2048;

    /** A read counts its bytes in an int. */
    private static final int MOST_OVERFLOW_BYTES = 1 << 30;

    private static final long SWEEP_MS = 10_000;

    private static final int DISK_THREADS = 16;

    private final Deque<Runnable> stopSteps = new ArrayDeque<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    private Relay() {}

    /** Returns once it listens. */
    public static Relay start(Path configFile) throws IOException {
        return start(configFile, Runtime.getRuntime().maxMemory());
    }

    static Relay start(Path configFile, long heapBytes) throws IOException {
        Relay relay = new Relay();
        try {
            relay.assemble(ConfigFile.watch(configFile), heapBytes);
            return relay;
        } catch (IOException | RuntimeException fault) {
            relay.close();
            throw fault;
        }
    }

    /** It fails when the process should end, as when its certificate has expired. */
    public CompletableFuture<Void> failure() {
        return failure;
    }

    @Override
    public synchronized void close() {
        while (!stopSteps.isEmpty()) {
            stopSteps.pop().run();
        }
    }

    private void assemble(Watched<NodeConfig> file, long heapBytes) throws IOException {
        stopSteps.push(file::close);
        NodeConfig config = file.get();
        NodeConfig.Relay settings = requireNonNull(config.relay());
        ExposedFolders.checkAtStart(settings.folders(), config.listen());
        Tls tls = config.security() == null ? null : new Tls(config.security());
        HttpServerOptions options =
                new HttpServerOptions().setHttp2ClearTextEnabled(false).setTcpKeepAlive(true);
        if (tls != null) {
            stopSteps.push(tls::close);
            tls.secureForClients(options);
            file.follow(changed -> tls.expectCallers(changed.peers()));
        }
        EventLoops loops = new EventLoops();
        stopSteps.push(loops::close);
        if (tls != null) {
            tls.failOnceExpired(loops.vertx(), failure);
        }
        Vertx vertx = loops.vertx();

        ExposedBuckets buckets = new ExposedBuckets(vertx, settings.folders(), heapBytes / 32);
        stopSteps.push(buckets::close);
        ExposedFiles files = new ExposedFiles(
                settings.folders(),
                buckets,
                vertx.createSharedWorkerExecutor("relay-disk", DISK_THREADS),
                new Digests(vertx, heapBytes / 16),
                new ServedVersions(heapBytes / 32));
        int mostReads = (int) Math.min(MOST_READS, heapBytes / HEAP_BYTES_PER_READ);
        LinkRates rates = new LinkRates();
        SharedLinks links = new SharedLinks(rates, requireNonNullElse(settings.spareUpTo(), 1.0), loops.next());
        Estate founding = new Estate(config.founding());
        Records records = new Records(vertx, tls, settings.urls(), founding);
        PinnedVersions versions = new PinnedVersions(heapBytes / 8);
        LeaseWatches leases = new LeaseWatches(
                records,
                new Topologies(vertx, records, founding, rates, settings.scale()),
                new Permits(config.site(), settings.scale(), heapBytes / 8, new EndedReads(heapBytes / 32), versions));
        Forwarder forwarder = new Forwarder(
                vertx,
                tls,
                file::get,
                files,
                new Forwarder.Limits(mostReads, -1, (int) Math.min(MOST_OVERFLOW_BYTES, heapBytes / 8)),
                links);
        loops.next().runOnContext(now -> vertx.setPeriodic(LeaseWatches.STEP_MS, timer -> leases.step()));

        Address bulk = Address.parse(requireNonNull(config.listen().bulk()));
        loops.listenForClients(bulk, () -> forwarder.listen(bulk));
        Address http = Address.parse(config.listen().http());
        ReadEndpoints endpoints =
                new ReadEndpoints(vertx, leases, forwarder, files, new LinkMetrics(links, records), versions);
        ClientConnections connections = new ClientConnections();
        vertx.setPeriodic(SWEEP_MS, timer -> connections.closeIdle(Monotonic.millis()));
        loops.listenForClients(
                http,
                () -> vertx.createHttpServer(options)
                        .connectionHandler(connections::accept)
                        .requestHandler(request -> connections.serve(request, endpoints::serve))
                        .listen(http.socketAddress()));
        LoggerFactory.getLogger(Relay.class).info("{} listens at {}", config.name(), http);
    }
}
