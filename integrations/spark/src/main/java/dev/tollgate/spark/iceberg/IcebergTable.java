package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.BaseMetadataTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.iceberg.spark.source.StagedSparkTable;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.jspecify.annotations.Nullable;

/**
 * Where an Iceberg table is kept, and what its residency allows. Manifests hold each file's least and greatest values, and
 * the driver reads and writes them. So they have the residency of aggregates of the files' rows.
 */
public final class IcebergTable {
    /** A program can load a table by its path, or from a catalog that {@link CheckedCatalog} has not yet replaced. */
    private static final Set<String> OPERATIONS =
            Set.of("org.apache.iceberg.jdbc.JdbcTableOperations", "org.apache.iceberg.rest.RESTTableOperations");

    final TableMetadata metadata;
    final HadoopFileIO io;
    final Folders folders;
    private final String name;

    private IcebergTable(String name, TableMetadata metadata, HadoopFileIO io, Folders folders) {
        this.name = name;
        this.metadata = metadata;
        this.io = io;
        this.folders = folders;
    }

    /** As it is now. For a metadata table, the one that it describes. */
    public static IcebergTable of(org.apache.spark.sql.connector.catalog.Table named, Folders folders) {
        Table table = unwrapped(named) instanceof SparkTable own ? own.table() : null;
        table = table instanceof BaseMetadataTable about ? about.table() : table;
        if (table == null
                || !(table instanceof HasTableOperations kept)
                || !(named instanceof StagedSparkTable
                        || kept.operations() instanceof CheckedCommits
                        || OPERATIONS.contains(kept.operations().getClass().getName()))) {
            throw new PlacementException(
                    "Tollgate cannot tell what " + named.name()
                            + " reads or changes. It supports Iceberg's tables in a JDBC or REST catalog, but not their changelogs.");
        }
        if (!(table.io() instanceof HadoopFileIO io)) {
            throw unknownIo(named.name(), table.io().getClass().getSimpleName());
        }
        return new IcebergTable(named.name(), kept.operations().current(), io, folders);
    }

    static PlacementException unknownIo(String what, String io) {
        return new PlacementException(what + " is reached through " + io
                + ", which can take one site's bucket for another's. Set its catalog's io-impl to "
                + HadoopFileIO.class.getName() + ".");
    }

    static org.apache.spark.sql.connector.catalog.Table unwrapped(org.apache.spark.sql.connector.catalog.Table table) {
        return table instanceof RowLevelOperationTable changed ? changed.table() : table;
    }

    public boolean isPartitioned() {
        return metadata.specs().stream().anyMatch(spec -> spec.isPartitioned());
    }

    Folder folderOf(ContentFile<?> file) {
        return folders.of(path(file.location()));
    }

    /** Refuses to add files of those rows there, unless both they and their manifests keep their residency. */
    void checkWrite(Path place, Residency rows) {
        folders.checkKept(place, rows);
        checkCommit(rows.and(folders.residencyUnder(place)));
    }

    /** For a commit that may bring back the files of any snapshot. */
    void checkCommitOfAnySnapshot() {
        checkOpening();
        checkCommit(residencyOfAllSnapshots());
    }

    /** It opens the manifests of every snapshot, and writes none. */
    void checkExpiry() {
        checkCommit(Residency.ANYWHERE);
        checkReachesDriver(residencyOfAllSnapshots());
    }

    /** Refuses files that the driver would miss, or of which a copy would stay at another site. */
    void checkDeleting(Collection<String> locations) {
        Map<Path, Path> byDirectory = new HashMap<>();
        locations.stream().map(this::path).forEach(file -> byDirectory.putIfAbsent(file.getParent(), file));
        byDirectory.values().forEach(folders::onlySite);
        folders.checkVisible(byDirectory.values().stream(), io.conf());
    }

