package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.wan.Cuts;
import dev.tollgate.testbed.wan.WanControl;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of processes on loopback. All its state is in its folder, so several threads and commands may drive one
 * cluster. The JVM that uses it must have the {@code tollgate} command on its class path.
 */
public final class LocalCluster implements AutoCloseable {
    /** The name and the role of the emulated WAN's process. */
    public static final String WAN = "wan";

    /** Leaders probe other cells' sites once a second, and until then may take a site's workers for lost. */
    private static final Duration HEALTH_SPREADS = Duration.ofMillis(1500);

    private final ClusterFolder folder;
    private final Plan plan;
    private final Lifetime lifetime;
    private final Processes processes;
    private final List<Runnable> companions = new CopyOnWriteArrayList<>();
    private @Nullable HttpClient http;

    private LocalCluster(ClusterFolder folder, Plan plan, Lifetime lifetime) {
        this.folder = folder;
        this.plan = plan;
        this.lifetime = lifetime;
        processes = new Processes(folder, plan.id());
    }

    /** For tests and tools: returns once it admits. Its processes end when it is closed, or with this JVM. */
    public static LocalCluster up(Path dir, Options options) throws IOException, InterruptedException {
        LocalCluster cluster = prepare(dir, options, Lifetime.ATTACHED);
        cluster.start(line -> {});
        return cluster;
    }

    /** Founds a cluster in the folder or takes up the one that is there, and starts nothing. */
    public static LocalCluster prepare(Path dir, Options options, Lifetime lifetime)
            throws IOException, InterruptedException {
        ClusterFolder folder = new ClusterFolder(dir);
        return new LocalCluster(folder, Setup.write(folder, options), lifetime);
    }

    /** Makes room for an edited topology's sites and links, which the next {@link #start} starts. It tells no cell. */
    public static void extend(Path dir, Topology edited) throws IOException, InterruptedException {
        Setup.extend(new ClusterFolder(dir), plan -> plan.extend(edited));
    }

    /** Makes room for the cell that {@code cell add} gave this answer for, which the next {@link #start} starts. */
    public void join(TopologyView answer) throws IOException, InterruptedException {
        Setup.extend(folder, before -> before.joining(answer));
    }

    /** Gives every replica and standby that archive, and restarts those that run without it, one at a time. */
    public void useArchive(ArchiveChoice store) throws IOException, InterruptedException {
        List<Node> running = nodes().nodes().stream()
                .filter(node -> node.keepsLog() && processes.running(node))
                .toList();
        ArchiveMove.check(folder, charter(), store, !running.isEmpty());
        Setup.useArchive(folder, store);
        // An interrupted run has stored the setting already, so only the processes show what is left to do.
        List<Node> outdated = running.stream()
                .filter(node -> !processes.runsWith(node, store.setting()))
                .toList();
        if (!outdated.isEmpty()) {
            start(line -> {});
        }
        for (Node replica : outdated) {
            stop(replica.name());
            start(line -> {});
        }
    }

    /** Keeps {@link #start} from starting the cell's replicas again. */
    public void noteFenced(String cell) throws IOException, InterruptedException {
        folder.locked(() -> {
            ClusterFolder.replace(folder.planFile(), Setup.readPlan(folder).fencing(cell));
            return true;
        });
    }

    /** The cluster that a folder holds, running or not. Processes started through it outlive this JVM. */
    public static LocalCluster open(Path dir) throws IOException {
        ClusterFolder folder = new ClusterFolder(dir);
        return new LocalCluster(folder, Setup.readPlan(folder), Lifetime.DETACHED);
    }

    /** With few cores, workers that start from now on run in this JVM, which saves one for each. None can be paused. */
    public void hostWorkersIfCramped() {
        if (Jvm.cramped()) {
            processes.hostWorkers();
        }
    }

    public Path dir() {
        return folder.root();
    }

    /** Whether {@code up} made this folder. */
    public static boolean livesIn(Path dir) {
        return Files.exists(new ClusterFolder(dir).planFile());
    }

    /** The founding charter. */
    public ClusterConfig charter() {
        return plan.founding();
    }

    /** One byte between workers stands for this many. */
    public double scale() {
        return plan.scale();
    }

    public boolean hasWan() {
        return plan.wan();
    }

    /** The cluster file as it is now. */
    public ClusterFile nodes() throws IOException {
        return ClusterFile.read(folder.root());
    }

    /** For what all replicas share, such as their archive. */
    public NodeConfig anyReplicaConfig() throws IOException {
        Node replica =
                nodes().nodes().stream().filter(Node::keepsLog).findFirst().orElseThrow();
        return ConfigFile.read(folder.config(replica.name()));
    }

    public Path log(String node) {
        return folder.log(node);
    }

    /** Extra variables for the node's process, whenever this object starts it. */
    public void setEnvironment(String node, Map<String, String> variables) {
        processes.setEnvironment(node, variables);
    }

    /** A command that this object starts the node through. It must become the node's process, as by {@code exec}. */
    public void setLauncher(String node, List<String> command) {
        processes.setLauncher(node, command);
    }

    public boolean running(String node) throws IOException {
        return processes.running(nodes().node(node));
    }

