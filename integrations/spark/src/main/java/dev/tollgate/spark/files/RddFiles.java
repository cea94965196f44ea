package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileInputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.spark.Partition;
import org.apache.spark.rdd.HadoopPartition;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.NewHadoopPartition;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.datasources.FilePartition;

/** Refuses a job whose RDDs read files that are kept elsewhere, or a restricted folder, whose rows it could write anywhere. */
record RddFiles(Settings settings) {
    /** {@code placed} is whether a statement's task reads it, at a site that the statement was admitted to. */
    private record Source(RDD<?> rdd, boolean placed) {}

    void check(RDD<?> last) {
        Set<Source> seen = new HashSet<>();
        Deque<Source> left = new ArrayDeque<>(List.of(new Source(last, false)));
        while (!left.isEmpty()) {
            Source source = left.pop();
            if (seen.add(source)) {
                Stream.of(source.rdd().partitions())
                        .flatMap(partition -> files(partition, source.placed()))
                        .forEach(this::check);
                if (source.rdd() instanceof HadoopRDD<?, ?> old) {
                    checkListing(old, old.getJobConf());
                } else if (source.rdd() instanceof NewHadoopRDD<?, ?> current) {
                    checkListing(current, current.getConf());
                }
                boolean placed = source.placed() || source.rdd() instanceof PinnedRdd;
                Scala.list(source.rdd().dependencies()).forEach(parent -> left.push(new Source(parent.rdd(), placed)));
            }
        }
    }

    private void check(Path file) {
        Residency rows = settings.folders().residencyUnder(file);
        if (!rows.allowsAll(settings.sites().keySet())) {
            throw new PlacementException(rows + " Tollgate cannot follow them into an RDD of " + file
                    + ". Read them with SQL or a DataFrame, and give the schema.");
        }
        settings.folders().checkKeptAtHome(file);
    }

    /** Its partitions have only the files that the driver saw when they were first asked for. */
    private void checkListing(RDD<?> rdd, Configuration conf) {
        Folders folders = settings.folders();
        List<Path> patterns = patterns(conf);
        patterns.forEach(folders::checkMatchesKeptAtHome);
        Set<Folder> listed = foldersOf(rdd.partitions());
        List<Folder> unlisted = patterns.stream()
                .flatMap(folders::abroadMatching)
                .distinct()
                .filter(folder -> !listed.contains(folder))
                .toList();
        if (unlisted.isEmpty()) {
            return;
        }
        unlisted.forEach(folder -> folders.checkVisible(folder, conf));
        Set<Folder> listedNow = foldersOf(rdd.getPartitions());
        for (Folder folder : unlisted) {
            if (listedNow.contains(folder)) {
                throw new PlacementException("Spark listed this RDD's files when the driver did not see those in "
                        + folder.path() + ", which is kept at " + folder.sites()
                        + ", so the result would lack their rows. Make the RDD again.");
            }
        }
    }

    /** The paths that an RDD was given. */
    static List<Path> patterns(Configuration conf) {
        return Stream.of(FileInputFormat.getInputPaths(new JobConf(conf)))
                .map(path -> Plans.qualified(path, conf))
                .toList();
    }

    private Set<Folder> foldersOf(Partition[] partitions) {
        return Stream.of(partitions)
                .flatMap(partition -> files(partition, false))
                .flatMap(file -> settings.folders().enclosing(file).stream())
                .collect(Collectors.toSet());
    }

    /** A statement's own scans were checked when it was cut. An RDD that it reads was not. */
    private static Stream<Path> files(Partition partition, boolean placed) {
        if (partition instanceof HadoopPartition old) {
            return files(old.inputSplit().value());
        }
        if (partition instanceof NewHadoopPartition current) {
            return files(current.serializableHadoopSplit().value());
        }
        return partition instanceof FilePartition scan && !placed
                ? Stream.of(scan.files()).map(file -> file.toPath())
                : Stream.empty();
    }

    private static Stream<Path> files(Object split) {
        if (split instanceof FileSplit one) {
            return Stream.of(one.getPath());
        }
        if (split instanceof org.apache.hadoop.mapred.FileSplit one) {
            return Stream.of(one.getPath());
        }
        return split instanceof CombineFileSplit several ? Stream.of(several.getPaths()) : Stream.empty();
    }
}
