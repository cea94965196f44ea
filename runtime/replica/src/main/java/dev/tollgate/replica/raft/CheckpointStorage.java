package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Shows Ratis the latest checkpoint as its snapshot. */
final class CheckpointStorage implements StateMachineStorage {
    private final DataFolder data;
    private final Checkpoints checkpoints;
    private @Nullable SnapshotInfo latest;
    private boolean replacing;

    CheckpointStorage(DataFolder data, Checkpoints checkpoints) {
        this.data = data;
        this.checkpoints = checkpoints;
    }

    synchronized void offer(Checkpoint checkpoint) {
        if (latest == null || checkpoint.position().index() > latest.getIndex()) {
            List<FileInfo> files = checkpoint.files().stream()
                    .map(file -> new FileInfo(file, null))
                    .toList();
            latest = new FileListSnapshotInfo(files, Votes.termIndex(checkpoint.position()));
        }
    }

    /** Ratis drops its log before it has the new checkpoint loaded. Votes cast meanwhile must not see the old one. */
    synchronized void setReplacing(boolean now) {
        replacing = now;
    }

    @Override
    public synchronized @Nullable SnapshotInfo getLatestSnapshot() {
        if (replacing) {
            try {
                Optional.ofNullable(checkpoints.latest()).ifPresent(this::offer);
            } catch (NoSuchFileException stillMoving) {
                // Ratis keeps its log until the move is over.
                return latest;
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
        return latest;
    }

    @Override
    public File getTmpDir() {
        return data.incoming().toFile();
    }

    @Override
    public void init(RaftStorage storage) {}

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
