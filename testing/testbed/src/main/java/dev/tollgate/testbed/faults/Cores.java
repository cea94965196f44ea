package dev.tollgate.testbed.faults;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses which cores the nodes run on, and what else runs there. */
final class Cores {
    /** It ends with its input, and so also if this JVM is killed. */
    private static final String SPINNER = "until read -r -t 0; do for ((i = 0; i < 9999; i++)); do :; done; done";

    private Cores() {}

    /** Shares that many cores out among the replicas. The other nodes get the rest, if any is left. */
    static void confine(Stage stage, int cores) throws IOException, InterruptedException {
        List<Integer> allowed = allowedCores();
        List<Integer> rest = allowed.size() > cores ? allowed.subList(cores, allowed.size()) : allowed;
        int replicas = 0;
        for (Node node : stage.cluster.nodes().nodes()) {
            pin(
                    node.pid(),
                    node.role().equals("replica")
                            ? List.of(allowed.get(replicas++ % Math.min(cores, allowed.size())))
                            : rest);
        }
    }

    /** Starts processes that compute without end on that core. Each has a session of its own, as a node has, and so an equal share. */
    static Fault crowd(Stage stage, int core, int processes) throws IOException {
        List<Process> neighbours = new ArrayList<>();
        for (int started = 0; started < processes; started++) {
            neighbours.add(new ProcessBuilder("setsid", "taskset", "-c", String.valueOf(core), "bash", "-c", SPINNER)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start());
        }
        return stage.saboteur.inForce(processes + " other processes compute on core " + core, () -> {
            for (Process neighbour : neighbours) {
                neighbour.getOutputStream().close();
                neighbour.waitFor();
            }
        });
    }

    /** It fails for a thread that ends meanwhile, which does no harm. */
    private static void pin(long pid, List<Integer> cores) throws IOException, InterruptedException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        new ProcessBuilder("taskset", "-apc", list, Long.toString(pid))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start()
                .waitFor();
    }

    static List<Integer> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list"))
                .flatMap(line ->
                        Pattern.compile("(\\d+)(?:-(\\d+))?").matcher(line).results())
                .flatMapToInt(range -> IntStream.rangeClosed(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(requireNonNullElse(range.group(2), range.group(1)))))
                .boxed()
                .toList();
    }
}
