package dev.tollgate.spark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which of Linux's mounts are writable. Java's {@code FileStore} misses a bind mount within one device, and asks the file system,
 * which can hang. Each path here ends in a slash.
 */
final class Mounts {
    private final TreeMap<String, Boolean> writableByPath = new TreeMap<>();

    /** {@code table} is as in fstab(5). A later mount hides those at and under its path. */
    Mounts(String table) {
        table.lines().map(line -> line.split(" ", -1)).forEach(fields -> {
            String path = fields[1].translateEscapes().replaceFirst("/?$", "/");
            under(path).clear();
            writableByPath.put(path, !fields[3].matches("ro(,.*)?"));
        });
    }

    static Mounts ofThisProcess() throws IOException {
        return new Mounts(new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8));
    }

    /** The folder itself unless its mount is read-only, and each writable mount within it. */
    Stream<String> writableIn(String folder) {
        boolean ownIsWritable = writableByPath.descendingMap().entrySet().stream()
                .filter(mount -> folder.startsWith(mount.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(true);
        Stream<String> within =
                under(folder).entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey);
        return Stream.concat(ownIsWritable ? Stream.of(folder) : Stream.empty(), within)
                .distinct();
    }

    private Map<String, Boolean> under(String folder) {
        return writableByPath.subMap(folder, folder + Character.MAX_VALUE);
    }
}
