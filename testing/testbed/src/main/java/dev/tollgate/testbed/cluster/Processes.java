package dev.tollgate.testbed.cluster;

import dev.tollgate.console.ParentProcess;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Folders;
import dev.tollgate.deploy.ListedRoles;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.formats.Json;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.worker.Worker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Starts and signals one cluster's processes. Each carries a mark in its arguments, so a reused pid is left alone. */
final class Processes {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration GRACE = Duration.ofSeconds(10);

    private final ClusterFolder folder;
    private final String clusterId;
    /** By node, since after a reboot one node's child may have another's old pid. It shows no mark until it is the JVM. */
    private final Map<String, Process> children = new ConcurrentHashMap<>();

    private final Map<String, Map<String, String>> environments = new ConcurrentHashMap<>();
    private final Map<String, List<String>> launchers = new ConcurrentHashMap<>();

    private final Map<String, Worker> hosted = new ConcurrentHashMap<>();
    private volatile boolean hostsWorkers;

    Processes(ClusterFolder folder, String clusterId) {
        this.folder = folder;
        this.clusterId = clusterId;
    }

    void hostWorkers() {
        hostsWorkers = true;
    }

    /** Returns the new pid. */
    long start(Node node, Lifetime lifetime) throws IOException {
        if (hostsWorkers && node.works()) {
            hosted.put(node.name(), Worker.start(folder.config(node.name())));
            return Node.NO_PID;
        }
        Files.createDirectories(folder.log(node.name()).getParent());
        Files.createDirectories(folder.data(node.name()));
        Folders.delete(folder.scratch(node.name())); // A killed replica leaves its unpacked native libraries.
        Files.createDirectories(folder.scratch(node.name()));
        ProcessBuilder builder = new ProcessBuilder(command(node, lifetime))
                .directory(folder.root().toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.log(node.name()).toFile()));
        if (lifetime == Lifetime.DETACHED) {
            builder.redirectInput(new File("/dev/null"));
        }
        builder.environment().putAll(environments.getOrDefault(node.name(), Map.of()));
        Process child = builder.start();
        children.put(node.name(), child);
        return child.pid();
    }

    void setEnvironment(String node, Map<String, String> variables) {
        environments.put(node, Map.copyOf(variables));
    }

    void setLauncher(String node, List<String> command) {
        launchers.put(node, List.copyOf(command));
    }

    boolean running(Node node) {
        return hosted.containsKey(node.name()) || find(node).isPresent();
    }

    /** Whether the node's process was started with that archive. */
    boolean runsWith(Node node, NodeConfig.Archive archive) {
        return find(node)
                .flatMap(process -> process.info().commandLine())
                .filter(line -> line.contains(mark(archive) + " "))
                .isPresent();
    }

    /** Allows for a process that someone has only just signalled. */
    boolean endsSoon(Node node) throws IOException, InterruptedException {
        return Poll.until(Duration.ofSeconds(3), () -> !running(node));
    }

    /** SIGKILL. Returns once all have ended. */
    void kill(Collection<Node> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> killed =
                nodes.stream().flatMap(node -> find(node).stream()).toList();
        killed.forEach(ProcessHandle::destroyForcibly);
        nodes.stream()
                .map(node -> hosted.remove(node.name()))
                .filter(Objects::nonNull)
                .forEach(Worker::close);
        // A child that has ended counts as running until this JVM has reaped it, and a start would then pass over it.
        if (!awaitEnd(killed) || !Poll.until(GRACE, () -> nodes.stream().noneMatch(this::running))) {
            throw new IOException("some of the processes " + killed + " did not end when killed");
        }
    }

    /** SIGTERM, and SIGKILL for those that take too long. */
    void stop(Collection<Node> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> stopped =
                nodes.stream().flatMap(node -> find(node).stream()).toList();
        stopped.forEach(ProcessHandle::destroy);
        signal("CONT", nodes);
        awaitEnd(stopped);
        kill(nodes);
    }

    /** Java sends only TERM and KILL. A process that has just ended is no fault. */
    void signal(String name, Collection<Node> nodes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", name));
        nodes.stream().filter(this::running).forEach(node -> command.add(Long.toString(node.pid())));
        new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private Optional<ProcessHandle> find(Node node) {
        Process child = children.get(node.name());
        if (child != null && child.pid() == node.pid() && child.isAlive()) {
            return Optional.of(child.toHandle());
        }
        return ProcessHandle.of(node.pid())
                .filter(process -> process.info().commandLine().orElse("").contains(mark(node) + " "));
    }

    private List<String> command(Node node, Lifetime lifetime) throws IOException {
        List<String> command = new ArrayList<>();
        if (Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.addAll(launchers.getOrDefault(node.name(), List.of()));
        command.add(Jvm.java());
        command.add(mark(node)); // First, since Java reads only the start of a long command line.
        NodeConfig.Archive archive = ArchiveChoice.settingIn(folder.root());
        if (archive != null && node.keepsLog()) {
            command.add(mark(archive));
        }
        command.add("-D" + ParentProcess.ATTACHED_PROPERTY + "=" + (lifetime == Lifetime.ATTACHED));
        command.add("-D" + ListedRoles.FOLDER_PROPERTY + "=" + folder.root());
        command.add("-Djava.io.tmpdir=" + folder.scratch(node.name()));
        List<Node> serving = ClusterFile.read(folder.root()).serving();
        long alike = serving.stream()
                .filter(one -> tunedAs(one).equals(tunedAs(node)))
                .count();
        command.addAll(Jvm.arguments(tunedAs(node), alike));
        command.add(node.role().equals(LocalCluster.WAN) ? "emulator" : "node");
        command.addAll(List.of("--config", folder.config(node.name()).toString()));
        if (node.serves() && !Jvm.affordsRehearsals(tunedAs(node), serving.size())) {
            command.add("--no-rehearsal");
        }
        return command;
    }

    private static String tunedAs(Node node) {
        return node.keepsLog() ? Node.REPLICA : node.role();
    }

    private String mark(Node node) {
        return "-Dtollgate.node=" + node.name() + "@" + clusterId;
    }

    private static String mark(NodeConfig.Archive archive) {
        return "-Dtollgate.archive=" + UUID.nameUUIDFromBytes(Json.bytes(archive));
    }

    private static boolean awaitEnd(List<ProcessHandle> processes) throws IOException, InterruptedException {
        return Poll.until(GRACE, () -> processes.stream().allMatch(Processes::ended));
    }

    /** An orphan that nobody reaps, as in many containers, counts as alive for ever. It has one thread and no files. */
    private static boolean ended(ProcessHandle process) {
        String[] threads = new File("/proc/" + process.pid() + "/task").list();
        return !process.isAlive()
                || (threads != null
                        && threads.length == 1
                        && process.info().command().isEmpty());
    }
}
