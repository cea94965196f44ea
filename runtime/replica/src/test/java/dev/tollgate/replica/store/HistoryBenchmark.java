package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Fills one history as fast as it can, and shows whether anything grows with it. Arguments: FOLDER MILLIONS. */
public final class HistoryBenchmark {
    private static final int BATCH = 100;
    private static final int CHECKPOINT_EVERY = 60_000;
    private static final int REPORT_EVERY = 3_000_000;
    private static final int LIVE_LEASES = 50_000;
    private static final int SAMPLE = 2000;

    private HistoryBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Snapshot ledger = Snapshot.founding(Samples.charter(3), 0);
        DataFolder data = new DataFolder(Path.of(arguments[0]), Identity.of(ledger.charter(), "eu"));
        Checkpoints checkpoints = new Checkpoints(data);
        long decisions = Long.parseLong(arguments[1]) * 1_000_000;
        Path folder = data.scratch().resolve("history");
        try (DiskHistory history = new DiskHistory(folder, null, Throwable::printStackTrace)) {
            history.useSegments(Histories.OWNER);
            fill(history, decisions, at -> history.checkpoint(checkpoints, new Position(1, at), ledger));
        }
        long start = System.nanoTime();
        try (DiskHistory history = new DiskHistory(folder, checkpoints.latest(), Throwable::printStackTrace)) {
            requireNonNull(history.find(id(1)));
            long bytes = Folders.list(folder).stream()
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            System.out.printf(
                    "reopened in %.2f s; %d bytes a decision%n", (System.nanoTime() - start) / 1e9, bytes / decisions);
            for (int round = 0; round < 3; round++) {
                timeComparisons(StoredEvents.in(history), decisions);
            }
        }
    }

    /** What a replica spends on the events that are about to be archived. */
    private static void timeComparisons(StoredEvents stored, long events) throws IOException {
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long start = clock.getCurrentThreadCpuTime();
        long bytes = stored.checksum(1, events).bytes();
        long middle = clock.getCurrentThreadCpuTime();
        if (stored.firstDifference(stored, 1, events) != null) {
            throw new AssertionError("the history differs from itself");
        }
        System.out.printf(
                "an event has %d bytes: %d ns of CPU by checksums, %d ns by decoding two copies%n",
                bytes / events, (middle - start) / events, (clock.getCurrentThreadCpuTime() - middle) / events);
    }

    private static void fill(DiskHistory history, long decisions, Function<Long, CompletableFuture<?>> checkpoint)
            throws IOException {
        Query template = Samples.query("template");
        Placement placement = Samples.admission("template").placement();
        Random random = new Random(1);
        long seq = 0;
        long start = System.nanoTime();
        CompletableFuture<?> saved = CompletableFuture.completedFuture(null);
        for (long number = 1; number <= decisions; number++) {
            String id = id(number);
            if (history.find(id) != null) {
                throw new AssertionError(id + " was found before it was decided");
            }
            Decision.Admission admission = new Decision.Admission(id, placement, random.nextDouble(), 1);
            history.append(new Event.Admit(++seq, Instant.now(), id, template.withId(id), admission));
            if (number > LIVE_LEASES) {
                history.append(
                        new Event.Release(++seq, Instant.now(), id(number - LIVE_LEASES), Lease.State.COMPLETED, null));
            }
            if (number % BATCH == 0) {
                history.endBatch();
            }
            if (number % CHECKPOINT_EVERY == 0 || number == decisions) {
                saved = checkpoint.apply(number);
            }
            if (number % REPORT_EVERY == 0) {
                saved.join();
                report(history, number, (System.nanoTime() - start) / 1e9, random);
                start = System.nanoTime();
            }
        }
        saved.join();
    }

    private static void report(DiskHistory history, long decided, double seconds, Random random) throws IOException {
        long start = System.nanoTime();
        long found = random.longs(SAMPLE, 1, decided)
                .filter(old -> history.find(id(old)) != null)
                .count();
        long middle = System.nanoTime();
        long absent = random.longs(SAMPLE, decided + 1, Long.MAX_VALUE)
                .filter(fresh -> history.find(id(fresh)) == null)
                .count();
        long end = System.nanoTime();
        if (found != SAMPLE || absent != SAMPLE) {
            throw new AssertionError("a look-up was wrong");
        }
        System.gc();
        System.out.printf(
                "%2d million: %.0f decisions/s, old ID %.0f us, new ID %.1f us, heap %d MB, %s%n",
                decided / 1_000_000,
                REPORT_EVERY / seconds,
                (middle - start) / 1e3 / SAMPLE,
                (end - middle) / 1e3 / SAMPLE,
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
                Files.readAllLines(Path.of("/proc/self/status")).stream()
                        .filter(line -> line.startsWith("VmRSS"))
                        .findFirst()
                        .orElseThrow());
    }

    /** Scattered over the whole index, which is the worst case. */
    private static String id(long number) {
        return Long.toHexString(number * 0x9E3779B97F4A7C15L) + "@s0";
    }
}
