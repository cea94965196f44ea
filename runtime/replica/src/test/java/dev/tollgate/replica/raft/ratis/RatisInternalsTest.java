package dev.tollgate.replica.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.replica.raft.membership.Growth;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.Roster;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Starts.Start;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What Ratis does without promising to, and this package leans on. docs/ratis.md has the whole list. Here a bare server
 * "a" has two peers that never answer.
 */
@Timeout(60)
class RatisInternalsTest {
    private static final RaftGroupId GROUP = RaftGroupId.randomId();
    private static final RaftGroupMemberId B = RaftGroupMemberId.valueOf(RaftPeerId.valueOf("b"), GROUP);

    @TempDir
    Path folder;

    private RaftServer server;
    private LocalLog log;
    private final Map<Long, Long> appliedTerms = new ConcurrentHashMap<>();

    @AfterEach
    void stop() throws IOException {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void aVoteRequestSavesItsTermThoughItIsRefused() throws IOException {
        start(TimeDuration.ONE_DAY);
        follow(1, "a", "b", "c");
        log.saveTerm(7);
        server.close();

        start(TimeDuration.ONE_DAY);
        assertThat(log.term()).isEqualTo(7);
    }

    @Test
    void aFollowerTakesAnOrderToStandOnlyIfItsLogEndsInThePresentTerm() throws IOException {
        start(TimeDuration.ONE_DAY);
        follow(1, "a", "b", "c");
        log.saveTerm(2);
        assertThat(log.canStandNow()).isFalse();
        log.standNow();
        assertThat(log.term()).isEqualTo(2);

        follow(2, "a", "b", "c");
        assertThat(log.canStandNow()).isTrue();
        log.standNow();
        assertThat(log.term()).isEqualTo(3);
    }

    /** A new leader replaces the last entry, and at once sends a heartbeat that commits its own. */
    @Test
    void aHeartbeatNeverCommitsAnEntryThatIsAboutToBeReplaced() throws Exception {
        start(TimeDuration.ONE_DAY);
        for (long term = 2; term <= 400; term += 2) {
            Position agreed = log.last();
            follow(term - 1, "a", "b", "c");
            AppendEntriesRequestProto replacing = firstEntry(term, agreed, "a", "b", "c");
            long index = agreed.index() + 1;
            AppendEntriesRequestProto heartbeat = replacing.toBuilder()
                    .clearEntries()
                    .setPreviousLog(
                            RaftMessages.termIndex(new Position(term, index)).toProto())
                    .setLeaderCommit(index)
                    .build();

            CompletableFuture.allOf(server.appendEntriesAsync(replacing), server.appendEntriesAsync(heartbeat))
                    .join();
            server.appendEntries(heartbeat);

            await(() -> appliedTerms.containsKey(index));
            assertThat(appliedTerms.get(index)).isEqualTo(term);
        }
    }

    @Test
    void aGrantedPreVoteCountsAsASignOfTheLeader() throws Exception {
        start(TimeDuration.ONE_DAY);
        follow(1, "a", "b", "c");
        await(() -> silenceMs() > 3000);

        server.requestVote(vote(1).toBuilder().setPreVote(true).build());

        assertThat(silenceMs()).isLessThan(3000);
    }

    @Test
    void aReplicaThatIsNoVoterShutsDownWhenItsTimerFires() throws Exception {
        start(TimeDuration.ONE_SECOND);
        follow(1, "b", "c", "d");

        await(() -> !log.division().getInfo().isAlive());
    }

    @Test
    void butNotWhileItsElectionsArePaused() throws Exception {
        start(TimeDuration.ONE_SECOND);
        follow(1, "b", "c", "d");
        new Growth(log, null).guardNonVoter(alone(), false);

        await(() -> log.division().getInfo().isCandidate());
        Thread.sleep(500);
        follow(2, "a", "b", "c", "d");
        assertThat(log.division().getInfo().isFollower()).isTrue();
    }

    @Test
    void oneWhoseTimerFiredDuringThePauseIsAFollowerAfterIt() throws Exception {
        start(TimeDuration.ONE_SECOND);
        Growth growth = new Growth(log, null);
        Members members = alone();
        growth.guardNonVoter(members, true);
        follow(1, "a", "b", "c");
        await(() -> log.division().getInfo().isCandidate());

        growth.guardNonVoter(members, false);

        assertThat(log.division().getInfo().isFollower()).isTrue();
    }

    private static Members alone() {
        return new Members("a", Map.of(), List.of("a"), Map.of(), Set.of(), Duration.ZERO);
    }

    @Test
    void aCandidateCountsAVoteThatNamesNoLogButNotOneFromAnEmptyLog() throws Exception {
        Method counts = Class.forName("org.apache.ratis.server.impl.LeaderElection")
                .getDeclaredMethod("nonEmptyLog", RequestVoteReplyProto.class);
        counts.setAccessible(true);
        start(TimeDuration.ONE_DAY);
        RequestVoteReplyProto reply = server.requestVote(vote(1));

        assertThat(counts.invoke(null, reply)).isEqualTo(false);
        assertThat(counts.invoke(null, reply.toBuilder().clearLastEntry().build()))
                .isEqualTo(true);
    }

    /** Release 0.1 sent what Ratis alone sends. */
    @Test
    void aProcessThatDoesNotNameItselfIsRefused() throws IOException {
        start(TimeDuration.ONE_DAY);

        assertThatThrownBy(() -> RaftMessages.sender(vote(1).getServerRequest()))
                .hasMessageContaining("runs the first release");
        assertThatThrownBy(() -> RaftMessages.status(server.requestVote(vote(1))))
                .hasMessageContaining("runs the first release");
    }

    @Test
    void anAddedFieldCrossesTheWireAndRatisPassesOverIt() throws IOException {
        start(TimeDuration.ONE_DAY);
        RequestVoteRequestProto plain = vote(1);
        Roster.Claim claim = new Roster.Claim(new Start(7, 42), false);
        RequestVoteRequestProto signed = RequestVoteRequestProto.parseFrom(plain.toBuilder()
                .setServerRequest(RaftMessages.signed(plain.getServerRequest(), claim))
                .build()
                .toByteArray());

        assertThat(RaftMessages.sender(signed.getServerRequest())).isEqualTo(claim);
        assertThat(server.requestVote(signed).getServerReply().getSuccess()).isTrue();
    }

    @Test
    void theVotersInANoticeAreTakenEvenFromADeposedLeaderAndForgottenAtAnEarlierEntry() throws IOException {
        start(TimeDuration.ONE_DAY);
        follow(2, "a", "b", "c");
        server.installSnapshot(InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(vote(1).getServerRequest())
                .setLeaderTerm(1)
                .setNotification(InstallSnapshotRequestProto.NotificationProto.getDefaultInstance())
                .setLastRaftConfigurationLogEntryProto(
                        StoredVoters.entry(new Voters(9, List.of("a", "b", "c", "d", "e"), List.of())))
                .build());
        assertThat(log.voters()).hasSize(5);

        server.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(vote(2).getServerRequest())
                .setLeaderTerm(2)
                .setLeaderCommit(-1)
                .setPreviousLog(RaftMessages.termIndex(log.last()).toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(2)
                        .setIndex(1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance()))
                .build());
        assertThat(log.voters()).hasSize(3);
    }

