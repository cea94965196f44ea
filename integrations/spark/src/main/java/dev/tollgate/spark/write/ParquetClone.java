package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Scala;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import scala.Option;

/**
 * The Parquet table that a {@code SHALLOW CLONE} reads. Delta lists it with tasks at the driver's site, which take a folder that they
 * cannot see for an empty one. Delta is not on every class path.
 */
record ParquetClone(Object source) {
    private static final String COMMANDS = "org.apache.spark.sql.delta.commands.";

    static Optional<ParquetClone> of(SparkPlan command) {
        if (!(command instanceof ExecutedCommandExec run && is(run.cmd(), "CreateDeltaTableCommand"))) {
            return Optional.empty();
        }
        return Scala.list(((Option<?>) get(run.cmd(), "query")).toList()).stream()
                .filter(query -> is(query, "CloneTableCommand"))
                .map(clone -> get(clone, "sourceTable"))
                .filter(ParquetClone::isSource)
                .map(ParquetClone::new)
                .findAny();
    }

    static boolean isSource(Object field) {
        return is(field, "CloneParquetSource");
    }

    List<String> name() {
        return Scala.list(((TableIdentifier) get(source, "tableIdentifier")).nameParts());
    }

    /** Refuses the clone unless Delta's list, which it keeps for the commit, has each file that the driver sees in those folders. */
    void checkList(List<Path> folders, Configuration conf) {
        Object manifest = get(get(source, "convertTargetTable"), "fileManifest");
        // The catalog names each partition's folder.
        boolean recursive = !is(manifest, "convert.CatalogFileManifest");
        try {
            Set<String> listed = ((Dataset<?>) get(manifest, "allFiles"))
                    .select("fileStatus.path").collectAsList().stream()
                            .map(file -> Folder.normal(new Path(file.getString(0))))
                            .collect(Collectors.toSet());
            folders.forEach(folder -> Failable.run(() -> checkList(folder, recursive, listed, conf)));
        } catch (RuntimeException refusal) {
            Failable.run(((AutoCloseable) manifest)::close);
            throw refusal;
        }
    }

    private static void checkList(Path folder, boolean recursive, Set<String> listed, Configuration conf)
            throws IOException {
        FileStatus[] entries;
        try {
            entries = folder.getFileSystem(conf).listStatus(folder);
        } catch (FileNotFoundException emptyPartition) {
            return;
        }
        for (FileStatus entry : entries) {
            Path path = entry.getPath();
            if (entry.isDirectory() && recursive && !path.getName().matches("[._][^=]*")) {
                checkList(path, true, listed, conf);
            } else if (entry.isFile()
                    && entry.getLen() > 0
                    && !path.getName().matches("[._].*")
                    && !listed.contains(Folder.normal(path))) {
                throw new PlacementException(
                        "The clone would lack " + path + ". Delta lists a table with tasks at the"
                                + " driver's site, and no relay. Mount it on those executors, or copy it with CREATE TABLE AS.");
            }
        }
    }

    private static boolean is(Object value, String className) {
        return value.getClass().getName().equals(COMMANDS + className);
    }

    private static Object get(Object owner, String name) {
        return Failable.get(() -> MethodUtils.invokeMethod(owner, name));
    }
}
