package dev.tollgate.trino;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** While no router runs, only Trino's limit on a query's time stops it. So that limit must come before its lease ends. */
record RunLimit(Duration lease, Duration startTimeout) {
    static final String PROPERTY = "query_max_run_time";

    /** Null if Trino's limit is short enough. A statement may start late, after it has taken an earlier post's lease. */
    @Nullable
    String objectionTo(String limit) {
        Duration most = lease.minus(startTimeout.multipliedBy(2));
        Duration given = TrinoDurations.parse(limit);
        return given != null && given.compareTo(most) <= 0
                ? null
                : "Trino's " + PROPERTY + " is " + limit + ", so it could outlive its lease of " + lease.toSeconds()
                        + " s. Lower that limit (query.max-run-time), or ask the platform team for a lease_s, a"
                        + " max_lease_s and a max_run_s that are "
                        + startTimeout.multipliedBy(2).toSeconds() + " s above it.";
    }
}
