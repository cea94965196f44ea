package dev.tollgate.server;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.DecisionTimes;
import dev.tollgate.replica.HeapShare;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.server.http.Authenticator;
import dev.tollgate.server.http.HttpFront;
import dev.tollgate.server.http.Metrics;
import dev.tollgate.server.http.WarmUp;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.server.routing.ProbeCounts;
import dev.tollgate.server.routing.Sightings;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.server.spare.AgentSpare;
import dev.tollgate.server.spare.SpareNotes;
import dev.tollgate.server.spare.SpareThread;
import dev.tollgate.server.spare.Speeds;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.FoundingTicket;
import dev.tollgate.transport.HostNames;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Shed;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Tokens;
import dev.tollgate.transport.Watched;
import dev.tollgate.worker.SiteHealth;
import io.vertx.core.Future;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica or agent, put together from its configuration file. */
public final class Node implements AutoCloseable {
    /** Starts the replica of a node that has that role. */
    public interface ReplicaStarter {
        LocalReplica start(NodeConfig config, Switchboard network) throws IOException;
    }

    private static final long LAST_ANSWERS_MS = 500;
    private static final long TOPOLOGY_REFRESH_MS = 5000;
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Deque<Runnable> stopSteps = new ArrayDeque<>();
    private final List<BooleanSupplier> staleFiles = new ArrayList<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    private Supplier<List<ReplicaView>> replicaViews = List::of;
    private DecisionTimes decisionTimes = new DecisionTimes();

    private Node() {}

    /** Returns once it listens. {@code /health} says when it is ready. */
    public static Node start(Path configFile, ReplicaStarter replicas) throws IOException {
        HostNames.followChanges();
        Node node = new Node();
        try {
            node.assemble(
                    node.keep(ConfigFile.watch(configFile)),
                    requireNonNull(configFile.toAbsolutePath().getParent()),
                    replicas);
            return node;
        } catch (IOException | RuntimeException fault) {
            node.close();
            throw fault;
        }
    }

    /** Its cell's replicas and standbys, or none unless this node leads that cell. */
    public List<ReplicaView> replicas() {
        return replicaViews.get();
    }

    /** How many queries it has decided as a leader. */
    public long decisions() {
        return decisionTimes.totals().queries();
    }

