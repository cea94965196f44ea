package dev.tollgate.objects;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Lets one writer at a time compare and replace an object in a folder. A paused process keeps its locks, so each key has
 * a byte of its own in the lock file, and nobody waits for it longer than the store's timeout.
 */
final class KeyLocks {
    static final String FILE = "key-locks";
    private static final long TRY_EVERY_MS = 10;

    /** A file lock keeps out only other processes, and closing any channel of the file drops it. */
    private static final Object IN_THIS_PROCESS = new Object();

    private KeyLocks() {}

    static <T> T holding(Path folder, String key, Duration timeout, FolderStore.Action<T> action) throws IOException {
        long untilNanos = System.nanoTime() + timeout.toNanos();
        do {
            synchronized (IN_THIS_PROCESS) {
                try (FileChannel locks = FileChannel.open(folder.resolve(FILE), CREATE, WRITE)) {
                    if (locks.tryLock(byteOf(key), 1, false) != null) {
                        return action.run();
                    }
                }
            }
            try {
                Thread.sleep(TRY_EVERY_MS);
            } catch (InterruptedException stop) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        } while (System.nanoTime() - untilNanos < 0);
        throw new IOException("another process is replacing it, and may be paused");
    }

    static long byteOf(String key) {
        return key.hashCode() & Integer.MAX_VALUE;
    }
}
