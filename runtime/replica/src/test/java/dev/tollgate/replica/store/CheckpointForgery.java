package dev.tollgate.replica.store;

import dev.tollgate.ledger.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.UnaryOperator;

/** Makes a stopped replica's checkpoint wrong, with right checksums, as a bug in the ledger would. */
public final class CheckpointForgery {
    private CheckpointForgery() {}

    /** As 0.4.0 would have written it. */
    public static void dropStaleShares(DataFolder data) throws IOException {
        edit(
                data,
                ours -> new Snapshot(
                        ours.log(),
                        ours.topology(),
                        ours.queries(),
                        ours.loans(),
                        ours.clockMs(),
                        ours.leases(),
                        ours.replaced().stream()
                                .map(old -> new Snapshot.ReplacedLease(
                                        old.lease(), old.successor(), old.resumedUntilMs(), old.holderNames(), null))
                                .toList()));
    }

    public static void dropLeases(DataFolder data) throws IOException {
        edit(
                data,
                right -> new Snapshot(
                        right.log(),
                        right.topology(),
                        right.queries(),
                        right.loans(),
                        right.clockMs(),
                        List.of(),
                        List.of()));
    }

    private static void edit(DataFolder data, UnaryOperator<Snapshot> edit) throws IOException {
        Checkpoint latest = new Checkpoints(data).latest();
        Checkpoint.writeLedger(latest.folder(), edit.apply(latest.ledger()));
        Files.delete(latest.folder().resolve(Manifest.FILE));
        latest.manifest().next(latest.folder()).write(latest.folder());
    }
}
