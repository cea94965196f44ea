package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.raft.ratis.RatisPrivates;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;

/**
 * Has Ratis count a follower's acknowledgement. Ratis wakes a thread for each, even for an entry that is committed already. This
 * runs the same count, under the same lock, on the thread that has read the acknowledgement.
 */
final class Committer {
    private final RaftServer.Division server;
    private final LeaderState state;
    private final Supplier<Object> isRunning;
    private final Supplier<Object> updateCommit;
    private final Supplier<Object> isHandingOver;

    Committer(RaftServer.Division server, LeaderState state) {
        this.server = server;
        this.state = state;
        isRunning = RatisPrivates.method(state, "isRunning");
        updateCommit = RatisPrivates.method(state, "updateCommit");
        isHandingOver = RatisPrivates.method(RatisPrivates.read(server, "transferLeadership"), "isSteppingDown");
    }

    /** Call it once the follower's match index has risen, with no lock held. */
    void acknowledged(FollowerInfo follower) {
        if (state.isFollowerBootstrapping(follower) || (Boolean) isHandingOver.get() || !commitHere(follower)) {
            state.onFollowerSuccessAppendEntries(follower);
        }
    }

    /** False while the voters change, since committing that change may sleep, or stop appenders. */
    private boolean commitHere(FollowerInfo follower) {
        if (follower.getMatchIndex() <= server.getRaftLog().getLastCommittedIndex()) {
            return votersAreSettled();
        }
        synchronized (server) {
            boolean usual = (Boolean) isRunning.get() && votersAreSettled();
            if (usual) {
                Object unused = updateCommit.get();
            }
            return usual;
        }
    }

    private boolean votersAreSettled() {
        RaftConfiguration voters = server.getRaftConf();
        return voters.getLogEntryIndex() <= server.getRaftLog().getLastCommittedIndex();
    }
}
