package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.raft.machine.DecisionSums;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.transport.Monotonic;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures this replica's disk and processor for its {@link Checkup}. Each of the three methods has its own thread. */
public final class Sensors {
    private static final long CPU_PERIOD_MS = 500;
    private static final long SPACE_PERIOD_MS = 500;

    /** Kept for the log, the checkpoints and the releases of running queries. A small volume keeps a tenth instead. */
    private static final long MOST_RESERVE_BYTES = 2L << 30;

    private final LocalLog log;
    private final File folder;
    private final Supplier<@Nullable Path> leaderThread;
    private final Supplier<DecisionSums> decided;
    private final CoreMeter meter = new CoreMeter(Path.of("/proc"));
    private final Delays delays = new Delays();
    private volatile boolean full;
    private long asleepAtMs = Long.MAX_VALUE;
    private long cpuReadAtMs = Monotonic.millis();
    private long cpuMs = processCpuMs();
    private double cores;
    private @Nullable CoreSupply supply;
    private DecisionSums decidedBefore = DecisionSums.NOTHING;
    private Traffic traffic = Traffic.NONE;

    public Sensors(LocalLog log, File folder, Supplier<@Nullable Path> leaderThread, Supplier<DecisionSums> decided) {
        this.decided = decided;
        this.log = log;
        this.folder = folder;
        this.leaderThread = leaderThread;
    }

    /** Returns the milliseconds until the next step. */
    public long watchDelays() {
        long nowMs = Monotonic.millis();
        delays.sample(nowMs - Math.min(nowMs, asleepAtMs), log.last().index(), log.syncedIndex());
        asleepAtMs = Monotonic.millis();
        return Delays.STEP_MS;
    }

    /** A hung disk may hold it up. Returns the milliseconds until the next step. */
    public long watchSpace() {
        full = isNearlyFull(folder.getUsableSpace(), folder.getTotalSpace(), full);
        return SPACE_PERIOD_MS;
    }

    Checkup.Reading read(long nowMs) {
        if (nowMs - cpuReadAtMs >= CPU_PERIOD_MS) {
            long beforeMs = cpuMs;
            cpuMs = processCpuMs();
            cores = (double) (cpuMs - beforeMs) / (nowMs - cpuReadAtMs);
            DecisionSums decidedNow = decided.get();
            traffic = Traffic.between(decidedBefore, decidedNow, nowMs - cpuReadAtMs);
            decidedBefore = decidedNow;
            cpuReadAtMs = nowMs;
            supply = meter.read(nowMs, cpuMs, Runtime.getRuntime().availableProcessors(), leaderThread.get());
        }
        return new Checkup.Reading(
                (double) delays.syncMs(), delays.takeLateMs(), cores, full, log.leads(), supply, traffic);
    }

    /** A full disk needs a quarter more to count as mended, since each checkpoint takes room and gives it back. */
    static boolean isNearlyFull(long freeBytes, long totalBytes, boolean wasFull) {
        long reserveBytes = Math.min(MOST_RESERVE_BYTES, totalBytes / 10);
        return freeBytes < reserveBytes + (wasFull ? reserveBytes / 4 : 0);
    }

    private static long processCpuMs() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }
}
