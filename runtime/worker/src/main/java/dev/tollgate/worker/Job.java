package dev.tollgate.worker;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's piece of one query. A worker that only passes streams on gets an empty one.
 *
 * @param key the same at every worker of the query, and never used again
 * @param durationS no stream runs ahead of its bytes spread over this time, which is the rate at full speed
 * @param runsS how long a task takes while it has all its cores
 * @param floor the speed that it has until it is told another. Null, from an earlier release, is 1.
 * @param reads the inputs that this worker reads for tasks elsewhere
 * @param results the outputs that it collects from tasks elsewhere
 */
public record Job(
        String key,
        double durationS,
        double runsS,
        @Nullable Double floor,
        List<Stream> reads,
        List<Task> tasks,
        List<Stream> results) {
    /** Bytes on their way, with one worker at each site from their source to their destination. */
    public record Stream(int id, long bytes, List<Place> way) {}

    /** A worker. */
    public record Place(String site, String name) {}

    /** Work that holds cores, and its memory at any speed. A stream is null if it crosses no link. */
    public record Task(
            long millicores,
            @Nullable Stream input,
            @Nullable Stream output,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long memoryMb) {}
}
