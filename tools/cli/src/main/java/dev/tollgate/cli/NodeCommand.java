package dev.tollgate.cli;

import dev.tollgate.deploy.ListedRoles;
import dev.tollgate.placement.Policy;
import dev.tollgate.pricing.Policies;
import dev.tollgate.relay.Relay;
import dev.tollgate.server.DurableReplica;
import dev.tollgate.server.Node;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Runs one replica, agent, worker or relay until it is stopped. It logs to standard output.")
@SuppressWarnings("NullAway.Init")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration.")
    Path config;

    /**
     * {@link Policies} says what the others gain, and why none is the default.
     */
    @Option(names = "--policy", paramLabel = "NAME", description = "How a replica prices and places queries.")
    String policy = Policies.DEFAULT;

    /**
     * It saves a replica about 7 s of CPU and up to 400 MB at its start. It is off by default, since a replica that first
     * leads with cold code cleared a backlog in 1.63 s, against 0.73 s. Turn it on where many nodes start on one machine,
     * or memory is short. See journal/failover.md.
     */
    @Option(names = "--no-rehearsal", description = "Spends no processor time on compiling code ahead of its use.")
    boolean noRehearsal;

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        System.setProperty("org.slf4j.simpleLogger.log.dev.tollgate.transport.Connection", "info");
        System.setProperty("org.slf4j.simpleLogger.log.dev.tollgate.worker", "info");
        // The gRPC inside Ratis logs through the JDK, and chatters as it starts.
        Logger.getLogger("").setLevel(Level.WARNING);
        FatalErrors.exitOnAny();
        NodeConfig configured = ConfigFile.read(config);
        NodeConfig.Role role = configured.role();
        if (role == NodeConfig.Role.WORKER) {
            Worker worker = Worker.start(config);
            return runUntil(worker.failure(), worker::close);
        }
        if (role == NodeConfig.Role.RELAY) {
            Relay relay = Relay.start(config);
            return runUntil(relay.failure(), relay::close);
        }
        Policy chosen = Policies.named(policy);
        AtomicReference<@Nullable Node> started = new AtomicReference<>();
        // On a single core, it would only hold up the start.
        if (!noRehearsal && Runtime.getRuntime().availableProcessors() > 1) {
            JitWarmup.start(configured, chosen, () -> {
                Node serving = started.get();
                return serving == null ? 0 : serving.decisions();
            });
        }
        Node node = Node.start(
                config, DurableReplica.deciding(chosen, config.toAbsolutePath().resolveSibling("")));
        started.set(node);
        ListedRoles.follow(node::replicas);
        return runUntil(node.stopped(), node::close);
    }

    private static int runUntil(CompletableFuture<?> end, Runnable stop) {
        BoundedStop.atExit(stop, BoundedStop.LIMIT);
        end.join();
        return 0;
    }
}
