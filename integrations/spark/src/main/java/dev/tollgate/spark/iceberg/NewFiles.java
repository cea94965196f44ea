package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Residency;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.spark.source.SerializableTableWithSize;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where a write puts the files that take the place of some old ones, so that no row changes its site.
 *
 * @param location null for the table's data path
 */
public record NewFiles(IcebergTable table, @Nullable String location, List<FileScanTask> old) {
    /** For a write whose every row comes from one of those files. */
    public static List<NewFiles> beside(List<FileScanTask> changed, IcebergTable table) {
        if (changed.isEmpty()) {
            return List.of(new NewFiles(table, null, changed));
        }
        if (!table.metadata.propertyAsBoolean(TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT)) {
            return atDataPath(changed, table, "its gc.enabled is false, so that folder may be another table's.");
        }
        Map<Folder, List<FileScanTask>> byFolder = changed.stream()
                .collect(Collectors.groupingBy(
                        task -> table.folderOf(task.file()), LinkedHashMap::new, Collectors.toList()));
        return byFolder.entrySet().stream()
                .map(own -> new NewFiles(table, locationIn(own.getKey(), own.getValue(), table), own.getValue()))
                .toList();
    }

    /** For a write that cannot be made folder by folder, for that reason. */
    public static List<NewFiles> atDataPath(List<FileScanTask> changed, IcebergTable table, String why) {
        NewFiles files = new NewFiles(table, null, changed);
        List<String> site = List.of(files.site());
        for (FileScanTask task : changed) {
            List<String> kept = table.folderOf(task.file()).sites();
            if (!kept.equals(site)) {
                throw new PlacementException("The statement could move rows from " + kept + " to " + site
                        + ". It cannot write beside " + task.file().location() + ", since " + why
                        + " Change one site's rows at a time, with write.data.path at that site and a filter on"
                        + " the table's partitions.");
            }
        }
        return List.of(files);
    }

    public String site() {
        return table.folders.onlySite(path());
    }

    /** Before anything is known of the rows. */
    public void check() {
        var unused = site();
        check(Residency.ANYWHERE);
    }

    public void check(Residency rows) {
        table.checkWrite(path(), rows);
    }

    /** Merge-on-read takes a data file's earlier deletes into its new ones, and its writer opens them with no relay. */
    public void checkEarlierDeletes() {
        String site = site();
        old.stream()
                .flatMap(task -> task.deletes().stream())
                .filter(file -> file.content() == FileContent.POSITION_DELETES)
                .filter(file -> !table.folderOf(file).sites().contains(site))
                .findAny()
                .ifPresent(file -> {
                    throw new PlacementException("The rows are kept at " + site + ", where Iceberg would open "
                            + file.location() + " past the relays. Set the table's write.delete.mode,"
                            + " write.update.mode or write.merge.mode to copy-on-write.");
                });
    }

    /** Iceberg's writers take the place of each file from a copy of the table, and offer no way to choose it. */
    public DataWriterFactory aim(DataWriterFactory writers, JavaSparkContext context) {
        if (location != null) {
            var places = LocationProviders.locationsFor(
                    table.metadata.location(), Map.of(TableProperties.WRITE_DATA_LOCATION, location));
            var copy = new BaseTable(new StaticTableOperations(table.metadata, table.io, places), location);
            Failable.run(() -> FieldUtils.writeField(
                    writers, "tableBroadcast", context.broadcast(SerializableTableWithSize.copyOf(copy)), true));
        }
        return writers;
    }

    private Path path() {
        return location == null ? table.dataPath() : table.path(location);
    }

    private static @Nullable String locationIn(Folder folder, List<FileScanTask> files, IcebergTable table) {
        return table.folders.enclosing(table.dataPath()).filter(folder::equals).isPresent()
                ? null
                : files.stream()
                        .map(task -> StringUtils.substringBeforeLast(task.file().location(), "/"))
                        .distinct()
                        .map(directory -> withoutPartitions(directory, folder, table))
                        .min(Comparator.comparingInt(String::length))
                        .orElseThrow();
    }

    /** The writer adds those directories again. */
    private static String withoutPartitions(String directory, Folder folder, IcebergTable table) {
        String parent = StringUtils.substringBeforeLast(directory, "/");
        boolean isPartition = StringUtils.substringAfterLast(directory, "/").contains("=");
        return isPartition
                        && table.isPartitioned()
                        && table.folders
                                .enclosing(table.path(parent))
                                .filter(folder::equals)
                                .isPresent()
                ? withoutPartitions(parent, folder, table)
                : directory;
    }
}
