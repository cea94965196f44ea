package dev.tollgate.testbed.cluster;

import com.google.errorprone.annotations.CheckReturnValue;
import java.io.IOException;
import java.time.Duration;

/** Waits for something that sends no notice. */
public final class Poll {
    private static final long SHORTEST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 250;

    /** What is waited for. */
    public interface Condition {
        boolean holds() throws IOException, InterruptedException;
    }

    private Poll() {}

    /** Throws unless the condition comes to hold within the limit. */
    public static void await(Duration limit, Condition condition) throws IOException, InterruptedException {
        if (!until(limit, condition)) {
            throw new IllegalStateException("gave up waiting after " + limit.toSeconds() + " s");
        }
    }

    /** Returns whether the condition came to hold within the limit. */
    @CheckReturnValue
    public static boolean until(Duration limit, Condition condition) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        for (long pause = SHORTEST_PAUSE_MS; !condition.holds(); pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            Thread.sleep(pause);
        }
        return true;
    }
}
