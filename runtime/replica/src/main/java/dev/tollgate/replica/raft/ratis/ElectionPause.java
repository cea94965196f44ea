package dev.tollgate.replica.raft.ratis;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftGroupMemberId;

/**
 * Ratis shuts down a replica whose election timer fires while its log does not make it a voter. So the thread that changes
 * the voters pauses elections itself: any other could be held up by the disk for longer than the timer takes.
 */
public final class ElectionPause {
    private final LocalLog log;
    private boolean paused;

    ElectionPause(LocalLog log) {
        this.log = log;
    }

    public void beginUnlessAmong(List<String> voters) throws IOException {
        if (!voters.contains(log.division().getId().toString())) {
            set(true);
        }
    }

    /**
     * Returns whether it ended a pause. An install ends the feeding before it changes the voters, so a pause lasts through
     * it, and these are read in that order.
     */
    public synchronized boolean review(String self, boolean beingFed) throws IOException {
        boolean before = paused;
        set(beingFed || (paused && !log.isSteady()) || !log.voters().contains(self));
        return before && !paused;
    }

    private synchronized void set(boolean pause) throws IOException {
        if (pause != paused && log.running()) {
            RaftGroupMemberId self = log.division().getMemberId();
            LeaderElectionManagementRequest request = pause
                    ? LeaderElectionManagementRequest.newPause(
                            ClientId.randomId(), self.getPeerId(), self.getGroupId(), 0)
                    : LeaderElectionManagementRequest.newResume(
                            ClientId.randomId(), self.getPeerId(), self.getGroupId(), 0);
            log.division().getRaftServer().leaderElectionManagement(request);
            paused = pause;
        }
    }
}
