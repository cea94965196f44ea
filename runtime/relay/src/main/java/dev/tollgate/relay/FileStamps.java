package dev.tollgate.relay;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a file system says of a file's state. A store through a memory mapping changes none of it while the page is dirty.
 * So the file is flushed first: Linux then protects its pages and stamps the next store, and other systems stamp the flush.
 *
 * @param changed unlike {@code modified}, it cannot be set back
 */
record FileStamps(
        long size,
        FileTime modified,
        FileTime changed,
        @Nullable Object identity) {
    /** Linux stamps files by a clock that may move only this often. */
    private static final long FILE_CLOCK_TICK_MS = 10;

    private static final int MOST_TRIES = 3;

    static FileStamps of(Path file) throws IOException {
        Map<String, Object> about = Files.readAttributes(file, "unix:size,lastModifiedTime,ctime,fileKey");
        return new FileStamps(
                (Long) about.getOrDefault("size", 0L),
                (FileTime) about.getOrDefault("lastModifiedTime", FileTime.fromMillis(0)),
                (FileTime) about.getOrDefault("ctime", FileTime.fromMillis(0)),
                about.get("fileKey"));
    }

    /** Stamps that any later write will change. Those of a file that keeps changing are already out of date, so its read breaks. */
    static FileStamps settled(Path path) throws IOException, InterruptedException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
            for (int tries = 1; ; tries++) {
                FileStamps stamps = of(path);
                if (Math.abs(System.currentTimeMillis() - stamps.changed.toMillis()) <= FILE_CLOCK_TICK_MS) {
                    Thread.sleep(FILE_CLOCK_TICK_MS); // Until then, another write could leave the same stamps.
                }
                flush(file);
                if (tries == MOST_TRIES || stamps.equals(of(path))) {
                    return stamps;
                }
            }
        }
    }

    static void flush(FileChannel file) {
        try {
            file.force(false);
        } catch (IOException unsupported) {
            // A file system that is only ever read, such as squashfs, refuses.
        }
    }
}
