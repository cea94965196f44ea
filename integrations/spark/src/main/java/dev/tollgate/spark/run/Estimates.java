package dev.tollgate.spark.run;

import dev.tollgate.sizing.Usage;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.DeletionVector;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Shard;
import dev.tollgate.spark.plan.WriteExec;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.CollectTailExec;
import org.apache.spark.sql.execution.LocalLimitExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.window.WindowGroupLimitExec;
import org.jspecify.annotations.Nullable;

/** What each work that is not done should need, by what is known at one moment. */
final class Estimates {
    /** For a shape that has not run: a core works through 50 MB a second. */
    static final double DEFAULT_CORE_S_PER_GB = 20;

    /** What a new shape is taken to make if it ends in a summary. So little is not worth a stage of its own. */
    private static final double SUMMARY_GB = 64e-6;

    /** A relay counts each request against the query's allowance, and the smallest file takes four. */
    private static final long REQUEST_BYTES_PER_FILE = 1200;

    /** Its requests, and the least that is read of its file and of that file's checksums. */
    private static final long EXTRA_BYTES_PER_VECTOR = REQUEST_BYTES_PER_FILE + (8 << 10);

    /** To start the smallest task beside the driver, and hear of its end. */
    private static final double LEAST_SLOT_S = 0.05;

    /** Adaptive execution would join smaller partitions too. */
    private static final double LEAST_TASK_GB = 1e-3;

    /**
     * What a work needs in order to run.
     *
     * @param site the open one where the fewest bytes would move for it, its output included
     * @param readGb what it would then read from other sites, by the site at the far end from the driver's
     * @param waitS how long its tasks would wait for those reads' round trips, all added up
     * @param mostTasks more would have too little to do
     */
    record Run(
            double coreS,
            int cores,
            double outputGb,
            String site,
            Map<String, Double> readGb,
            double waitS,
            int mostTasks) {
        double taskS() {
            return (coreS + waitS) / cores;
        }

        Run withCores(int other) {
            return new Run(coreS, other, outputGb, site, readGb, waitS, mostTasks);
        }

        boolean makesLittle() {
            return outputGb <= SUMMARY_GB;
        }
    }

    final Limits limits;
    final String home;
    final double roundTripS;

    /** Whether its planned times are to give floors, and so must be the sites' real ones. */
    final boolean timed;

    final boolean sharesCores;

    private final Application application;
    private final Progress progress;
    private final Set<String> closedSites;
    private final Set<String> lost;
    private final boolean wholeFiles;
    private final Map<Work, Run> runs = new HashMap<>();

    /** Nothing can be read from the {@code lost} sites. With {@code wholeFiles}, a scan is taken to read all its columns. */
    Estimates(Statement statement, Limits limits, Set<String> lost, boolean wholeFiles) {
        this.wholeFiles = wholeFiles;
        application = statement.application;
        progress = statement.progress;
        home = application.settings.home();
        closedSites = application.closedSites();
        roundTripS = application.longestRoundTripS();
        timed = statement.admission.deadline != null;
        sharesCores = statement.admission.sharesCores();
        this.limits = limits;
        this.lost = lost;
    }

    Run of(Work work) {
        Run run = runs.get(work);
        if (run == null) {
            run = estimate(work);
            runs.put(work, run);
        }
        return run;
    }

    /** From now on those works have more cores, up to so many at each site. */
    void widen(Collection<Work> works, Map<String, Integer> coresBySite) {
        runs.putAll(Widths.widened(works.stream().collect(Collectors.toMap(work -> work, this::of)), coresBySite));
    }

    /**
     * Whether more of its bytes are at its likely site than come from and go to all others. No other site can then have a
     * lower bill, on links that cost the same both ways.
     */
    boolean belongsAtItsData(Work work) {
        Run run = of(work);
        double localGb = work.shards().stream()
                .filter(shard -> copies(shard.folder()).contains(run.site()))
                .mapToDouble(this::readGb)
                .sum();
        return localGb > total(run.readGb()) + (run.site().equals(home) ? 0 : run.outputGb());
    }

    /** For how long its tasks should keep slots at its likely site, all added up. */
    double slotS(Work work) {
        return application.speeds.slotS(jobAt(work, of(work).site()));
    }

    /** Its shape includes what it reads, since a file costs more at another site than at its own. */
    SiteSpeeds.Job jobAt(Work work, String site) {
        double gb = work.staysAtHome() ? work.bytes() / 1e9 + feedsGb(work) : work.inputGb();
        return new SiteSpeeds.Job(
                work.fragment.shape
                        + readGb(work, site).keySet().stream().sorted().toList(),
                site,
                work.inputGb(),
                LEAST_SLOT_S + gb * DEFAULT_CORE_S_PER_GB + of(work).waitS() + (site.equals(home) ? 0 : roundTripS));
    }

    private double feedsGb(Work work) {
        return work.fragment.feeds().stream().mapToDouble(this::madeGb).sum();
    }

    /** Whether its shape has run before. */
    boolean knows(Work work) {
        return application.sizes.estimate(work.fragment.shape, work.inputGb()) != null;
    }

    /** What it has made, or else is expected to. */
    double madeGb(Fragment fragment) {
        return progress.of(fragment).stream()
                .mapToDouble(work -> work.made == null ? expect(work).movedGb() : work.madeGb())
                .sum();
    }

