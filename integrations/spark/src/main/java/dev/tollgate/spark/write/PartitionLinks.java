package dev.tollgate.spark.write;

import dev.tollgate.spark.plan.Folder;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;

/** Finds a table's partitions that are symbolic links. A write follows them, and only its rows say which it will reach. */
public final class PartitionLinks {
    private PartitionLinks() {}

    public static List<Path> under(Path table) {
        List<Path> links = new ArrayList<>();
        List<File> level = Folder.normal(table).startsWith("file:")
                ? List.of(new File(table.toUri().getPath()))
                : List.of();
        while (!level.isEmpty()) {
            level = level.stream()
                    .flatMap(PartitionLinks::entries)
                    .filter(PartitionLinks::isPartition)
                    .toList();
            level.stream().filter(PartitionLinks::isLink).forEach(link -> links.add(new Path(link.toURI())));
        }
        return links;
    }

    private static Stream<File> entries(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }

    private static boolean isPartition(File entry) {
        return entry.getName().contains("=");
    }

    private static boolean isLink(File entry) {
        return Failable.getAsBoolean(() -> !entry.getCanonicalFile()
                .equals(new File(new File(entry.getParent()).getCanonicalFile(), entry.getName())));
    }
}
