package dev.tollgate.replica.store;

import java.io.File;
import java.io.IOException;
import java.util.List;

/** Ratis syncs its files but never their folder, so a power loss could take a new segment or term away whole. */
public final class LogFolderSync {
    private static final long NEVER = -1;

    private final DataFolder data;
    private final File folder;
    private List<String> syncedNames = List.of();
    private long syncedTerm = NEVER;

    public LogFolderSync(DataFolder data) {
        this.data = data;
        folder = data.log().toFile();
    }

    /** Call it before each sync of the log. A new term replaces a file under the same name. */
    public void syncIfChanged(long term) throws IOException {
        String[] listed = folder.list();
        if (listed == null) {
            throw new IOException("cannot list " + folder);
        }
        List<String> names = List.of(listed);
        if (term != syncedTerm || !names.equals(syncedNames)) {
            // The folders above it change only before the log is opened.
            if (syncedTerm == NEVER) {
                data.syncLogFolder();
            } else {
                Folders.sync(data.log());
            }
            syncedNames = names;
            syncedTerm = term;
        }
    }
}
