package dev.tollgate.replica.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;

/** Tells a waiting replica to go on with whichever others it can reach, though acknowledged records may be lost. */
public final class OperatorOverride {
    private OperatorOverride() {}

    /** Returns once the replica has obeyed. The order counts only while this call holds its lock. */
    public static void order(DataFolder data, Duration patience) throws IOException, InterruptedException {
        Path order = data.overrideFile();
        Path draft = order.resolveSibling(order.getFileName() + ".draft");
        boolean unheard;
        try (FileChannel channel = FileChannel.open(draft, CREATE, WRITE, LinkOption.NOFOLLOW_LINKS);
                FileLock held = channel.lock()) {
            // Root may give the order, with any umask. The folder keeps others out.
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
            Files.move(draft, order, StandardCopyOption.ATOMIC_MOVE);
            Folders.awaitDeletion(order, patience);
        } finally {
            unheard = Files.deleteIfExists(order);
        }
        if (unheard) {
            throw new IOException("No replica in " + data.root()
                    + " is waiting: it is not running, or it has caught up. Nothing was changed.");
        }
    }

    /** Whether there is an order, which is then used up. One whose command was interrupted or killed is no order. */
    public static boolean take(DataFolder data) throws IOException {
        try {
            boolean awaited = Folders.isLocked(data.overrideFile());
            return Files.deleteIfExists(data.overrideFile()) && awaited;
        } catch (NoSuchFileException none) {
            return false;
        }
    }
}
