package dev.tollgate.spark;

import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What of a fragment is placed together: one shard of a split fragment, or the whole of any other. */
final class Work {
    /** A file of rows, in the scratch folder of the site that made it. */
    record Output(String site, String file, long bytes) implements Serializable {}

    final Fragment fragment;
    final List<Shard> shards;

    /** Null until it has run. */
    volatile @Nullable List<Output> made;

    /** Whether its output is at the driver's site. */
    volatile boolean fetched;

    volatile double coreS;

    Work(Fragment fragment, List<Shard> shards) {
        this.fragment = fragment;
        this.shards = shards;
    }

    boolean isDone() {
        return fetched;
    }

    boolean isReady() {
        return made == null && fragment.feeds.values().stream().allMatch(Fragment::isDone);
    }

    Stream<Output> outputs() {
        List<Output> outputs = made;
        return outputs == null ? Stream.empty() : outputs.stream();
    }

    long bytes() {
        return shards.stream().mapToLong(Shard::bytes).sum();
    }

    /** What its usage is taken to grow with. */
    double inputGb() {
        return (shards.isEmpty() ? fragment.scannedBytes() : bytes()) / 1e9;
    }
}
