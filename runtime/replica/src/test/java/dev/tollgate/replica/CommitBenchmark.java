package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * What one commit costs five replicas in one process: its wait, and the CPU and the runs of each kind of thread. Each commit
 * is one cancelled ID, and comes after the last has been answered. It needs Linux.
 *
 * <p>Arguments: FOLDER COMMITS_TO_WARM_UP COMMITS PAUSE_MICROS, and {@code floor} to measure {@link CommitFloor} instead.
 */
public final class CommitBenchmark {
    private record Use(String kind, long nanos, long runs) {
        Use plus(Use other) {
            return new Use(kind, nanos + other.nanos, runs + other.runs);
        }

        Use since(Use before) {
            return new Use(kind, nanos - before.nanos, runs - before.runs);
        }
    }

    private CommitBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path root = Path.of(arguments[0]);
        if (arguments.length > 4 && arguments[4].equals("floor")) {
            measure(new CommitFloor(root)::commit, arguments);
            return;
        }
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, TestCell.DIRECT).startAll()) {
            cell.awaitAgreement();
            Replica leader = cell.get(cell.leader());
            measure(
                    () -> {
                        if (!(TestCell.ask(leader, new Request.Cancel("q" + System.nanoTime()))
                                instanceof Answer.Recorded)) {
                            throw new IllegalStateException("The leader has changed.");
                        }
                    },
                    arguments);
        }
    }

    static void measure(CheckedRunnable<Exception> commit, String[] arguments) throws Exception {
        waits(commit, Integer.parseInt(arguments[1]), 0);
        Map<Path, Use> before = threads();
        long[] waits = waits(commit, Integer.parseInt(arguments[2]), 1000 * Long.parseLong(arguments[3]));
        report(before, threads(), waits.length, waits);
    }

    private static long[] waits(CheckedRunnable<Exception> commit, int count, long pauseNanos) throws Exception {
        long[] waits = new long[count];
        for (int number = 0; number < count; number++) {
            long start = System.nanoTime();
            commit.run();
            waits[number] = System.nanoTime() - start;
            LockSupport.parkNanos(pauseNanos);
        }
        Arrays.sort(waits);
        return waits;
    }

    private static void report(Map<Path, Use> before, Map<Path, Use> after, double commits, long[] waits) {
        Map<String, Use> kinds = new TreeMap<>();
        Use none = new Use("all but the compilers", 0, 0);
        after.forEach((thread, use) -> kinds.merge(use.kind, use.since(before.getOrDefault(thread, none)), Use::plus));
        Use all = kinds.values().stream()
                .filter(use -> !use.kind.contains("Compiler"))
                .reduce(none, Use::plus);
        Stream.concat(kinds.values().stream().filter(use -> use.nanos / commits > 10_000), Stream.of(all))
                .forEach(use -> System.out.printf(
                        "%-22s %6.0f us %5.1f runs%n", use.kind, use.nanos / commits / 1e3, use.runs / commits));
        System.out.printf(
                "%.0f commits, p50 %.2f ms, p99 %.2f ms, most %.0f ms%n",
                commits,
                waits[waits.length / 2] / 1e6,
                waits[waits.length * 99 / 100] / 1e6,
                waits[waits.length - 1] / 1e6);
    }

    private static Map<Path, Use> threads() throws IOException {
        Map<Path, Use> uses = new HashMap<>();
        List<Path> threads;
        try (Stream<Path> listed = Files.list(Path.of("/proc/self/task"))) {
            threads = listed.toList();
        }
        for (Path thread : threads) {
            try {
                String kind = Files.readString(thread.resolve("comm")).strip().replaceAll("@group.*|[0-9]", "");
                String[] figures =
                        Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
                uses.put(thread, new Use(kind, Long.parseLong(figures[0]), Long.parseLong(figures[2])));
            } catch (NoSuchFileException ended) {
                uses.remove(thread);
            }
        }
        return uses;
    }
}
