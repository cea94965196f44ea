package dev.tollgate.relay;

import dev.tollgate.relay.hop.ReadRefusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a file system or an object store says of a file's state.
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

    /**
     * For a file that is never changed in place, whose change time moves only with its mode, owner or links. Leaving that time out
     * would not do: a new file can get a deleted one's inode, size and {@code modified}. So the birth time stands in, if it is known.
     */
    FileStamps byBirthOf(Path file) throws IOException {
        FileTime born = Births.of(file);
        return born == null ? this : new FileStamps(size, modified, born, identity);
    }

    /** The stamps of a whole version: every earlier write has ended, and any later one will change them. */
    static FileStamps settled(Path file) throws IOException, InterruptedException {
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            FileStamps stamps = of(file);
            stamps.awaitNextTick();
            if (!Writers.have(file) && stamps.equals(of(file))) {
                return stamps;
            }
        }
        throw new ReadRefusal(503, "The file is open for writing. Try again once its writer has closed it.");
    }

    /** Until then, another write could leave the same stamps. An ext4 with small inodes keeps only whole seconds. */
    private void awaitNextTick() throws InterruptedException {
        long tickMs = FILE_CLOCK_TICK_MS + (changed.to(TimeUnit.NANOSECONDS) % 1_000_000_000 == 0 ? 1000 : 0);
        if (Math.abs(System.currentTimeMillis() - changed.toMillis()) <= tickMs) {
            Thread.sleep(tickMs);
        }
    }
}
