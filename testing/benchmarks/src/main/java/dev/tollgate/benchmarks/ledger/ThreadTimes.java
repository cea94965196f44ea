package dev.tollgate.benchmarks.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU of this process's threads, by their names. Those in brackets are left out of the sum. It needs Linux. */
final class ThreadTimes {
    private final Map<String, Long> nanosByThread = new TreeMap<>();

    /** Microseconds for each of the decisions since the last call. */
    String each(long decisions) throws IOException {
        Map<String, Long> now = new TreeMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                String name = Files.readString(thread.resolve("comm")).strip().replaceAll("#.*|\\d+$", "");
                now.merge(
                        name,
                        Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]),
                        Long::sum);
            }
        }
        StringBuilder line = new StringBuilder();
        double total = 0;
        for (Map.Entry<String, Long> thread : now.entrySet()) {
            double micros = (thread.getValue() - nanosByThread.getOrDefault(thread.getKey(), 0L)) / 1e3 / decisions;
            total += thread.getKey().startsWith("(") ? 0 : micros;
            line.append(micros < 0.05 ? "" : ", %s %.1f".formatted(thread.getKey(), micros));
        }
        nanosByThread.putAll(now);
        return "%.1f us%s".formatted(total, line);
    }
}
