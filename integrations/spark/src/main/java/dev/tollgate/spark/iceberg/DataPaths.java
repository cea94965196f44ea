package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.plan.Folder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.NotFoundException;

/** Where a table has been told to put its files. A file elsewhere may have been imported, and its directory be another table's. */
final class DataPaths {
    private static final int KEPT = 10_000;

    /** By the location of a {@code metadata.json}, which never changes. */
    private static final Map<String, String> OF_VERSIONS = Collections.synchronizedMap(new LRUMap<>(KEPT));

    private DataPaths() {}

    static String of(TableMetadata table) {
        return table.property(TableProperties.WRITE_DATA_LOCATION, byDefault(table));
    }

    /** Those that hold the directory, as far back as the table's metadata log goes. The log is read only as far as they are asked for. */
    static Stream<String> holding(Path directory, IcebergTable table) {
        List<TableMetadata.MetadataLogEntry> log = new ArrayList<>(table.metadata.previousFiles());
        Collections.reverse(log);
        return Stream.concat(
                        Stream.of(of(table.metadata), byDefault(table.metadata)),
                        log.stream().flatMap(version -> ofVersion(version.file(), table)))
                .filter(data -> Folder.normal(directory).startsWith(Folder.normal(table.path(data))));
    }

    private static String byDefault(TableMetadata table) {
        return table.location() + "/data";
    }

    private static Stream<String> ofVersion(String location, IcebergTable table) {
        String known = OF_VERSIONS.get(location);
        if (known == null && table.mayOpen(table.path(location))) {
            try {
                known = of(TableMetadataParser.read(table.io, location));
                OF_VERSIONS.put(location, known);
            } catch (NotFoundException cleanedUp) {
                return Stream.empty();
            }
        }
        return Stream.ofNullable(known);
    }
}
