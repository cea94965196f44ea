package dev.tollgate.relay.hop;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Watched;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a relay and a worker have in common: their configuration, TLS, event loops and URL, from start to stop. */
public abstract class DataNode implements AutoCloseable {
    private static final long SWEEP_MS = 10_000;

    private final Deque<Runnable> stopSteps = new ArrayDeque<>();

    /** Starts all but the server of the node's URL, and returns what answers there. */
    protected abstract Handler<HttpServerRequest> assemble(
            Supplier<NodeConfig> config, @Nullable Tls tls, EventLoops loops) throws IOException;

    /** Returns once it listens. */
    protected static <N extends DataNode> N start(N node, Path configFile) throws IOException {
        try {
            ((DataNode) node).open(ConfigFile.watch(configFile));
            return node;
        } catch (IOException | RuntimeException fault) {
            node.close();
            throw fault;
        }
    }

    @Override
    public final synchronized void close() {
        while (!stopSteps.isEmpty()) {
            stopSteps.pop().run();
        }
    }

    private void open(Watched<NodeConfig> file) throws IOException {
        stopSteps.push(file::close);
        NodeConfig config = file.get();
        Tls tls = config.security() == null ? null : new Tls(config.security());
        HttpServerOptions options =
                new HttpServerOptions().setHttp2ClearTextEnabled(false).setTcpKeepAlive(true);
        if (tls != null) {
            stopSteps.push(tls::close);
            tls.secureForClients(options);
        }
        EventLoops loops = new EventLoops();
        stopSteps.push(loops::close);

        Handler<HttpServerRequest> handler = assemble(file::get, tls, loops);
        ClientConnections connections = new ClientConnections();
        loops.vertx().setPeriodic(SWEEP_MS, timer -> connections.closeIdle(Monotonic.millis()));
        Address http = Address.parse(config.listen().http());
        loops.listenForClients(
                http,
                () -> loops.vertx()
                        .createHttpServer(options)
                        .connectionHandler(connections::accept)
                        .requestHandler(request -> connections.serve(request, handler))
                        .listen(http.socketAddress()));
        LoggerFactory.getLogger(getClass()).info("{} listens at {}", config.name(), http);
    }
}
