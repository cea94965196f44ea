package dev.tollgate.spark.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;

/** What the driver has learned from manifests. One never changes and may be far away, so it is read once. */
final class Manifests {
    private static final int KEPT = 10_000;
    private static final int FILES_SAMPLED = 100;

    private static final Map<String, Set<Path>> DIRECTORIES = Collections.synchronizedMap(new LRUMap<>(KEPT));
    private static final Map<String, Map<Integer, Double>> COLUMN_SHARES =
            Collections.synchronizedMap(new LRUMap<>(KEPT));

    private Manifests() {}

    /** Those that hold its files. */
    static Set<Path> directories(ManifestFile manifest, IcebergTable table) {
        return learn(
                DIRECTORIES,
                manifest,
                table,
                files -> files.map(file -> table.path(file.location()).getParent())
                        .collect(Collectors.toSet()));
    }

    /** The part of one large file that each column takes, by its ID. Empty if its writer did not say. */
    static Map<Integer, Double> columnShares(ManifestFile manifest, IcebergTable table) {
        return learn(
                COLUMN_SHARES,
                manifest,
                table,
                files -> files.limit(FILES_SAMPLED)
                        .filter(file -> file.columnSizes() != null)
                        .max(Comparator.comparingLong(ContentFile::fileSizeInBytes))
                        .map(file -> file.columnSizes().entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey,
                                        column -> (double) column.getValue() / file.fileSizeInBytes())))
                        .orElse(Map.of()));
    }

    /** Gives the summary of its live files. */
    static <T> T read(ManifestFile manifest, IcebergTable table, Function<Stream<ContentFile<?>>, T> summary) {
        try (ManifestReader<?> files = manifest.content() == ManifestContent.DATA
                ? ManifestFiles.read(manifest, table.io, table.metadata.specsById())
                : ManifestFiles.readDeleteManifest(manifest, table.io, table.metadata.specsById())) {
            return summary.apply(
                    StreamSupport.stream(files.spliterator(), false).map(file -> file));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** No lock is held during the read, or a store that is down would hold up the statements of other tables. */
    private static <T> T learn(
            Map<String, T> known,
            ManifestFile manifest,
            IcebergTable table,
            Function<Stream<ContentFile<?>>, T> summary) {
        T learned = known.get(manifest.path());
        if (learned == null) {
            learned = read(manifest, table, summary);
            known.put(manifest.path(), learned);
        }
        return learned;
    }
}