    /** Completes once the node is closed, or with the cause if it cannot go on. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    @Override
    public synchronized void close() {
        while (!stopSteps.isEmpty()) {
            stopSteps.pop().run();
        }
        stopped.complete(null);
    }

    private void assemble(Watched<NodeConfig> file, Path configFolder, ReplicaStarter replicas) throws IOException {
        NodeConfig config = file.get();
        NodeConfig.Security security = config.security();
        Tls tls = security == null ? null : tls(security);
        Authenticator gate = gate(security);
        Sightings sightings = new Sightings(FoundingTicket.sightingsOf(configFolder, config.name()), config.founding());
        stopSteps.push(sightings::close);
        EventLoops loops = new EventLoops();
        stopSteps.push(loops::close);
        Switchboard switchboard = new Switchboard(loops, config, tls, sightings);
        ClusterRouter cluster = ClusterRouter.of(switchboard, config);
        if (tls != null) {
            tls.expectCallers(new Peers(config).serving());
            tls.failOnceExpired(loops.vertx(), stopped);
        }
        switchboard.start();
        stopSteps.push(switchboard::stopReading);
        switchboard.requireNoOlderReplica();
        SiteHealth health = config.role() == NodeConfig.Role.AGENT ? watchWorkers(config, cluster, loops, tls) : null;
        SpareThread spareThread = new SpareThread();
        stopSteps.push(spareThread::close);
        SpareNotes notes = new SpareNotes(spareThread, cluster);
        Speeds speeds = new Speeds(spareThread, cluster, switchboard, notes);
        AgentSpare siteSpare =
                health == null ? null : serveAsAgent(config, cluster, switchboard, spareThread, notes, health);
        routeSpare(switchboard, speeds, siteSpare);
        LocalReplica replica = health == null ? serveAsReplica(config, cluster, switchboard, replicas) : null;
        if (replica != null) {
            new WarmConnections(loops.vertx(), config.name(), cluster, switchboard).probeFrom(0);
        }
        new FeatureUpgrade(config, cluster, switchboard, replica).start(loops.vertx());
        file.follow(changed -> {
            Peers peers = new Peers(changed);
            cluster.follow(changed);
            switchboard.usePeers(peers);
            if (tls != null) {
                tls.expectCallers(peers.serving());
            }
            if (replica != null) {
                replica.readdress(changed);
            }
            if (health != null) {
                health.follow(changed);
            }
            if (siteSpare != null) {
                siteSpare.follow(changed);
            }
        });
        Metrics metrics = new Metrics(() -> siteSpare == null
                ? CellFigures.gather(cluster, replica)
                : siteSpare.figures().thenApply(SpareFigures::of));
        SpareFigures.register(metrics, speeds, notes);
        addGauges(metrics, config, switchboard, replica, tls);
        HttpFront front = new HttpFront(config, cluster, replica, speeds, gate, metrics);
        front.listen(loops, Address.parse(config.listen().http()), tls);
        stopSteps.push(() -> {
            LOG.info("{} is stopping", config.name());
            if (replica != null) {
                replica.prepareToStop();
            }
            if (siteSpare != null) {
                siteSpare.tellAll();
                notes.finish();
            }
            Future<?> drained = front.drain();
            loops.vertx().setTimer(LAST_ANSWERS_MS, timer -> switchboard.abandonCalls());
            drained.otherwiseEmpty().await();
        });
        loops.vertx().executeBlocking(Executors.callable(WarmUp::run));
        LOG.info(
                "{} listens at {}://{}",
                config.name(),
                tls == null ? "http" : "https",
                config.listen().http());
    }

    /** What each worker stands for follows from the site's servers, so an agent with workers keeps its topology fresh. */
    private SiteHealth watchWorkers(NodeConfig config, ClusterRouter cluster, EventLoops loops, @Nullable Tls tls)
            throws IOException {
        SiteHealth health = new SiteHealth(loops, tls, () -> {
            Estate estate = cluster.estate();
            int site = estate.siteIndex(config.site());
            return site == Estate.NONE ? null : estate.site(site);
        });
        stopSteps.push(health::close);
        health.follow(config);
        loops.vertx().setPeriodic(TOPOLOGY_REFRESH_MS, timer -> {
            if (health.hasWorkers()) {
                var unused = cluster.syncNearest();
            }
        });
        return health;
    }

    private static AgentSpare serveAsAgent(
            NodeConfig config,
            ClusterRouter cluster,
            Switchboard switchboard,
            SpareThread thread,
            SpareNotes notes,
            SiteHealth health) {
        AgentSpare spare = new AgentSpare(config, thread, switchboard, notes, health::count, cluster::estate);
        switchboard.serveAsAgent(health::count, spare::hear);
        return spare;
    }

    private static void routeSpare(Switchboard switchboard, Speeds speeds, @Nullable AgentSpare site) {
        switchboard.whenSpare((message, back) -> {
            if (message instanceof SpareMessage.Offers offers) {
                speeds.hear(offers);
            } else if (message instanceof SpareMessage.Found found) {
                speeds.hear(found.terms());
            } else if (site != null) {
                site.hear(message, back);
            }
        });
    }

    private LocalReplica serveAsReplica(
            NodeConfig config, ClusterRouter cluster, Switchboard switchboard, ReplicaStarter replicas)
            throws IOException {
        if (config.role() != NodeConfig.Role.REPLICA || config.cell() == null) {
            throw new InvalidInputException("role", "is not one that this command runs. Use replica or agent.");
        }
        LocalReplica replica = replicas.start(config, switchboard);
        stopSteps.push(replica::close);
        replicaViews = replica::replicas;
        decisionTimes = replica.decisionTimes();
        var unused = replica.stopped().exceptionally(cause -> {
            stopped.completeExceptionally(cause);
            return null;
        });
        switchboard.serveAsReplica(cluster.estate().cellIndex(config.cell()), replica);
        return replica;
    }

    private Tls tls(NodeConfig.Security security) throws IOException {
        Tls tls = new Tls(security);
        stopSteps.push(tls::close);
        staleFiles.add(tls::stale);
        return tls;
    }

    private Authenticator gate(NodeConfig.@Nullable Security security) throws IOException {
        Authenticator gate = new Authenticator(security != null);
        if (security != null) {
            Path file = Path.of(security.tokens());
            keep(new Watched<>(List.of(file), () -> Tokens.read(file))).follow(gate::useTokens);
        }
        return gate;
    }

    private <T> Watched<T> keep(Watched<T> watched) {
        stopSteps.push(watched::close);
        staleFiles.add(watched::stale);
        return watched;
    }

