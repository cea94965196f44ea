package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures three replicas in one process, with no HTTP and no planning.
 *
 * <p>Arguments: FOLDER, then {@code rate|refill PER_SECOND SECONDS} or {@code failover ROUND_TRIP_MS TIMES}.
 */
public final class ReplicaBenchmark {
    private static final int WARM_UP_SECONDS = 10;
    private static final int REPORT_SECONDS = 10;
    private static final int LIVE_LEASES = 50_000;

    private ReplicaBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        int first = Integer.parseInt(arguments[2]);
        int second = Integer.parseInt(arguments[3]);
        if (arguments[1].equals("failover")) {
            failover(root, first, second);
        } else {
            rate(root, first, second, arguments[1].equals("refill"));
        }
    }

    /** Queries come at a fixed rate, and each wait counts from when its query was due. Each is completed later. */
    private static void rate(Path root, int perSecond, int seconds, boolean emptyOne) throws IOException {
        try (TestCell cell = new TestCell(root, 3, RaftTuning.DEFAULT, TestCell.DIRECT).startAll()) {
            cell.awaitAgreement();
            Replica leader = cell.get(cell.leader());
            Tally tally = new Tally();
            Query template = Samples.query("template");
            Queue<String> held = new ConcurrentLinkedQueue<>();
            Executor halfWay = CompletableFuture.delayedExecutor(WARM_UP_SECONDS + seconds / 2, TimeUnit.SECONDS);
            CompletableFuture<Void> refill = emptyOne
                    ? CompletableFuture.runAsync(() -> refill(cell, (cell.leader() + 1) % 3), halfWay)
                    : CompletableFuture.completedFuture(null);
            long start = System.nanoTime();
            for (long sent = 1; sent <= (long) perSecond * (WARM_UP_SECONDS + seconds); sent++) {
                long due = start + sent * 1_000_000_000 / perSecond;
                LockSupport.parkNanos(due - System.nanoTime());
                String id = UUID.randomUUID().toString();
                leader.request(new Request.Submit(template.withId(id), 10_000), answer -> {
                    if (tally.decided(answer, System.nanoTime() - due)) {
                        held.add(id);
                    }
                });
                String oldest = sent > Math.min(LIVE_LEASES, 5L * perSecond) ? held.poll() : null;
                if (oldest != null) {
                    leader.request(new Request.Complete(oldest, null), tally::released);
                }
                if (sent % ((long) perSecond * REPORT_SECONDS) == 0) {
                    System.out.println(tally.report(sent / perSecond));
                }
            }
            refill.join();
            cell.stop(0, 1, 2);
            long restart = System.nanoTime();
            cell.startAll().leader();
            System.out.printf("all three restarted and decided in %.1f s%n", (System.nanoTime() - restart) / 1e9);
        }
    }

    private static void refill(TestCell cell, int follower) {
        try {
            cell.stop(follower);
            cell.empty(follower);
            long seq = ((Answer.Synced) cell.ask(new Request.Sync())).seq();
            long start = System.nanoTime();
            cell.start(follower);
            TestCell.awaitTrue(() -> cell.get(follower).obstacle() == null);
            System.out.printf(
                    "an emptied follower caught up on %d events in %.1f s%n", seq, (System.nanoTime() - start) / 1e9);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static void failover(Path root, int roundTripMs, int times) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, roundTripMs).startAll()) {
            List<Long> outagesMs = new ArrayList<>();
            for (int round = 0; round < times; round++) {
                cell.awaitAgreement();
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(3_000_000_000L, 4_000_000_000L));
                int leader = cell.leader();
                long start = System.nanoTime();
                cell.setCut(leader, true);
                CompletableFuture<Void> stopping = CompletableFuture.runAsync(() -> cell.stop(leader));
                cell.admit("round" + round + "-", 1);
                outagesMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
                stopping.join();
                cell.setCut(leader, false);
                cell.start(leader);
            }
            System.out.println(
                    "ms to the next decision: " + outagesMs.stream().sorted().toList());
        }
    }

    private static final class Tally {
        private final List<Long> waitsNanos = new ArrayList<>();
        private Duration reportedCpu = Duration.ZERO;
        private long releases;
        private long failures;

        synchronized boolean decided(Answer answer, long waitNanos) {
            boolean admitted =
                    answer instanceof Answer.Recorded found && found.record().decision() instanceof Decision.Admission;
            failures += admitted ? 0 : 1;
            return admitted && waitsNanos.add(waitNanos);
        }

        synchronized void released(Answer answer) {
            if (answer instanceof Answer.Recorded found
                    && found.record().lease().state() == Lease.State.COMPLETED) {
                releases++;
            } else {
                failures++;
            }
        }

        String report(long second) {
            long[] waits;
            String counts;
            synchronized (this) {
                waits = waitsNanos.stream().mapToLong(Long::longValue).toArray();
                Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
                double cores = cpu.minus(reportedCpu).toMillis() / 1e3 / REPORT_SECONDS;
                reportedCpu = cpu;
                counts = "%4d s: %.1f cores, %d admissions/s, %d releases/s, %d failed"
                        .formatted(second, cores, waits.length / REPORT_SECONDS, releases / REPORT_SECONDS, failures);
                waitsNanos.clear();
                releases = 0;
                failures = 0;
            }
            Arrays.sort(waits);
            return waits.length == 0
                    ? counts
                    : counts
                            + ", p50 %.1f ms, p99 %.1f ms, max %.0f ms"
                                    .formatted(
                                            waits[waits.length / 2] / 1e6,
                                            waits[waits.length * 99 / 100] / 1e6,
                                            waits[waits.length - 1] / 1e6);
        }
    }
}
