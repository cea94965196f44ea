package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.relay.hop.DataNode;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running relay, put together from its configuration file. It keeps nothing on disk. */
public final class Relay extends DataNode {
    /** A stalled read holds up to about half of this. */
    static final int HEAP_BYTES_PER_READ = 4 << 20;

    /** Each takes two file descriptors. */
    private static final int MOST_READS = 2048;

    private static final int DISK_THREADS = 16;

    private final long heapBytes;

    private Relay(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Returns once it listens. */
    public static Relay start(Path configFile) throws IOException {
        return start(configFile, Runtime.getRuntime().maxMemory());
    }

    static Relay start(Path configFile, long heapBytes) throws IOException {
        return start(new Relay(heapBytes), configFile);
    }

    @Override
    protected Handler<HttpServerRequest> assemble(Supplier<NodeConfig> file, @Nullable Tls tls, EventLoops loops)
            throws IOException {
        NodeConfig config = file.get();
        NodeConfig.RelaySettings settings = requireNonNull(config.relay());
        Vertx vertx = loops.vertx();
        Records.warmUp(config.founding());

        ExposedFiles files =
                new ExposedFiles(settings.folders(), vertx.createSharedWorkerExecutor("relay-disk", DISK_THREADS));
        int mostReads = (int) Math.min(MOST_READS, heapBytes / HEAP_BYTES_PER_READ);
        LinkRates rates = new LinkRates();
        Forwarder forwarder =
                Forwarder.sharingLinks(loops.next(), tls, file, files, new Forwarder.Limits(mostReads, -1), rates);
        Address bulk = Address.parse(requireNonNull(config.listen().bulk()));
        loops.listenForClients(bulk, () -> forwarder.listen(bulk));

        Permits permits = new Permits(config.site(), settings.scale(), heapBytes / 8);
        Records records = new Records(vertx, tls, settings.urls());
        Topologies topologies = new Topologies(vertx, records::topology, config.founding(), rates, settings.scale());
        LeaseWatches leases = new LeaseWatches(records, topologies, permits);
        loops.next().runOnContext(now -> vertx.setPeriodic(LeaseWatches.STEP_MS, timer -> leases.step()));
        return new ReadEndpoints(vertx, leases, forwarder, files)::serve;
    }
}
