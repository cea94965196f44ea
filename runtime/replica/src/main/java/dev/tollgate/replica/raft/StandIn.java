package dev.tollgate.replica.raft;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.raft.recovery.CheckpointKeeper;
import dev.tollgate.replica.raft.recovery.LogService;
import dev.tollgate.replica.raft.recovery.LogService.Stretch;
import dev.tollgate.replica.raft.recovery.RestartRule;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds this voter in place of a leader, when its floor is the log of a replica that cannot be elected: one that was still
 * being added, by its own log or by this one's. No voter would otherwise stand or vote again.
 *
 * <p>It takes entries only from a log that is further than this one, which by Raft's rule for votes holds all that is
 * committed of this one. It commits none of them, and acknowledges them to nobody. An election then follows as usual.
 */
final class StandIn {
    private static final Logger LOG = LoggerFactory.getLogger(StandIn.class);
    private static final long STEP_MS = 250;
    private static final long RETRY_MS = 1000;
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long CALL_S = 20;

    /** Voters that run may elect a leader by themselves, whose first entry passes the floor. */
    private static final long LEADERLESS_MS = 3000;

    private record Source(String name, long incarnation) {}

    private final Participant participant;
    private final LocalLog log;
    private final RestartRule rule;
    private final CheckpointKeeper keeper;
    private final Function<String, ManagedChannel> dial;
    private @Nullable Source source;
    private long nextIndex;

    /** Ratis takes whoever feeds it for the leader of its term, and would turn the true one away. */
    private long spentTerm = -1;

    StandIn(Participant participant, CheckpointKeeper keeper, Function<String, ManagedChannel> dial) {
        this.participant = participant;
        this.keeper = keeper;
        this.dial = dial;
        log = participant.log;
        rule = participant.rule;
    }

    /** Returns the milliseconds until the next step. */
    long step() throws IOException {
        Source found = isStranded() ? findSource() : null;
        if (!Objects.equals(found, source)) {
            source = found;
            nextIndex = 0;
            if (found != null) {
                LOG.info("Copying the log of {}, which is the longest, and cannot be elected.", found.name);
            }
        }
        if (found == null) {
            log.saveTerm(spentTerm + 1);
            return STEP_MS;
        }
        try {
            return copySome(found);
        } catch (IOException | StatusRuntimeException | ExecutionException | TimeoutException fault) {
            LOG.warn("The log of {} cannot be copied yet: {}", found.name, fault.toString());
            nextIndex = 0;
            return RETRY_MS;
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
            return RETRY_MS;
        }
    }

    private boolean isStranded() {
        return rule.knowsFloor()
                && !rule.caughtUp()
                && !log.last().reaches(rule.floorPosition())
                && log.running()
                && !participant.isIdle()
                && !participant.roster.isSuperseded()
                && participant.contact.now().silenceMs() > LEADERLESS_MS;
    }

    /** Null if a replica at the floor can be elected. One that has found its own floor is of this cell's history. */
    private @Nullable Source findSource() {
        Members members = participant.members();
        Map<String, PeerStatus> atFloor = new TreeMap<>();
        for (String other : members.others()) {
            participant.poller.poll(other);
            PeerStatus status = participant.poller.statusSince(other, System.nanoTime() - ANSWER_NANOS);
            if (status != null && status.last().reaches(rule.floorPosition())) {
                if (status.leads() || canBeElected(other, status.details())) {
                    return null;
                }
                atFloor.put(other, status);
            }
        }
        return atFloor.entrySet().stream()
                .filter(one -> !one.getValue().isStarting()
                        && one.getValue().details().voters().contains(members.self())
                        && participant.mayCount(one.getKey()))
                .map(one -> new Source(one.getKey(), one.getValue().incarnation()))
                .findFirst()
                .orElse(null);
    }

    /** One that starts in the middle of its own addition counts itself a voter, but does not stand. */
    private boolean canBeElected(String name, PeerStatus.Details its) {
        return log.voters().contains(name)
                && its.voters().contains(name)
                && (!its.votersAreChanging() || its.readiness().mayStand());
    }

    private long copySome(Source from) throws IOException, InterruptedException, ExecutionException, TimeoutException {
        nextIndex = Math.max(
                nextIndex, Math.max(log.committedIndex(), log.checkpointed().index()) + 1);
        Stretch stretch = read(from);
        RaftGroupMemberId self = log.division().getMemberId();
        RaftGroupMemberId sender = RaftGroupMemberId.valueOf(
                Objects.requireNonNullElse(log.division().getInfo().getLeaderId(), RaftPeerId.valueOf(from.name)),
                self.getGroupId());
        CompletableFuture<AppendEntriesReplyProto> stored = log.exclusively(() -> store(stretch, sender));
        AppendEntriesReplyProto reply = stored.get(CALL_S, TimeUnit.SECONDS);
        if (stretch.previous() == null) {
            InstallSnapshotReplyProto copied = keeper.answer(
                    RaftMessages.notice(
                            sender, self.getPeerId().toString(), spentTerm, stretch.checkpoint(), stretch.voters()),
                    server());
            nextIndex = copied.getSnapshotIndex() + 1;
            return STEP_MS;
        }
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
            throw new IOException("this log answers " + reply.getResult() + " at entry " + nextIndex);
        }
        nextIndex += stretch.entries().size();
        return stretch.entries().isEmpty() ? STEP_MS : 0;
    }

    private Stretch read(Source from) {
        ManagedChannel channel = dial.apply(from.name);
        try {
            return ClientCalls.blockingUnaryCall(
                    channel,
                    LogService.READ,
                    CallOptions.DEFAULT.withDeadlineAfter(CALL_S, TimeUnit.SECONDS),
                    new Stretch.Request(from.incarnation, nextIndex));
        } finally {
            channel.shutdownNow();
        }
    }

    /** Under the log's lock, so that no leader's entry comes between the check and the append. */
    private CompletableFuture<AppendEntriesReplyProto> store(Stretch stretch, RaftGroupMemberId sender)
            throws IOException {
        if (!isStranded() || !stretch.last().reaches(rule.floorPosition())) {
            throw new IOException("one of the two logs has changed");
        }
        List<LogEntryProto> entries = new ArrayList<>();
        for (byte[] entry : stretch.entries()) {
            entries.add(LogEntryProto.parseFrom(entry));
        }
        spentTerm = Math.max(log.term(), stretch.last().term());
        return participant.gate.append(
                RaftMessages.append(
                        sender,
                        participant.members().self(),
                        spentTerm,
                        Objects.requireNonNullElse(stretch.previous(), Position.NONE),
                        entries),
                server());
    }

    private RaftServer server() {
        return log.division().getRaftServer();
    }
}
