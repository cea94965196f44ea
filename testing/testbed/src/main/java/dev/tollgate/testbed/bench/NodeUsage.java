package dev.tollgate.testbed.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import dev.tollgate.deploy.ClusterFile.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** What the nodes of a local cluster have used, as Linux counts it. */
record NodeUsage(Map<Node, Long> cpuUs, Map<Node, Long> writtenBytes, Map<NodeThread, Long> threadCpuUs) {
    private static final Path PROC = Path.of("/proc");
    private static final long TICK_US = 10_000;
    /** In a stat file, counted from the field after the name. The time in the kernel comes next. */
    private static final int USER_TIME_FIELD = 11;

    private static final int KINDS_SHOWN = 16;

    record NodeThread(Node node, String id, String name) {}

    static boolean canBeRead(List<Node> nodes) {
        return !nodes.isEmpty() && nodes.stream().allMatch(node -> Files.isReadable(PROC.resolve(node.pid() + "/io")));
    }

    static NodeUsage soFar(List<Node> nodes) throws IOException {
        NodeUsage usage = new NodeUsage(new HashMap<>(), new HashMap<>(), new HashMap<>());
        for (Node node : nodes) {
            Path process = PROC.resolve(Long.toString(node.pid()));
            usage.cpuUs.put(node, cpuUsIn(Files.readString(process.resolve("stat"))));
            for (String line : Files.readAllLines(process.resolve("io"))) {
                if (line.startsWith("write_bytes: ") && node.role().equals("replica")) {
                    usage.writtenBytes.put(node, Long.parseLong(line.substring(line.indexOf(' ') + 1)));
                }
            }
            try (Stream<Path> threads = Files.list(process.resolve("task"))) {
                threads.forEach(thread -> usage.addThread(node, thread));
            }
        }
        return usage;
    }

    NodeUsage since(NodeUsage earlier) {
        return new NodeUsage(
                minus(cpuUs, earlier.cpuUs),
                minus(writtenBytes, earlier.writtenBytes),
                minus(threadCpuUs, earlier.threadCpuUs));
    }

    double totalCpuUs() {
        return cpuUs.values().stream().mapToDouble(Long::doubleValue).sum();
    }

    double meanReplicaBytes() {
        return writtenBytes.values().stream()
                .mapToLong(bytes -> bytes)
                .average()
                .orElse(0);
    }

    /** The kinds of thread that used most, with the share of a core that the busiest of each kind took. */
    List<String> threadTable(long decisions, double seconds) {
        Node busiest = writtenBytes.keySet().stream()
                .max(Comparator.comparing(replica -> cpuUs.getOrDefault(replica, 0L)))
                .orElseThrow();
        return threadCpuUs.entrySet().stream()
                .collect(groupingBy(thread -> kindOf(thread.getKey(), busiest), summarizingLong(Map.Entry::getValue)))
                .entrySet()
                .stream()
                .sorted(Comparator.comparingLong(kind -> -kind.getValue().getSum()))
                .limit(KINDS_SHOWN)
                .map(kind -> String.format(
                        Locale.ROOT,
                        "%6.1f us each, busiest %3.0f%%: %s",
                        (double) kind.getValue().getSum() / decisions,
                        kind.getValue().getMax() / seconds / 1e4,
                        kind.getKey()))
                .toList();
    }

    private static String kindOf(NodeThread thread, Node busiest) {
        return (thread.node.equals(busiest) ? busiest.name() : thread.node.role() + "s") + " "
                + thread.name.replace(thread.node.name(), "").replaceAll("[-#]?\\d+", "");
    }

    private void addThread(Node node, Path thread) {
        try {
            String stat = Files.readString(thread.resolve("stat"));
            String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
            threadCpuUs.put(new NodeThread(node, thread.toString(), name), cpuUsIn(stat));
        } catch (IOException ended) {
            // The thread has ended since it was listed. Its process's total still counts it.
        }
    }

    private static long cpuUsIn(String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return TICK_US * (Long.parseLong(fields[USER_TIME_FIELD]) + Long.parseLong(fields[USER_TIME_FIELD + 1]));
    }

    private static <K> Map<K, Long> minus(Map<K, Long> later, Map<K, Long> earlier) {
        Map<K, Long> difference = new HashMap<>(later);
        difference.replaceAll((key, amount) -> amount - earlier.getOrDefault(key, 0L));
        return difference;
    }
}