    /**
     * Starts whatever is not running, but for a cell that is fenced, and returns once every node reaches a leader in every cell. While the WAN has
     * cuts that may never be, so it then waits only until the nodes listen.
     */
    public void start(Consumer<String> progress) throws IOException, InterruptedException {
        Readiness readiness = new Readiness(http());
        List<String> fenced = Setup.readPlan(folder).added().fencedCells();
        List<Node> wanted = nodes().nodes().stream()
                .filter(node -> !(node.keepsLog() && fenced.contains(node.cell())))
                .toList();
        try (Startup startup = new Startup(folder, processes, lifetime, progress)) {
            List<Node> started = startup.start(wanted);
            progress.accept("Started " + started.size() + " of " + wanted.size() + " processes");
            startup.await(started, "listen", readiness::listens);
            if (plan.wan() && !wan().cuts().equals(Cuts.NONE)) {
                progress.accept("The WAN has cuts, so some cells may not admit until it is healed");
            } else {
                startup.await(nodes().workers(), "be counted by an agent", readiness::admits);
                long toldNanos = System.nanoTime() + (nodes().workers().isEmpty() ? 0 : HEALTH_SPREADS.toNanos());
                // One node waits out the elections, since each that is asked searches for the leaders until they end.
                // A fence that was not made through this folder is known only to the other cells.
                Set<Node> shutOut = ConcurrentHashMap.newKeySet();
                Function<Node, CompletableFuture<Boolean>> ready = node -> readiness
                        .admits(node)
                        .thenCompose(admits -> admits || !node.keepsLog()
                                ? CompletableFuture.completedFuture(admits)
                                : readiness.isFenced(node, wanted).thenApply(isFenced -> {
                                    if (isFenced) {
                                        shutOut.add(node);
                                    }
                                    return isFenced;
                                }));
                startup.await(wanted.subList(0, 1), "find the leaders", ready);
                startup.await(wanted, "reach every cell", ready);
                for (Node replica : shutOut) {
                    noteFenced(replica.cell());
                    stop(replica.name());
                }
                TimeUnit.NANOSECONDS.sleep(toldNanos - System.nanoTime());
            }
            startup.succeed();
        }
    }

    /** Returns once each of these nodes is healthy, and reaches a leader in every cell. */
    public void awaitReady(List<Node> nodes) throws IOException, InterruptedException {
        try (Startup startup = new Startup(folder, processes, lifetime, line -> {})) {
            startup.await(nodes, "reach every cell", new Readiness(http())::admits);
        }
    }

    /** Starts stopped nodes at their old addresses. It returns once they listen, without waiting for their cells. */
    public void restart(String... names) throws IOException, InterruptedException {
        List<Node> nodes = named(names);
        for (Node node : nodes) {
            if (!processes.endsSoon(node)) {
                throw new InvalidInputException(
                        "", node.name() + " is still running, as process " + node.pid() + ". Stop it first.");
            }
        }
        startStopped(nodes);
    }

    /** SIGKILL, as in a crash of the process: its peers see their connections close. */
    public void kill(String... names) throws IOException, InterruptedException {
        processes.kill(named(names));
    }

    public void killAll() throws IOException, InterruptedException {
        folder.locked(() -> {
            processes.kill(nodes().nodes());
            return true;
        });
    }

    /** SIGTERM, and SIGKILL after 10 s. */
    public void stop(String... names) throws IOException, InterruptedException {
        processes.stop(named(names));
    }

    /** SIGSTOP. */
    public void pause(String... names) throws IOException, InterruptedException {
        processes.signal("STOP", named(names));
    }

    public void resume(String... names) throws IOException, InterruptedException {
        processes.signal("CONT", named(names));
    }

    /** As a loss of power: the site falls silent, carries no traffic for others, and its processes are killed. */
    public void crashSite(String site) throws IOException, InterruptedException {
        if (plan.wan()) {
            wan().cut(Cuts.ofSites(site));
        }
        processes.kill(nodes().at(site));
    }

    /** Joins the site to the WAN again, and starts its stopped nodes. */
    public void recoverSite(String site) throws IOException, InterruptedException {
        if (plan.wan()) {
            wan().heal(Cuts.ofSites(site));
        }
        startStopped(nodes().at(site));
    }

    /** Cuts, heals and counts the emulated links. */
    public WanControl wan() throws IOException {
        if (!plan.wan()) {
            throw new InvalidInputException("", "this cluster has no emulated WAN. Start it with --wan on.");
        }
        Node wan = nodes().node(WAN);
        if (!processes.running(wan)) {
            throw new InvalidInputException("", "the emulated WAN is not running. Run: tollgate up --dir " + dir());
        }
        return new WanControl(http(), wan.url());
    }

    /** Stops every process cleanly, and returns how many were running. */
    public int down() throws IOException, InterruptedException {
        return folder.locked(() -> {
            List<Node> running =
                    nodes().nodes().stream().filter(processes::running).toList();
            processes.stop(running);
            return running.size();
        });
    }

    /** Kills every process, which loses nothing. */
    @Override
    public void close() throws IOException {
        try {
            OnExit.runDespiteInterrupt(this::killAll);
        } finally {
            companions.forEach(Runnable::run);
        }
    }

    /** For ending something that the nodes need for as long as they run. */
    public void whenClosed(Runnable end) {
        companions.add(end);
    }

    private void startStopped(List<Node> nodes) throws IOException, InterruptedException {
        try (Startup startup = new Startup(folder, processes, lifetime, line -> {})) {
            startup.await(startup.start(nodes), "listen", new Readiness(http())::listens);
            startup.succeed();
        }
    }

    private List<Node> named(String... names) throws IOException {
        return Stream.of(names).map(nodes()::node).toList();
    }

    private synchronized HttpClient http() {
        if (http == null) {
            http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        }
        return http;
    }
}
