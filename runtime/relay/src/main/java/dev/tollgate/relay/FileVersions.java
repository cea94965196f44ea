package dev.tollgate.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a file's present version: by its stamps, and also by its contents where it is kept in memory alone. */
final class FileVersions {
    /** These have nowhere to flush to, so they never stamp a store to a page that is already mapped. */
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs", "hugetlbfs", "devtmpfs", "rootfs");

    private static final int MOST_KEPT = 1024;

    /** By path, from the least recently used. */
    private final Map<Path, FileVersion> summed = new LinkedHashMap<>(16, 0.75f, true);

    /** With {@code mayBeOld}, its sums may be from an earlier request. A read then breaks at a block that has changed since. */
    FileVersion of(Path file, boolean mayBeOld) throws IOException, InterruptedException {
        FileStamps stamps = FileStamps.settled(file);
        if (!isInMemory(file)) {
            return new FileVersion(stamps, null);
        }
        FileVersion version = mayBeOld ? kept(file, stamps) : null;
        if (version == null) {
            version = new FileVersion(stamps, new BlockSums(file, stamps.size()));
            keep(file, version);
        }
        return version;
    }

    private static boolean isInMemory(Path file) {
        try {
            return IN_MEMORY.contains(Files.getFileStore(file).type());
        } catch (IOException unlisted) {
            return false; // The table of mounts lacks a chroot's own.
        }
    }

    private synchronized @Nullable FileVersion kept(Path file, FileStamps stamps) {
        FileVersion version = summed.get(file);
        return version != null
                        && version.stamps().equals(stamps)
                        && version.sums() != null
                        && !version.sums().isOutdated()
                ? version
                : null;
    }

    private synchronized void keep(Path file, FileVersion version) {
        summed.put(file, version);
        if (summed.size() > MOST_KEPT) {
            summed.remove(summed.keySet().iterator().next());
        }
    }
}
