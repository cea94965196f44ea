package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Ratis syncs its files but never their folder, so a power loss could take a new segment or term away whole. */
public final class LogFolderSync {
    private final DataFolder data;
    private List<String> syncedNames = List.of();
    private long syncedTerm = -1;

    public LogFolderSync(DataFolder data) {
        this.data = data;
    }

    /** Call it before each sync of the log. A new term replaces a file under the same name. */
    public void syncIfChanged(long term) throws IOException {
        String[] listed = data.log().toFile().list();
        if (listed == null) {
            throw new IOException("cannot list " + data.log());
        }
        List<String> names = List.of(listed);
        if (term != syncedTerm || !names.equals(syncedNames)) {
            for (Path folder = data.log();
                    folder != null && folder.startsWith(data.root());
                    folder = folder.getParent()) {
                Folders.sync(folder);
            }
            syncedNames = names;
            syncedTerm = term;
        }
    }
}