    /** A footer has its columns' least and greatest values, so the driver reads none that may not come to it. */
    double readGb(Shard shard) {
        long bytes =
                Residency.of(shard.folder()).allows(home) ? application.columnShares.bytesRead(shard) : shard.bytes();
        bytes = wholeFiles ? Math.max(bytes, shard.bytes()) : bytes;
        return (bytes + REQUEST_BYTES_PER_FILE * shard.fileCount()) / 1e9;
    }

    static double vectorGb(List<DeletionVector> vectors) {
        return vectors.stream()
                        .mapToLong(vector -> vector.bytes() + EXTRA_BYTES_PER_VECTOR)
                        .sum()
                / 1e9;
    }

    List<String> copies(Folder folder) {
        List<String> living =
                folder.sites().stream().filter(site -> !lost.contains(site)).toList();
        if (living.isEmpty()) {
            throw new PlacementException("The query needs " + folder.name() + ", whose only copies are at "
                    + folder.sites() + ", which is down.");
        }
        return living;
    }

    /** Tollgate does not know of a site that has lost only its relay. A route may cross sites that have no Spark. */
    @Nullable
    List<String> living(@Nullable List<String> allowed) {
        if (lost.isEmpty()) {
            return allowed;
        }
        List<String> sites = allowed == null ? application.allSites() : allowed;
        return sites.stream().filter(site -> !lost.contains(site)).toList();
    }

    private Run estimate(Work work) {
        String tableSite = work.fragment.writesAt();
        if (tableSite != null && (!limits.sites().contains(tableSite) || closedSites.contains(tableSite))) {
            throw new PlacementException("The table's files are written at " + tableSite
                    + ", which is down, is draining or has no executor.");
        }
        Usage expected = expect(work);
        // Each link has the whole planned time for its bytes, so a join must read from all its folders at once.
        long folders = work.shards().stream()
                .filter(Shard::hasRows)
                .collect(Collectors.groupingBy(Shard::scan, Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(1L);
        double wanted = Math.max((double) folders, Math.ceil(expected.coreS() / limits.targetS()));
        Comparator<String> openFirst = Comparator.comparing(closedSites::contains);
        Comparator<String> byInput = Comparator.comparingDouble(site -> total(readGb(work, site)));
        Comparator<String> byAll = Comparator.comparingDouble(
                site -> total(readGb(work, site)) + (site.equals(home) ? 0 : expected.movedGb()));
        String site = limits.sites().stream()
                .filter(candidate -> mayRunAt(work, candidate))
                .min(openFirst.thenComparing(byAll).thenComparing(byInput))
                .orElse(home);
        int cores = (int) Math.max(1, Math.min(limits.coresOfOneWork(), wanted));
        int farFiles = work.shards().stream()
                .filter(shard -> !copies(shard.folder()).contains(site))
                .mapToInt(Shard::fileCount)
                .sum();
        double gb = work.bytes() / 1e9 + (work.staysAtHome() ? feedsGb(work) : 0);
        int mostTasks = (int) Math.max(farFiles, gb / LEAST_TASK_GB);
        return new Run(
                expected.coreS(),
                cores,
                expected.movedGb(),
                site,
                readGb(work, site),
                farFiles * roundTripS,
                mostTasks);
    }

    private boolean mayRunAt(Work work, String site) {
        if (work.fragment.writesAt() != null) {
            return site.equals(work.fragment.writesAt());
        }
        return work.staysAtHome()
                ? site.equals(home)
                : Stream.of(
                                Stream.of(work.part.steps()),
                                work.shards().stream().map(shard -> Residency.of(shard.folder())),
                                work.vectors().keySet().stream().map(Residency::of),
                                work.broadcasts().stream().map(Fragment::output))
                        .flatMap(residencies -> residencies)
                        .allMatch(residency -> residency.allows(site));
    }

    private Map<String, Double> readGb(Work work, String site) {
        Map<String, Double> gb = new HashMap<>();
        Map<Folder, Double> byFolder = new HashMap<>();
        work.shards().forEach(shard -> byFolder.merge(shard.folder(), readGb(shard), Double::sum));
        work.vectors().forEach((folder, vectors) -> byFolder.merge(folder, vectorGb(vectors), Double::sum));
        byFolder.forEach((folder, folderGb) -> {
            List<String> copies = copies(folder);
            if (!copies.contains(site)) {
                gb.merge(copies.contains(home) ? site : Collections.min(copies), folderGb, Double::sum);
            }
        });
        if (!site.equals(home)) {
            work.broadcasts().forEach(feed -> gb.merge(site, madeGb(feed), Double::sum));
        }
        return gb;
    }

    /** A new shape is taken to keep all its rows unless it ends in a summary. */
    private Usage expect(Work work) {
        SparkPlan plan = work.fragment.plan;
        Usage learned = application.sizes.estimate(work.fragment.shape, work.inputGb());
        boolean summary = plan instanceof BaseAggregateExec
                || plan instanceof LocalLimitExec
                || plan instanceof WindowGroupLimitExec
                || plan instanceof TakeOrderedAndProjectExec
                || plan instanceof CollectLimitExec
                || plan instanceof CollectTailExec
                || plan instanceof WriteExec;
        return learned != null
                ? learned
                : new Usage(
                        work.inputGb() * DEFAULT_CORE_S_PER_GB,
                        0,
                        summary
                                ? SUMMARY_GB
                                : work.shards().stream()
                                        .mapToDouble(this::readGb)
                                        .sum());
    }

    private static double total(Map<String, Double> gb) {
        return gb.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
