package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.ClusterFile.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One attempt to start some processes. Unless it succeeds, closing it or Ctrl-C kills them again. */
final class Startup implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);
    private static final int LOG_LINES_SHOWN = 8;

    /** Once replicas and agents are starting, this JVM gets little time for the emulator and for its own workers. */
    private static final Comparator<Node> SERVING_LAST = Comparator.comparing(Node::serves);

    private final ClusterFolder folder;
    private final Processes processes;
    private final Lifetime lifetime;
    private final Consumer<String> progress;
    private final List<Node> started = new ArrayList<>();
    private final OnExit undo;

    Startup(ClusterFolder folder, Processes processes, Lifetime lifetime, Consumer<String> progress) {
        this.folder = folder;
        this.processes = processes;
        this.lifetime = lifetime;
        this.progress = progress;
        undo = new OnExit(() -> processes.kill(started));
    }

    /** Starts those that are not running, and lists them in the cluster file. Returns the ones that it started. */
    List<Node> start(List<Node> wanted) throws IOException, InterruptedException {
        return folder.locked(() -> {
            int before = started.size();
            for (Node node : wanted.stream().sorted(SERVING_LAST).toList()) {
                undo.unlessOver(() -> startIfStopped(node.name()));
            }
            return List.copyOf(started.subList(before, started.size()));
        });
    }

    /** Returns once each node has passed the check, and fails as soon as a process that was started here ends. */
    void await(List<Node> nodes, String goal, Function<Node, CompletableFuture<Boolean>> check)
            throws IOException, InterruptedException {
        List<Node> waiting = new ArrayList<>(nodes);
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (!Poll.until(PROGRESS_PERIOD, () -> dropPassed(waiting, check))) {
            if (System.nanoTime() - deadline > 0) {
                throw new IOException("these nodes did not " + goal + " within " + LIMIT.toSeconds() + " s: "
                        + waiting.stream().map(Node::name).collect(Collectors.joining(", ")) + ". See "
                        + folder.log(waiting.get(0).name()).getParent());
            }
            progress.accept("Waiting for " + waiting.size() + " of " + nodes.size() + " nodes to " + goal);
        }
    }

    void succeed() {
        undo.dismiss();
    }

    @Override
    public void close() throws IOException {
        undo.close();
    }

    private void startIfStopped(String name) throws IOException {
        ClusterFile file = ClusterFile.read(folder.root());
        Node node = file.node(name);
        if (!processes.running(node)) {
            Node running = node.withPid(processes.start(node, lifetime));
            started.add(running);
            ClusterFolder.replace(folder.clusterFile(), file.with(running));
        }
    }

    private boolean dropPassed(List<Node> waiting, Function<Node, CompletableFuture<Boolean>> check)
            throws IOException, InterruptedException {
        List<CompletableFuture<Boolean>> checks = waiting.stream().map(check).toList();
        for (int i = checks.size() - 1; i >= 0; i--) {
            if (checks.get(i).join()) {
                waiting.remove(i);
            }
        }
        undo.unlessOver(this::requireAllRunning);
        return waiting.isEmpty();
    }

    private void requireAllRunning() throws IOException {
        for (Node node : started) {
            if (!processes.running(node)) {
                throw new IOException(node.name() + " ended as it started. The end of " + folder.log(node.name())
                        + ":\n" + endOfLog(node));
            }
        }
    }

    private String endOfLog(Node node) throws IOException {
        List<String> lines = new String(Files.readAllBytes(folder.log(node.name())), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.startsWith("\t"))
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    }
}
