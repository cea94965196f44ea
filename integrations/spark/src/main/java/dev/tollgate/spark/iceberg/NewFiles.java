package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Residency;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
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
import org.apache.iceberg.util.DeleteFileSet;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.DeltaWriterFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where a write puts the files that take the place of some old ones, so that no row changes its site.
 *
 * @param location null for the table's data path
 */
public record NewFiles(IcebergTable table, @Nullable String location, List<FileScanTask> old) {
    private static final Pattern PARTITIONS = Pattern.compile("([^/=]+=[^/]*/)*");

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
        if (writers instanceof DeltaWriterFactory) {
            keepOwnDeletes(writers, context);
        }
        return writers;
    }

    /** A writer of deletes is given the earlier ones of the whole scan, whose names and partition values may be restricted. */
    @SuppressWarnings("unchecked")
    private void keepOwnDeletes(DataWriterFactory writers, JavaSparkContext context) {
        String field = "rewritableDeletesBroadcast";
        var all =
                (Broadcast<Map<String, DeleteFileSet>>) Failable.get(() -> FieldUtils.readField(writers, field, true));
        if (all != null) {
            Map<String, DeleteFileSet> byDataFile = new HashMap<>(all.value());
            byDataFile
                    .keySet()
                    .retainAll(old.stream().map(task -> task.file().location()).collect(Collectors.toSet()));
            Failable.run(() -> FieldUtils.writeField(writers, field, context.broadcast(byDataFile), true));
        }
    }

    private Path path() {
        return location == null ? table.dataPath() : table.path(location);
    }

    /** New files in an imported table's directory would add rows to that table, and be deleted with it. */
    private static @Nullable String locationIn(Folder folder, List<FileScanTask> files, IcebergTable table) {
        Optional<Folder> ofDataPath = table.folders.enclosing(table.dataPath());
        if (ofDataPath.filter(folder::equals).isPresent()) {
            return null;
        }
        List<String> directories = files.stream()
                .map(task -> StringUtils.substringBeforeLast(task.file().location(), "/"))
                .map(directory -> withoutPartitions(directory, folder, table))
                .distinct()
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        Optional<String> own = directories.stream()
                .map(directory -> ownAtOrAbove(directory, folder, table))
                .flatMap(Optional::stream)
                .findFirst();
        if (own.isPresent()) {
            return own.get();
        }
        return ofDataPath
                        .filter(data -> data.sites().equals(folder.sites())
                                && Residency.of(folder).isKeptBy(data))
                        .isPresent()
                ? null
                : apart(folder, directories, table);
    }

    /** An imported table can lie beneath a data path. So only that path itself, and its partitions, count as the table's own. */
    private static Optional<String> ownAtOrAbove(String directory, Folder folder, IcebergTable table) {
        return DataPaths.holding(table.path(directory), table)
                .map(data -> {
                    String below = Folder.normal(table.path(directory))
                            .substring(Folder.normal(table.path(data)).length());
                    return PARTITIONS.matcher(below).matches() && (below.isEmpty() || table.isPartitioned())
                            ? Optional.of(directory)
                            : table.folders
                                    .enclosing(table.path(data))
                                    .filter(folder::equals)
                                    .map(same -> data);
                })
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Spark, Hive and Delta skip a directory whose name begins with an underscore. */
    private static String apart(Folder folder, List<String> directories, IcebergTable table) {
        if (directories.stream()
                .anyMatch(directory -> Folder.normal(table.path(directory)).equals(folder.path()))) {
            throw new PlacementException("Tollgate cannot put the new files in " + folder.path()
                    + ", which may be another table's directory. Set write.data.path to a folder at " + folder.sites()
                    + " that has the same allowedSites.");
        }
        return folder.path() + "_iceberg-" + table.metadata.uuid();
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
