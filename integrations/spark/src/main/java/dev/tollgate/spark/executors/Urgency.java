package dev.tollgate.spark.executors;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The place of a statement that does not reserve its cores in full, in the order in which tasks get a site's slots.
 *
 * @param tenant whose statements share their cores with it, or null if it shares none
 * @param dueNanos by {@link System#nanoTime}
 */
public record Urgency(@Nullable String tenant, long dueNanos) {
    private static final long START_NANOS = System.nanoTime();

    /** Spark subtracts two priorities, so each must keep to half of an int's range. In these ticks, that is three years. */
    private static final int MOST_PRIORITY = Integer.MAX_VALUE / 2;

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For preemptible work. */
    public static final Urgency LAST =
            new Urgency(null, START_NANOS + Duration.ofDays(3650).toNanos());

    /** Spark's FIFO order takes the lowest first. Jobs with no urgency have their cores for certain, so they precede all others. */
    static int priority(@Nullable Urgency urgency, int jobId) {
        return urgency == null
                ? Math.min(jobId, MOST_PRIORITY) - MOST_PRIORITY
                : (int) Math.min(MOST_PRIORITY, (urgency.dueNanos - START_NANOS) / TICK_NANOS + 1);
    }

    boolean sharesWith(@Nullable Urgency other) {
        return tenant != null && other != null && tenant.equals(other.tenant);
    }

    /** One that is late already must not make the others late too. */
    boolean mayBorrowFrom(@Nullable Urgency other, long nowNanos) {
        return other != null && sharesWith(other) && dueNanos - other.dueNanos < 0 && nowNanos - dueNanos < 0;
    }
}
