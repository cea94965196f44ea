package dev.tollgate.benchmarks.ledger;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Tally;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.HistoryOwner;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * What a follower of a large estate spends on a log that {@code stand-in record=FILE} has written: its small batches, loans,
 * quotas and groups, with all its leases live. Arguments: FILE FOLDER PASSES TIMED_SECONDS, which are the log's last.
 * To compare collectors, a fifth gives the KiB of garbage for each decision. A leader makes about 90.
 */
public final class RecordedCost {
    private final List<byte[]> log = new ArrayList<>();
    private final List<Long> timesMs = new ArrayList<>();
    private final Map<String, Long> records = new TreeMap<>();

    private final byte[][] garbage = new byte[1][];
    private final int garbageKib;

    private RecordedCost(int garbageKib) {
        this.garbageKib = garbageKib;
    }

    public static void main(String[] arguments) throws IOException {
        RecordedCost cost = new RecordedCost(arguments.length > 4 ? Integer.parseInt(arguments[4]) : 0);
        Snapshot founding = RecordedLog.read(Path.of(arguments[0]), cost::add);
        System.out.printf("%d batches: %s%n", cost.log.size(), cost.records);
        for (int pass = Integer.parseInt(arguments[2]); pass > 0; pass--) {
            cost.follow(founding, Path.of(arguments[1]), 1000 * Long.parseLong(arguments[3]));
        }
    }

    private void add(Batch batch) {
        log.add(EncodedBatch.packed(batch).bytes());
        timesMs.add(batch.timeMs());
        batch.entries().forEach(entry -> records.merge(entry.getClass().getSimpleName(), 1L, Long::sum));
    }

    private void follow(Snapshot founding, Path folder, long timedMs) throws IOException {
        long fromMs = timesMs.get(timesMs.size() - 1) - timedMs;
        int first = (int) timesMs.stream().filter(timeMs -> timeMs < fromMs).count();
        try (DiskHistory history = new DiskHistory(folder, null, Throwable::printStackTrace)) {
            history.useSegments(new HistoryOwner("cluster", "cell", 1));
            Activity activity = new Activity(founding, null, history);
            Ledger ledger = new Ledger(founding, activity);
            long emptyBytes = liveBytes();
            log.subList(0, first).forEach(bytes -> apply(bytes, ledger, history, activity));

            long before = decisions(ledger.tally());
            long pauses = -ofPauses(GarbageCollectorMXBean::getCollectionCount);
            long pausedMs = -ofPauses(GarbageCollectorMXBean::getCollectionTime);
            ThreadTimes threads = new ThreadTimes();
            threads.each(1);
            timed(log.subList(first, log.size()), ledger, history, activity);
            long decisions = decisions(ledger.tally()) - before;
            String cpu = threads.each(decisions);
            pauses += ofPauses(GarbageCollectorMXBean::getCollectionCount);
            pausedMs += ofPauses(GarbageCollectorMXBean::getCollectionTime);

            int leases = ledger.books().liveLeases();
            System.out.printf(
                    "%d decisions in %d batches: %s; %d pauses, %d ms in all; %d leases of %d B; digest %x%n",
                    decisions,
                    log.size() - first,
                    cpu,
                    pauses,
                    pausedMs,
                    leases,
                    (liveBytes() - emptyBytes) / leases,
                    ledger.digest());
        }
    }

    /** A method of its own, so that a profile can tell this part. */
    private void timed(List<byte[]> batches, Ledger ledger, DiskHistory history, Activity activity) {
        batches.forEach(bytes -> apply(bytes, ledger, history, activity));
    }

    private void apply(byte[] bytes, Ledger ledger, DiskHistory history, Activity activity) {
        long before = decisions(ledger.tally());
        EncodedBatch encoded = EncodedBatch.read(bytes.clone());
        ledger.follow(encoded.batch());
        history.endBatch(encoded);
        activity.applied(encoded.batch());
        ledger.digest();
        byte[][] sink = garbage.clone();
        for (long kib = garbageKib * (decisions(ledger.tally()) - before); kib > 0; kib--) {
            sink[0] = new byte[1024];
        }
        garbage[0] = sink[0];
    }

    private static long decisions(Tally tally) {
        return tally.admitted() + tally.rejected();
    }

    private static long ofPauses(ToLongFunction<GarbageCollectorMXBean> figure) {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(figure)
                .sum();
    }

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
