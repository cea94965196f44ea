package dev.tollgate.analysis.querylog;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query as a log tells of it, whatever the log's form.
 *
 * @param gb what it read in all, for a log that does not say so by table
 * @param site where it was submitted and its output went
 */
record LoggedQuery(
        String id,
        Instant submitted,
        double runsS,
        double cpuS,
        List<Scan> scans,
        @Nullable Double gb,
        double outputGb,
        String tenant,
        @Nullable String site,
        double value) {
    /** The size is null if the log does not give it. */
    record Scan(String table, @Nullable Double gb) {}
}
