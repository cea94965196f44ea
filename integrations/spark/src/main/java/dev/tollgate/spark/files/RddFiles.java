package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.spark.Partition;
import org.apache.spark.rdd.HadoopPartition;
import org.apache.spark.rdd.NewHadoopPartition;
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
        settings.folders().checkNoLogOfStricterRows(file);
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
