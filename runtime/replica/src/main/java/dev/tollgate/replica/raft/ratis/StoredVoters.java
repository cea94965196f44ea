package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.jspecify.annotations.Nullable;

/**
 * Gives Ratis the voters of a checkpoint. Its own file of voters is written after the checkpoint, with no sync of the
 * folder and with errors ignored, so it may be older or newer than the state beside it.
 */
public final class StoredVoters {
    private static final String RATIS_FILE = "raft-meta.conf";

    private StoredVoters() {}

    /** Call it before Ratis starts, which reads that file and then the log. */
    public static void restore(DataFolder data, @Nullable Checkpoint latest) throws IOException {
        Path file = data.log().resolve(RATIS_FILE);
        Voters voters = latest == null ? null : latest.voters();
        if (latest == null) {
            // The log is whole, and its first entry names the voters.
            Files.deleteIfExists(file);
        } else if (voters != null) {
            Folders.replace(file, draft -> Files.write(draft, entry(voters).toByteArray()));
        }
    }

    public static Voters of(long index, RaftConfigurationProto entry) {
        return new Voters(index, names(entry.getPeersList()), names(entry.getOldPeersList()));
    }

    public static LogEntryProto entry(Voters voters) {
        return LogEntryProto.newBuilder()
                .setIndex(voters.index())
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(peers(voters.current()))
                        .addAllOldPeers(peers(voters.previous())))
                .build();
    }

    private static List<String> names(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).sorted().toList();
    }

    private static List<RaftPeerProto> peers(List<String> names) {
        return names.stream().map(name -> Members.peer(name).getRaftPeerProto()).toList();
    }
}
