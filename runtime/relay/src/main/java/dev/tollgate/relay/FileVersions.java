package dev.tollgate.relay;

import java.io.IOException;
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

    /** Nothing waits for a store through a mapping, so sums that were not the same {@code twice} may be of a half-written file. */
    private record Summed(FileVersion version, boolean twice) {}

    /** By path, from the least recently used. */
    private final Map<Path, Summed> summed = new LinkedHashMap<>(16, 0.75f, true);

    /** With {@code mayBeOld}, its sums may be from an earlier request. A read then breaks at a block that has changed since. */
    FileVersion of(Path file, boolean mayBeOld) throws IOException, InterruptedException {
        String fileSystem = FileStamps.fileSystemOf(file);
        FileStamps stamps = FileStamps.settled(file, fileSystem);
        if (!IN_MEMORY.contains(fileSystem)) {
            return new FileVersion(stamps, null);
        }
        Summed last = kept(file, stamps);
        if (mayBeOld && last != null && last.twice) {
            return last.version;
        }
        FileVersion version = new FileVersion(stamps, new BlockSums(file, stamps.size()));
        keep(file, new Summed(version, last != null && last.version.etag().equals(version.etag())));
        return version;
    }

    private synchronized @Nullable Summed kept(Path file, FileStamps stamps) {
        Summed last = summed.get(file);
        return last != null
                        && last.version.stamps().equals(stamps)
                        && last.version.sums() != null
                        && !last.version.sums().isOutdated()
                ? last
                : null;
    }

    private synchronized void keep(Path file, Summed sums) {
        summed.put(file, sums);
        if (summed.size() > MOST_KEPT) {
            summed.remove(summed.keySet().iterator().next());
        }
    }
}
