package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.store.Position;
import java.util.List;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Shows Ratis the position of the latest checkpoint. Ratis never touches its files. */
public final class CheckpointStorage implements StateMachineStorage {
    private @Nullable SnapshotInfo latest;

    public synchronized void saved(Position position) {
        if (latest == null || position.index() > latest.getIndex()) {
            latest = new FileListSnapshotInfo(List.of(), RaftMessages.termIndex(position));
        }
    }

    @Override
    public synchronized @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void init(RaftStorage storage) {}

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
