package dev.tollgate.relay;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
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

    private static final int LARGEST_BLOCK_BYTES = 64 << 10;

    /** For a heap buffer, the JDK would keep an aligned one for the thread, and fail on it in a later read. */
    private static final ByteBuffer UNREAD = ByteBuffer.allocateDirect(2 * LARGEST_BLOCK_BYTES)
            .alignedSlice(LARGEST_BLOCK_BYTES)
            .limit(LARGEST_BLOCK_BYTES);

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
        for (int tries = 1; ; tries++) {
            FileStamps stamps = of(path);
            if (Math.abs(System.currentTimeMillis() - stamps.changed.toMillis()) <= FILE_CLOCK_TICK_MS) {
                Thread.sleep(FILE_CLOCK_TICK_MS); // Until then, another write could leave the same stamps.
            }
            awaitWrite(path, stamps.size);
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
                flush(file);
            }
            if (tries == MOST_TRIES || stamps.equals(of(path))) {
                return stamps;
            }
        }
    }

    /**
     * Linux stamps a file when a write begins. On ext4 and Btrfs an ordinary read does not wait for it to end, but a direct one
     * needs the lock that the write holds. Past the file's end, it reads nothing from the disk.
     */
    private static void awaitWrite(Path path, long size) {
        try (FileChannel file =
                FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS, ExtendedOpenOption.DIRECT)) {
            file.read(UNREAD.duplicate(), (size / LARGEST_BLOCK_BYTES + 1) * LARGEST_BLOCK_BYTES);
        } catch (IOException | UnsupportedOperationException unsupported) {
            // Such as squashfs or ramfs. Any other fault shows when the file is next opened.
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