    private void start(TimeDuration timeout) throws IOException {
        ExitUtils.disableSystemExit();
        DataFolder data = new DataFolder(folder, new Identity(Identity.FORMAT, "cluster", "eu"));
        RaftProperties properties =
                RatisSettings.of(data, "127.0.0.1:0", new RaftTuning(1 << 20, 1, Duration.ZERO, 1 << 20));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, timeout);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, timeout.multiply(2));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, timeout.multiply(2));
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf("a"))
                .setGroup(RaftGroup.valueOf(GROUP, List.of(peer("a"), peer("b"), peer("c"))))
                .setStateMachine(new BaseStateMachine() {
                    @Override
                    public void notifyTermIndexUpdated(long term, long index) {
                        appliedTerms.put(index, term);
                    }
                })
                .setProperties(properties)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        server.start();
        log = new LocalLog(index -> {});
        log.attach(server.getDivision(GROUP));
    }

    /** Takes a new leader's first entry from "b". */
    private void follow(long term, String... voters) throws IOException {
        server.appendEntries(firstEntry(term, log.last(), voters));
    }

    private AppendEntriesRequestProto firstEntry(long term, Position last, String... voters) {
        RaftConfigurationProto.Builder conf = RaftConfigurationProto.newBuilder();
        List.of(voters).forEach(name -> conf.addPeers(peer(name).getRaftPeerProto()));
        AppendEntriesRequestProto.Builder append = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(vote(term).getServerRequest())
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(last.index() + 1)
                        .setConfigurationEntry(conf));
        if (!last.equals(Position.NONE)) {
            append.setPreviousLog(RaftMessages.termIndex(last).toProto());
        }
        return append.build();
    }

    /** From "b", whose log is as long. */
    private RequestVoteRequestProto vote(long term) {
        RequestVoteRequestProto.Builder vote = RaftMessages.request(B, "a", term).toBuilder();
        if (!log.last().equals(Position.NONE)) {
            vote.setCandidateLastEntry(RaftMessages.termIndex(log.last()).toProto());
        }
        return vote.build();
    }

    private long silenceMs() {
        return log.division()
                .getInfo()
                .getRoleInfoProto()
                .getFollowerInfo()
                .getLeaderInfo()
                .getLastRpcElapsedTimeMs();
    }

    private static RaftPeer peer(String name) {
        return RaftPeer.newBuilder().setId(name).setAddress("127.0.0.1:1").build();
    }

    /** The test's own time limit ends the wait. */
    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
