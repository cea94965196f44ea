package dev.tollgate.spark.plan;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;

/** A piece of a plan that runs with no traffic between sites. Its rows go to the driver's site as files. */
public final class Fragment {
    public enum Kind {
        /** One scan, and steps that take its rows one at a time. Each shard can run anywhere, by itself. */
        SPLIT,
        /** Steps that need all their input in one place, such as a join of large tables. Any one site can run it. */
        WHOLE,
        /** What gathers other fragments' rows, and all that may run nowhere else, at the driver's site. */
        FINAL
    }

    /**
     * What is placed together: one shard of a split fragment with its delete files, or the whole of any other.
     *
     * @param steps where the values that its steps hold as constants may go
     * @param output where its rows may go
     */
    public record Part(List<Shard> shards, Residency steps, Residency output) {}

    public final Kind kind;
    public final SparkPlan plan;
    public final String shape;

    final List<Part> parts = new ArrayList<>();
    final List<Scan> scans = new ArrayList<>();

    @Nullable
    Interleaving interleaving;

    private final Set<Fragment> feeds = new LinkedHashSet<>();
    private final IdentityHashMap<SparkPlan, Fragment> feedsByStep = new IdentityHashMap<>();

    Fragment(Kind kind, SparkPlan plan) {
        this.kind = kind;
        this.plan = plan;
        shape = Plans.shape(plan);
    }

    public List<Part> parts() {
        return parts;
    }

    /** The only site that can run it, if it writes a table that is not at the driver's. */
    public @Nullable String writesAt() {
        return kind == Kind.WHOLE && plan instanceof WriteExec write ? write.writer.site() : null;
    }

    /** Null unless it is split, and the steps above need plain Spark's partitions. */
    public @Nullable Interleaving interleaving() {
        return interleaving;
    }

    /** Those whose rows it reads. Outside a final fragment, all are sent to its site. */
    public Set<Fragment> feeds() {
        return feeds;
    }

    /** The fragment that makes that step's rows, if another does. */
    public @Nullable Fragment feedOf(SparkPlan step) {
        return feedsByStep.get(step);
    }

    public Residency output() {
        return Residency.all(parts.stream().map(Part::output));
    }

    /** The bytes of all the files that it and its feeds scan. */
    public long scannedBytes() {
        return parts.stream()
                        .flatMap(part -> part.shards().stream())
                        .mapToLong(Shard::bytes)
                        .sum()
                + feeds.stream().mapToLong(Fragment::scannedBytes).sum();
    }

    void feed(SparkPlan step, Fragment feed) {
        feeds.add(feed);
        feedsByStep.put(step, feed);
    }
}
