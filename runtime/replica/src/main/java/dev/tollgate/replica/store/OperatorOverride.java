package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Tells a waiting replica to go on with whichever others it can reach, though acknowledged records may be lost. */
public final class OperatorOverride {
    private OperatorOverride() {}

    /** Returns once the replica has obeyed. The order never outlives this call. */
    public static void order(DataFolder data, Duration patience) throws IOException, InterruptedException {
        Path order = Files.write(data.overrideFile(), new byte[0]);
        long start = System.nanoTime();
        boolean unheard;
        try {
            while (Files.exists(order) && System.nanoTime() - start < patience.toNanos()) {
                Thread.sleep(50);
            }
        } finally {
            unheard = Files.deleteIfExists(order);
        }
        if (unheard) {
            throw new IOException("No replica in " + data.root()
                    + " is waiting: it is not running, or it has caught up. Nothing was changed.");
        }
    }
}
