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
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.Map;
import java.util.Set;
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

    /** Linux's own, where its kernel refuses an attribute without a name. FUSE or Ceph would ask a server. */
    private static final Set<String> LOCAL =
            Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "overlay", "tmpfs", "ramfs");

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

    /** Its type, such as ext4. */
    static String fileSystemOf(Path file) {
        try {
            return Files.getFileStore(file).type();
        } catch (IOException unlisted) {
            return "unknown"; // The table of mounts lacks a chroot's own.
        }
    }

    /** Stamps that any later write will change. Those of a file that keeps changing are already out of date, so its read breaks. */
    static FileStamps settled(Path path, String fileSystem) throws IOException, InterruptedException {
        for (int tries = 1; ; tries++) {
            FileStamps stamps = of(path);
            if (Math.abs(System.currentTimeMillis() - stamps.changed.toMillis()) <= FILE_CLOCK_TICK_MS) {
                Thread.sleep(FILE_CLOCK_TICK_MS); // Until then, another write could leave the same stamps.
            }
            if (LOCAL.contains(fileSystem)) {
                awaitAnyWrite(path);
            }
            awaitBufferedWrite(path, stamps.size);
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
                flush(file);
            }
            if (tries == MOST_TRIES || stamps.equals(of(path))) {
                return stamps;
            }
        }
    }

    /**
     * Linux stamps a file when a write begins, and every write holds the file's lock, though a direct one shares it with
     * readers. To remove an attribute, Linux takes that lock alone before it looks at the caller's rights or at the name. No
     * attribute has an empty name, so this always fails, and changes nothing. A read-only mount refuses it without waiting.
     */
    private static void awaitAnyWrite(Path path) {
        try {
            Files.getFileAttributeView(path, UserDefinedFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                    .delete("");
        } catch (IOException expected) {
            // Any other fault shows when the file is next opened.
        }
    }

    /**
     * It works on a read-only mount too. On ext4 and Btrfs an ordinary read does not wait for a write, but a direct one needs
     * the lock that a buffered write holds. Past the file's end, it reads nothing from the disk.
     */
    private static void awaitBufferedWrite(Path path, long size) {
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
