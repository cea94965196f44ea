package dev.tollgate.spark;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.spark.sql.execution.SparkPlan;

/** A piece of a plan that runs with no traffic between sites. Its rows go to the driver's site as files. */
final class Fragment {
    enum Kind {
        /** One scan, and steps that take its rows one at a time. Each shard can run anywhere, by itself. */
        SPLIT,
        /** A join of large tables, with its shuffles. Any one site can run it. */
        JOINED,
        /** What gathers other fragments' rows, at the driver's site. */
        FINAL
    }

    final Kind kind;
    final SparkPlan plan;
    final String shape;

    /** The nodes of the plan whose rows another fragment makes. Outside a final fragment, all are broadcasts. */
    final IdentityHashMap<SparkPlan, Fragment> feeds = new IdentityHashMap<>();

    final List<Work> works = new ArrayList<>();

    Fragment(Kind kind, SparkPlan plan) {
        this.kind = kind;
        this.plan = plan;
        shape = Plans.shape(plan);
    }

    boolean isDone() {
        return works.stream().allMatch(Work::isDone);
    }

    /** Their names in a scratch folder, in the order of the rows. */
    List<String> files() {
        return works.stream().flatMap(Work::outputs).map(Work.Output::file).toList();
    }

    /** The bytes of all the files that it and its feeds scan. */
    long scannedBytes() {
        return works.stream().mapToLong(Work::bytes).sum()
                + feeds.values().stream().mapToLong(Fragment::scannedBytes).sum();
    }
}
