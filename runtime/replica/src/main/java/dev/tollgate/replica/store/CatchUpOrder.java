package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Lets another process wait until a running replica holds all that its cell has acknowledged. The folder cannot show that:
 * it stays sealed while its replica is cut off, or is behind after a restart. An order is a file, which the replica deletes.
 */
public final class CatchUpOrder {
    private CatchUpOrder() {}

    public static void give(DataFolder data, Duration patience) throws IOException, InterruptedException {
        if (!Files.isDirectory(data.catchUpOrders())) {
            throw new IOException(
                    "The replica in " + data.root()
                            + " runs an earlier release, which cannot say whether it has caught up."
                            + " Nothing was saved. Back up an upgraded replica, stop this one first, or use that release's own command.");
        }
        Path order = Files.createTempFile(data.catchUpOrders(), "", "");
        Folders.awaitDeletion(order, patience);
        if (Files.deleteIfExists(order)) {
            throw new IOException(
                    "The replica in " + data.root() + " has not caught up with its cell, or cannot reach most"
                            + " of it, so a backup could lack decisions. Nothing was saved. Back up a replica that is ready."
                            + " To save this one as it is, stop it first.");
        }
    }

    public static List<Path> pending(DataFolder data) throws IOException {
        return Folders.list(data.catchUpOrders());
    }
}
