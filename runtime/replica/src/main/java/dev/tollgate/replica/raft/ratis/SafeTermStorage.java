package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.store.TermFile;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Has Ratis save its term and vote through {@link TermFile}. Its own writer renames the draft over the good file even if
 * the write has failed, as on a full disk, and Ratis then runs on in a term that it has not stored.
 */
public final class SafeTermStorage implements RaftStorage, RaftStorageMetadataFile {
    private final RaftStorage storage;
    private final TermFile file;
    private final Consumer<IOException> onFault;
    private RaftStorageMetadata saved;

    private SafeTermStorage(RaftStorage storage, TermFile file, Consumer<IOException> onFault) throws IOException {
        this.storage = storage;
        this.file = file;
        this.onFault = onFault;
        saved = storage.getMetadataFile().getMetadata();
    }

    /** Call it once Ratis has started, and before the restart rule lets it change its term. */
    public static void install(RaftServer.Division division, TermFile file, Consumer<IOException> onFault)
            throws IOException {
        RaftLog log = division.getRaftLog();
        try {
            Field storage = log.getClass().getDeclaredField("storage");
            storage.setAccessible(true);
            storage.set(log, new SafeTermStorage(division.getRaftStorage(), file, onFault));
        } catch (ReflectiveOperationException changed) {
            throw new LinkageError("Ratis has changed. See docs/ratis.md.", changed);
        }
    }

    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        if (next.equals(saved)) {
            return;
        }
        try {
            file.write(next.getTerm(), next.getVotedFor().toString());
            saved = next;
        } catch (IOException fault) {
            onFault.accept(fault);
            throw fault;
        }
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() {
        return saved;
    }

    @Override
    public RaftStorageMetadataFile getMetadataFile() {
        return this;
    }

    @Override
    public void initialize() throws IOException {
        storage.initialize();
    }

    @Override
    public RaftStorageDirectory getStorageDir() {
        return storage.getStorageDir();
    }

    @Override
    public CorruptionPolicy getLogCorruptionPolicy() {
        return storage.getLogCorruptionPolicy();
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
