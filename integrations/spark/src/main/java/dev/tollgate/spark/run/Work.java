package dev.tollgate.spark.run;

import dev.tollgate.spark.plan.DeletionVector;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Shard;
import java.io.IOException;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far one part of a fragment has come. Only the statement's own thread changes it. */
final class Work {
    /** A file of rows, in the scratch folder of the site that made it, and the bytes of each partition in it. */
    record Output(String site, String file, List<Long> lengths) implements Serializable {
        long bytes() {
            return lengths.stream().mapToLong(Long::longValue).sum();
        }

        boolean isAbroad(String home) {
            return bytes() > 0 && !site.equals(home);
        }
    }

    /** Its output is gone from a site's scratch folder, which other applications sweep too. */
    static final class LostOutput extends IOException {
        private static final long serialVersionUID = 1;

        final transient Work work;

        LostOutput(Work work, IOException cause) {
            super(cause.getMessage(), cause);
            this.work = work;
        }
    }

    /** A relay that exposes another folder than Spark writes to would never find an output. */
    private static final int MOST_REMAKES = 2;

    final Fragment fragment;
    final Fragment.Part part;

    /** Null until it has run. */
    volatile @Nullable List<Output> made;

    /** Whether its output is at the driver's site. */
    volatile boolean fetched;

    volatile double coreS;

    /** For how long its tasks kept their slots. */
    double slotS;

    private int remakes;

    Work(Fragment fragment, Fragment.Part part) {
        this.fragment = fragment;
        this.part = part;
    }

    /** It must run again if an output is still at one of those sites. */
    void forgetIfAt(Set<String> lostSites) {
        if (!fetched && outputs().anyMatch(output -> lostSites.contains(output.site()))) {
            made = null;
        }
    }

    /** Has it run again for a lost output, unless it has too often. */
    boolean remake() {
        made = null;
        return ++remakes <= MOST_REMAKES;
    }

    List<Shard> shards() {
        return part.shards();
    }

    /** The deletion vectors that its tasks open, by their folder. */
    Map<Folder, List<DeletionVector>> vectors() {
        return shards().stream()
                .flatMap(shard -> shard.vectors().values().stream())
                .collect(Collectors.groupingBy(DeletionVector::folder, LinkedHashMap::new, Collectors.toList()));
    }

    Stream<Output> outputs() {
        List<Output> outputs = made;
        return outputs == null ? Stream.empty() : outputs.stream();
    }

    boolean staysAtHome() {
        return fragment.kind == Fragment.Kind.FINAL || (shards().isEmpty() && fragment.writesAt() == null);
    }

    /** The fragments whose rows must follow it to its site. */
    Set<Fragment> broadcasts() {
        return staysAtHome() ? Set.of() : fragment.feeds();
    }

    double madeGb() {
        return outputs().mapToLong(Output::bytes).sum() / 1e9;
    }

    /** What it has made at each other site. */
    Map<String, Double> gbAbroad(String home) {
        Map<String, Double> gb = new TreeMap<>();
        outputs()
                .filter(output -> output.isAbroad(home))
                .forEach(output -> gb.merge(output.site(), output.bytes() / 1e9, Double::sum));
        return gb;
    }

    long bytes() {
        return shards().stream().mapToLong(Shard::bytes).sum();
    }

    /** What its usage is taken to grow with. */
    double inputGb() {
        return (fragment.kind == Fragment.Kind.FINAL ? fragment.scannedBytes() : bytes()) / 1e9;
    }
}
