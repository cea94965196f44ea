package dev.tollgate.analysis.querylog;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query as a log tells of it, whatever the log's form. What the log does not give is null.
 *
 * @param gb what it read in all, for a log that does not say so by table
 * @param site where it was submitted and its output went
 * @param memoryGb the most that it held at once, on all its machines together
 */
record LoggedQuery(
        String id,
        Instant submitted,
        double runsS,
        double cpuS,
        List<Scan> scans,
        @Nullable Double gb,
        double outputGb,
        @Nullable String tenant,
        @Nullable String user,
        @Nullable String site,
        double value,
        @Nullable Double memoryGb) {
    /**
     * One read. It is of several tables if the engine left their join to a database.
     *
     * @param days how far back it reads
     */
    record Scan(
            List<String> tables,
            @Nullable Double gb,
            @Nullable Integer days) {}
}
