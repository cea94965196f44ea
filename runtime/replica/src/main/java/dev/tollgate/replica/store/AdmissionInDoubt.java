package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a replica stopped that would otherwise go on without an admission that 0.4.0 may have acknowledged. */
public final class AdmissionInDoubt {
    private static final String MARK = "admission-in-doubt";
    private static final String ACCEPTED = "admission-given-up";

    private AdmissionInDoubt() {}

    /** Returns only if the operator has accepted such a loss. */
    public static void stopFor(String id, DataFolder data) throws IOException {
        if (!Files.exists(data.root().resolve(ACCEPTED))) {
            Folders.replace(data.root().resolve(MARK), draft -> Files.writeString(draft, id));
            requireNone(data);
        }
    }

    public static void requireNone(DataFolder data) throws IOException {
        Path mark = data.root().resolve(MARK);
        if (Files.exists(mark)) {
            throw new IOException("The log admits '" + Files.readString(mark)
                    + "', which this replica's ledger cannot take: a checkpoint of 0.4.0 does not say which leases"
                    + " ended when a loan lapsed. Do not restart the cell's other replicas. If they still answer, empty"
                    + " this folder as for a lost replica. To go on without such admissions"
                    + " instead, rename " + mark + " to " + ACCEPTED + ". See docs/upgrades.md.");
        }
    }
}
