package dev.tollgate.replica.store;

import dev.tollgate.transport.Monotonic;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ratis syncs its files but never their folder, so a power loss could take a new segment or term away whole. */
public final class LogFolderSync {
    private static final long NEVER = -1;

    /** No entry rests on the other changes, such as a purge. A listing before every sync would delay every commit. */
    private static final long LISTING_MS = 1000;

    private final DataFolder data;
    private final File folder;
    private List<String> syncedNames = List.of();
    private long syncedTerm = NEVER;
    private @Nullable Object listedForSegment;
    private long listedAtMs;

    public LogFolderSync(DataFolder data) {
        this.data = data;
        folder = data.log().toFile();
    }

    /**
     * Call it before each sync of the log. A new term replaces a file under the same name.
     *
     * @param openSegment differs from the last call's if a segment has been opened since
     */
    public void syncIfChanged(long term, Object openSegment) throws IOException {
        long nowMs = Monotonic.millis();
        boolean sameFiles = term == syncedTerm && openSegment.equals(listedForSegment);
        if (sameFiles && nowMs - listedAtMs < LISTING_MS) {
            return;
        }
        String[] listed = folder.list();
        if (listed == null) {
            throw new IOException("cannot list " + folder);
        }
        List<String> names = List.of(listed);
        if (!sameFiles || !names.equals(syncedNames)) {
            // The folders above it change only before the log is opened.
            if (syncedTerm == NEVER) {
                data.syncLogFolder();
            } else {
                Folders.sync(data.log());
            }
            syncedNames = names;
            syncedTerm = term;
        }
        listedForSegment = openSegment;
        listedAtMs = nowMs;
    }
}