    private void addGauges(
            Metrics metrics,
            NodeConfig config,
            Switchboard switchboard,
            @Nullable LocalReplica replica,
            @Nullable Tls tls) {
        Runtime jvm = Runtime.getRuntime();
        metrics.gauge("heap_used_bytes", "Heap in use, garbage included", () -> jvm.totalMemory() - jvm.freeMemory());
        metrics.gauge("heap_limit_bytes", "The most heap that the process may use", jvm::maxMemory);
        metrics.gauge("open_calls", "Requests that wait for a leader's answer", switchboard::openCalls);
        metrics.gauge("mesh_connections", "Sound connections that this node dialled", switchboard::provenConnections);
        metrics.counter(
                "shed_requests",
                "Requests that were turned away or dropped under load",
                "reason",
                Shed.values(),
                reason -> switchboard.shed().of(reason) + (replica == null ? 0 : replica.shed(reason)));
        metrics.counter(
                "dropped_messages",
                "Messages from other nodes that were not for this one",
                "reason",
                Recipient.Mismatch.values(),
                switchboard::droppedMessages);
        metrics.counter(
                "probes",
                "Probes that this node has started",
                "way",
                ProbeCounts.Way.values(),
                switchboard.probes()::of);
        metrics.gauge(
                "refused_files",
                "Configuration, token or certificate changes that could not be taken up",
                () -> staleFiles.stream().filter(BooleanSupplier::getAsBoolean).count());
        if (replica != null) {
            metrics.gauge(
                    "replica_leads", "1 at a cell's leader", () -> config.name().equals(replica.leader()) ? 1 : 0);
            metrics.gauge("replica_votes", "1 at a voter", () -> replica.duty() == Duty.VOTER ? 1 : 0);
            metrics.gauge("replica_stands_by", "1 at a standby", () -> replica.duty() == Duty.STANDBY ? 1 : 0);
            metrics.gauge("replica_damaged", "1 while a stored file is damaged", () -> replica.isDamaged() ? 1 : 0);
            metrics.gauge(
                    "replica_slow_disk",
                    "1 while its disk is far slower than the other replicas'",
                    () -> replica.ailments().contains(ReplicaView.SLOW_DISK) ? 1 : 0);
            metrics.gauge(
                    "replica_short_of_cpu",
                    "1 while it gets far less CPU than the other replicas",
                    () -> replica.ailments().contains(ReplicaView.SHORT_OF_CPU) ? 1 : 0);
            metrics.gauge(
                    "replica_disk_full",
                    "1 while its disk is down to the space kept for running queries",
                    () -> replica.ailments().contains(ReplicaView.DISK_FULL) ? 1 : 0);
            CoreMetrics.add(metrics, replica);
            File data = new File(requireNonNull(config.dataDir()));
            metrics.gauge("disk_free_bytes", "What the replica may still write", data::getUsableSpace);
            metrics.gauge("disk_total_bytes", "The size of the volume that holds its data", data::getTotalSpace);
            metrics.gauge(
                    "replica_caught_up",
                    "1 once it may vote, and has applied its log",
                    () -> replica.obstacle() == null ? 1 : 0);
            metrics.gauge(
                    "restored_unindexed_events",
                    "Events of earlier generations whose IDs are still being copied",
                    replica::unindexedRestoredEvents);
            HistoryGauges.addTo(metrics, replica::historySize);
            DecisionTimeFigures.addTo(metrics, replica.decisionTimes());
            metrics.gauge("leader_beat_seconds", "The least time between its turns", replica.pace()::beatS);
            metrics.counters(
                    "probes_lost",
                    "Sites and links that were overdue from a tour or a hub",
                    series -> series.call((double) replica.pace().lostOnTours()));
            Optional.ofNullable(replica.archiveHealth()).ifPresent(archive -> HistoryGauges.addTo(metrics, archive));
        }
        HeapShare leases = replica == null ? null : replica.heapShare();
        if (leases != null) {
            metrics.gauge("lease_memory_bytes", "The heap that the cell's live leases count for", leases::usedBytes);
            metrics.gauge("lease_memory_limit_bytes", "Near it, new queries get 429", leases::limitBytes);
        }
        if (tls != null) {
            metrics.gauge(
                    "certificate_expiry_seconds",
                    "In Unix time",
                    () -> tls.expiry().getEpochSecond());
        }
    }
}
