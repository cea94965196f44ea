package dev.tollgate.replica.store;

import dev.tollgate.ledger.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Makes a stopped replica's checkpoint wrong, with right checksums, as a bug in the ledger would. */
public final class CheckpointForgery {
    private CheckpointForgery() {}

    public static void dropLeases(DataFolder data) throws IOException {
        Checkpoint latest = new Checkpoints(data).latest();
        Snapshot right = latest.ledger();
        Checkpoint.writeLedger(
                latest.folder(),
                new Snapshot(
                        right.log(),
                        right.topology(),
                        right.queries(),
                        right.loans(),
                        right.clockMs(),
                        List.of(),
                        List.of()));
        Files.delete(latest.folder().resolve(Manifest.FILE));
        latest.manifest().next(latest.folder()).write(latest.folder());
    }
}
