package dev.tollgate.replica.raft;

import dev.tollgate.model.CapacityView.ReplicaView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.server.RaftServer;

/** What a leader knows of its cell's replicas. It is for operators, and no decision rests on it. */
final class ReplicaStates {
    private static final long SILENT_MS = 2500;

    /** More log entries than a sound follower lags by at full load. */
    private static final long BEHIND_ENTRIES = 5000;

    private ReplicaStates() {}

    /** Empty at a follower. */
    static List<ReplicaView> of(RaftServer.Division division) {
        if (!division.getInfo().isLeader()) {
            return List.of();
        }
        Map<String, Long> commits = new HashMap<>();
        division.getCommitInfos()
                .forEach(info -> commits.put(info.getServer().getId().toStringUtf8(), info.getCommitIndex()));
        long committed = division.getRaftLog().getLastCommittedIndex();
        List<ReplicaView> states = new ArrayList<>();
        states.add(new ReplicaView(division.getId().toString(), ReplicaView.State.UP));
        for (ServerRpcProto follower :
                division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
            String name = follower.getId().getId().toStringUtf8();
            boolean behind = commits.getOrDefault(name, committed) < committed - BEHIND_ENTRIES;
            states.add(new ReplicaView(
                    name,
                    follower.getLastRpcElapsedTimeMs() >= SILENT_MS
                            ? ReplicaView.State.SILENT
                            : behind ? ReplicaView.State.BEHIND : ReplicaView.State.UP));
        }
        states.sort(Comparator.comparing(ReplicaView::name));
        return states;
    }
}