    /** A commit may copy the entries of any file that the table has into a new manifest, beside those of the added rows. */
    public void checkCommit(Residency added) {
        checkOpening();
        Path path = metadataPath();
        if (!folders.onlySite(path).equals(folders.home())
                && "file".equals(path.toUri().getScheme())) {
            // Without the mount, the driver would make the folder on its own disk.
            folders.checkVisible(Stream.of(path), io.conf());
        }
        Residency all = added.and(Residency.all(metadata.refs().values().stream()
                .filter(SnapshotRef::isBranch)
                .map(branch -> residencyOf(metadata.snapshot(branch.snapshotId())))));
        checkReachesDriver(all);
        folders.checkKept(path, all.ofAggregates());
    }

    /** Before any manifest is read. */
    void checkOpening() {
        if (folders.residency().ofAggregates().allows(folders.home())) {
            return;
        }
        Stream<Path> lists = metadata.snapshots().stream()
                .flatMap(snapshot -> Stream.ofNullable(snapshot.manifestListLocation()))
                .map(this::path);
        Stream<Path> data = metadata.snapshots().isEmpty() ? Stream.empty() : Stream.of(path(DataPaths.of(metadata)));
        checkReachesDriver(Residency.all(Stream.of(Stream.of(path(metadata.location()), metadataPath()), lists, data)
                .flatMap(paths -> paths)
                .map(folders::residencyUnder)));
    }

    /** Files that a filter skips count too, since whether it skips one tells of its least and greatest values. */
    void checkScan(@Nullable Snapshot snapshot) {
        checkReachesDriver(residencyOf(snapshot));
    }

    /** Each snapshot's summary counts its rows, and can name its partitions. */
    void checkSummaries() {
        if (!folders.residency().ofAggregates().allows(folders.home())) {
            checkReachesDriver(residencyOfAllSnapshots());
        }
    }

    /** Whether the driver may read that file of metadata. */
    boolean mayOpen(Path file) {
        return folders.residencyUnder(file).ofAggregates().allows(folders.home());
    }

    Path path(String location) {
        Path path = new Path(location);
        return path.toUri().getScheme() == null ? Plans.qualified(path, io.conf()) : path;
    }

    private Residency residencyOfAllSnapshots() {
        return Residency.all(metadata.snapshots().stream().map(this::residencyOf));
    }

    /** It refuses manifests that are cut short, since those would leave files out. */
    private Residency residencyOf(@Nullable Snapshot snapshot) {
        if (snapshot == null) {
            return Residency.ANYWHERE;
        }
        WholeFiles.checkManifests(snapshot, this);
        if (folders.residency().ofAggregates().isAnywhere()) {
            return Residency.ANYWHERE;
        }
        return Residency.all(snapshot.allManifests(io).stream()
                .flatMap(manifest -> Manifests.directories(manifest, this).stream())
                .distinct()
                .map(folders::residencyUnder));
    }

    private void checkReachesDriver(Residency rows) {
        checkReachesDriver(rows, name, folders);
    }

    static void checkReachesDriver(Residency rows, String name, Folders folders) {
        Residency values = rows.ofAggregates();
        if (!values.allows(folders.home())) {
            throw new PlacementException(values + " The manifests of " + name
                    + " hold their least and greatest values, and would be opened on the driver, at " + folders.home()
                    + ". Use a driver at one of those sites.");
        }
    }

    public Path dataPath() {
        if (metadata.properties().containsKey(TableProperties.WRITE_LOCATION_PROVIDER_IMPL)) {
            throw new PlacementException(
                    "Tollgate cannot tell where the " + TableProperties.WRITE_LOCATION_PROVIDER_IMPL + " of " + name
                            + " puts files. Set " + TableProperties.WRITE_DATA_LOCATION + " instead.");
        }
        return path(DataPaths.of(metadata));
    }

    Path metadataPath() {
        return path(metadata.property(TableProperties.WRITE_METADATA_LOCATION, metadata.location() + "/metadata"));
    }
}
