package dev.tollgate.replica.raft;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.replica.raft.health.Fitness;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.peers.Vitals;
import dev.tollgate.replica.store.Lineup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** What a leader knows of its cell's replicas. It may be seconds old, so no promise rests on it. */
final class ReplicaStates {
    private static final long SILENT_MS = 2500;

    /** More log entries than a sound follower lags by at full load. */
    private static final long BEHIND_ENTRIES = 5000;

    private ReplicaStates() {}

    /** Empty at a follower. */
    static List<ReplicaView> of(Participant participant) {
        RaftServer.Division division = participant.log.division();
        if (!division.getInfo().isLeader()) {
            return List.of();
        }
        Members members = participant.members();
        List<String> voters = participant.log.voters();
        Map<String, ReplicaView.State> states = ofThoseFed(division);
        boolean swaps = members.hasStandbys() && members.all().containsAll(voters);
        List<ReplicaView> views = new ArrayList<>();
        for (String name : swaps ? members.all() : states.keySet()) {
            Fitness fitness = participant.fitness;
            List<String> ailments = new ArrayList<>(
                    name.equals(members.self())
                            ? fitness.vitals().ailments()
                            : fitness.vitalsOf(name).map(Vitals::ailments).orElse(List.of()));
            if (swaps && !voters.contains(name)) {
                views.add(ofNonVoter(name, participant.poller.latest(name), states.containsKey(name), ailments));
                continue;
            }
            ReplicaView.State state = states.getOrDefault(name, ReplicaView.State.SILENT);
            if (swaps && state == ReplicaView.State.SILENT && !participant.swaps.canReplace(members, voters, name)) {
                ailments.add(ReplicaView.NO_STANDBY);
            }
            if (swaps && members.spread().isCrowded(name, voters)) {
                ailments.add(ReplicaView.CROWDED);
            }
            views.add(new ReplicaView(name, state, ailments, false));
        }
        return views;
    }

    private static ReplicaView ofNonVoter(
            String name, StatusPoller.@Nullable Poll poll, boolean fed, List<String> ailments) {
        PeerStatus status = poll == null ? null : poll.status();
        if (status == null) {
            return new ReplicaView(name, ReplicaView.State.SILENT, List.of(), true);
        }
        Lineup lineup = status.lineup();
        if (fed || lineup == null || status.isStarting()) {
            return new ReplicaView(name, ReplicaView.State.BEHIND, ailments, true);
        }
        return new ReplicaView(
                name, ReplicaView.State.UP, status.neverVoted() ? ailments : List.of(ReplicaView.REPLACED), true);
    }

    /** The leader and its followers, by name. */
    private static Map<String, ReplicaView.State> ofThoseFed(RaftServer.Division division) {
        Map<String, Long> commits = new HashMap<>();
        division.getCommitInfos()
                .forEach(info -> commits.put(info.getServer().getId().toStringUtf8(), info.getCommitIndex()));
        long committed = division.getRaftLog().getLastCommittedIndex();
        Map<String, ReplicaView.State> states =
                new TreeMap<>(Map.of(division.getId().toString(), ReplicaView.State.UP));
        for (ServerRpcProto follower :
                division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
            String name = follower.getId().getId().toStringUtf8();
            boolean behind = commits.getOrDefault(name, committed) < committed - BEHIND_ENTRIES;
            states.put(
                    name,
                    follower.getLastRpcElapsedTimeMs() >= SILENT_MS
                            ? ReplicaView.State.SILENT
                            : behind ? ReplicaView.State.BEHIND : ReplicaView.State.UP);
        }
        return states;
    }
}
