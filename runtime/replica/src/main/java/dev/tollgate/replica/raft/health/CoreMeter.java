package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.raft.peers.CoreSupply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out a {@link CoreSupply} from Linux's counters. Only the cores that this process may use count. */
final class CoreMeter {
    private static final Logger LOG = LoggerFactory.getLogger(CoreMeter.class);
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** The kernel counts in steps of 10 ms, so one period alone is too coarse. */
    private static final int PERIODS = 2;

    // Columns of a core's line in /proc/stat. Guests' time follows them, and is part of the user's.
    private static final int IDLE = 4;
    private static final int DISK_WAIT = 5;
    private static final int STOLEN = 8;

    private static final double MOST_STOLEN_SHARE = 0.99;

    private record Counters(
            long atMs,
            long processMs,
            long place,
            int cores,
            long allTicks,
            long idleTicks,
            long stolenTicks,
            long leaderRanNanos,
            long leaderQueuedNanos) {}

    private final Path proc;
    private final Deque<Counters> recent = new ArrayDeque<>();

    CoreMeter(Path proc) {
        this.proc = proc;
    }

    /**
     * Null at first, and on a system that has no such counters.
     *
     * @param processMs the processor time of this process so far
     * @param quota the most cores that it is allowed
     * @param leaderThread the folder under /proc of the thread that leads
     */
    @Nullable
    CoreSupply read(long nowMs, long processMs, int quota, @Nullable Path leaderThread) {
        try {
            Counters now = count(nowMs, processMs, leaderThread);
            recent.removeIf(earlier -> earlier.place != now.place);
            Counters before = recent.size() < PERIODS ? recent.peek() : recent.remove();
            recent.add(now);
            return before == null || now.allTicks <= before.allTicks ? null : between(before, now, quota);
        } catch (IOException | RuntimeException unreadable) {
            LOG.debug("The machine's counters cannot be read.", unreadable);
            recent.clear();
            return null;
        }
    }

    private static CoreSupply between(Counters before, Counters now, int quota) {
        double ms = (double) (now.atMs - before.atMs);
        double all = (double) (now.allTicks - before.allTicks);
        double idle = Math.min(all, (double) Math.max(0, now.idleTicks - before.idleTicks));
        double stolen = (double) Math.max(0, now.stolenTicks - before.stolenTicks);
        double stolenShare = Math.min(MOST_STOLEN_SHARE, stolen / Math.max(1, all - idle));
        double used = (double) (now.processMs - before.processMs) / ms;
        double lostNanos = (double) (now.leaderQueuedNanos - before.leaderQueuedNanos)
                + (double) (now.leaderRanNanos - before.leaderRanNanos) * stolenShare / (1 - stolenShare);
        return new CoreSupply(
                now.place,
                used,
                Math.min(quota, used + now.cores * idle / all * (1 - stolenShare)),
                stolenShare,
                Math.max(0, Math.min(1, lostNanos / 1e6 / ms)));
    }

    private Counters count(long nowMs, long processMs, @Nullable Path leaderThread) throws IOException {
        BitSet allowed = allowedCores();
        int cores = 0;
        long all = 0;
        long idle = 0;
        long stolen = 0;
        for (String line : Files.readAllLines(proc.resolve("stat"))) {
            if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
                continue;
            }
            String[] columns = line.split(" ", -1);
            if (allowed.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
                cores++;
                all += Arrays.stream(columns, 1, STOLEN + 1)
                        .mapToLong(Long::parseLong)
                        .sum();
                idle += Long.parseLong(columns[IDLE]) + Long.parseLong(columns[DISK_WAIT]);
                stolen += Long.parseLong(columns[STOLEN]);
            }
        }
        String[] thread = leaderThread == null
                ? new String[] {"0", "0"}
                : Files.readString(leaderThread.resolve("schedstat")).split(" ", -1);
        String boot = Files.readString(proc.resolve("sys/kernel/random/boot_id"));
        long place = ((long) boot.hashCode() << Integer.SIZE) + allowed.hashCode();
        return new Counters(
                nowMs,
                processMs,
                place,
                cores,
                all,
                idle,
                stolen,
                Long.parseLong(thread[0]),
                Long.parseLong(thread[1]));
    }

    private BitSet allowedCores() throws IOException {
        BitSet allowed = new BitSet();
        List<String> status = Files.readAllLines(proc.resolve("self/status"));
        for (String line : status) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return allowed;
    }
}
