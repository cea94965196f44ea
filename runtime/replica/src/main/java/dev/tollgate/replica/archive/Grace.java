package dev.tollgate.replica.archive;

import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A restore cannot tell a destroyed cell from one that is cut off and still renews leases. So a cell with an archive promises
 * nothing beyond a fixed period after one of its replicas last looked there and found no restore, and a restore waits for that
 * period before it fences the cell. This is how much of it a replica knows to be left. Any thread may use it.
 */
public final class Grace {
    /** Times are rounded as they pass between replicas, which must not add up to more grace. */
    private static final long ROUNDING_MS = 20;

    private static final long SOONEST_LOOK_MS = 1000;
    private static final long LATEST_LOOK_MS = 60_000;
    private static final int LOOKS_PER_PERIOD = 50;

    private final Path file;
    private final String replica;
    private final AtomicLong untilMs = new AtomicLong();
    private volatile @Nullable Integer earlierLeasesS;
    private volatile int periodS;
    private volatile boolean withheld;
    private boolean recalled;

    /** The file lets a cell restart while its store is down. */
    public Grace(Path file, String replica) {
        this.file = file;
        this.replica = replica;
    }

    /** Whether the last look found a restore's mark. */
    boolean isWithheld() {
        return withheld;
    }

    public long leftMs() {
        return Math.max(0, untilMs.get() - Monotonic.millis());
    }

    /** Another replica's look is as good as this one's. That much was left at some moment after {@code sinceMs}. */
    public void learn(long sinceMs, long leftMs) {
        untilMs.accumulateAndGet(sinceMs + leftMs - ROUNDING_MS, Math::max);
    }

    /** See {@link dev.tollgate.admission.Outbox#boundByGrace}. */
    public void bound(int longestLeaseS) {
        earlierLeasesS = longestLeaseS;
    }

    /** Null until this replica has led under a log that binds the cell. */
    @Nullable
    Integer earlierLeasesS() {
        return earlierLeasesS;
    }

    /** Takes up what an earlier process of that generation had left. Only the first call does anything. */
    synchronized void recall(String prefix) {
        if (!recalled) {
            recalled = true;
            learn(Monotonic.millis(), SavedGrace.leftMs(file, prefix));
        }
    }

    /** Returns the milliseconds until the next look is due. */
    long look(GraceNotes notes, String prefix) throws IOException {
        long beganMs = Monotonic.millis();
        GraceNotes.Verdict verdict = notes.lookAs(replica);
        withheld = verdict == GraceNotes.Verdict.WITHHELD;
        if (verdict != GraceNotes.Verdict.GIVEN) {
            return SOONEST_LOOK_MS;
        }
        if (periodS == 0) {
            periodS = notes.periodS();
        }
        learn(beganMs, periodS * 1000L);
        synchronized (this) {
            SavedGrace.save(file, prefix, this::leftMs);
        }
        return Math.max(SOONEST_LOOK_MS, Math.min(LATEST_LOOK_MS, periodS * 1000L / LOOKS_PER_PERIOD));
    }
}
