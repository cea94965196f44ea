package dev.tollgate.replica.raft.replication;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.replica.raft.membership.Growth;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.ratis.RatisSettings;
import dev.tollgate.replica.raft.ratis.StoredVoters;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bare follower "a", whose log holds (1,0) to (1,5), and whose disk syncs only when the test lets it. */
@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored") // Some requests only set the scene.
class AppendGateTest {
    private static final RaftGroupId GROUP = RaftGroupId.randomId();
    private static final int MANY = 1000;

    @TempDir
    Path folder;

    private final Semaphore syncs = new Semaphore(0);
    private final AtomicLong sealed = new AtomicLong();
    private final LocalLog log = new LocalLog(sealed::set);
    private final AppendGate gate = new AppendGate(log);
    private ServerSocket silentPeers;
    private RaftServer server;

    @BeforeEach
    void start() throws Exception {
        ExitUtils.disableSystemExit();
        silentPeers = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        DataFolder data = new DataFolder(folder, new Identity(Identity.FORMAT, "cluster", "eu"));
        RaftProperties properties =
                RatisSettings.of(data, "127.0.0.1:0", new RaftTuning(1 << 20, 1, Duration.ZERO, 1 << 20));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.ONE_DAY);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.ONE_DAY.multiply(2));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, TimeDuration.ONE_DAY.multiply(2));
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf("a"))
                .setGroup(RaftGroup.valueOf(
                        GROUP, Stream.of("a", "b", "c").map(this::peer).toList()))
                .setStateMachine(new BaseStateMachine() {
                    @Override
                    public CompletableFuture<Void> flush(long index) {
                        syncs.acquireUninterruptibly();
                        return CompletableFuture.completedFuture(null);
                    }
                })
                .setProperties(properties)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        server.start();
        log.attach(server.getDivision(GROUP));
        syncs.release(MANY);
        append(1, 0, 0, 5).get();
        syncs.drainPermits();
    }

    @AfterEach
    void stop() throws IOException {
        syncs.release(MANY);
        silentPeers.close();
        server.close();
    }

    @Test
    void theSealCoversWhatIsAcknowledgedAndNothingThatIsBeingReplaced() throws Exception {
        assertThat(sealed).hasValue(5);

        Future<AppendEntriesReplyProto> replacing = append(2, 1, 3, 3);
        assertThat(sealed).hasValue(2);

        syncs.release(MANY);
        assertThat(replacing.get().getMatchIndex()).isEqualTo(3);
        assertThat(sealed).hasValue(3);
    }

    @Test
    void aLongerRequestFromTheSameIndexIsStoredWhole() throws Exception {
        append(1, 1, 6, 6);
        Future<AppendEntriesReplyProto> longer = append(1, 1, 6, 8);
        syncs.release(MANY);

        assertThat(longer.get().getMatchIndex()).isEqualTo(8);
        assertThat(log.last().index()).isEqualTo(8);
    }

    @Test
    void aRepeatedEntryWaitsForItsSync() throws Exception {
        append(1, 1, 6, 6);

        assertWaitsForSync(append(1, 1, 6, 6));
    }

    @Test
    void aRefusalDoesNotWaitForAnEarlierSync() throws Exception {
        append(1, 1, 6, 6);

        assertThat(append(1, 1, 20, 20).get().getResult())
                .isEqualTo(AppendEntriesReplyProto.AppendResult.INCONSISTENCY);
    }

    @Test
    void aHeartbeatAcknowledgesNothing() throws Exception {
        append(1, 1, 6, 6);

        assertThat(append(1, 1, 7, 6).get().getMatchIndex()).isEqualTo(-1);
    }

    @Test
    void aRepeatedEntryIsNotTakenForTheSyncedOneThatItReplaces() throws Exception {
        holdDiskAt(6);
        append(2, 1, 3, 3);

        assertWaitsForSync(append(2, 1, 3, 3));
    }

    @Test
    void anEntryThatReplacesASyncedOneWaitsForItsOwnSync() throws Exception {
        holdDiskAt(6);
        Future<AppendEntriesReplyProto> first = append(2, 1, 3, 3);
        append(2, 2, 4, 4);
        syncs.release();

        assertWaitsForSync(first);
    }

    @Test
    void aVoteCountsAnUnsyncedEntryWhoseLeaderThenHearsOfTheNewTerm() throws Exception {
        Future<AppendEntriesReplyProto> reply = append(1, 1, 6, 6);

        assertThat(vote(2).getServerReply().getSuccess()).isFalse();
        syncs.release(MANY);
        assertThat(reply.get().getResult()).isEqualTo(NOT_LEADER);
        assertThat(reply.get().getTerm()).isEqualTo(2);
    }

    /** Between its check of the term and the log, Ratis waits for this replica's own election to end. */
    @Test
    void electionsWaitForAnEntryThatHasPassedTheCheckOfItsTerm() throws Exception {
        syncs.release(MANY);
        log.standNow();
        Future<RequestVoteReplyProto> vote;
        try (Socket unused = silentPeers.accept()) {
            while (!isWaitingForVotes()) {
                Thread.sleep(5);
            }
            inBackground(() -> append(2, 1, 6, 6));
            while (!log.division().getInfo().isFollower()) {
                Thread.sleep(5);
            }
            vote = inBackground(() -> vote(3));
            assertThatThrownBy(log::awaitAppends).isInstanceOf(IOException.class);
        }

        assertThat(vote.get().getServerReply().getSuccess()).isFalse();
        log.awaitAppends();
    }

    /** Only an election that waits already holds up the append. One that has not yet begun to wait ends at once. */
    private static boolean isWaitingForVotes() {
        return Thread.getAllStackTraces().values().stream()
                .map(stack ->
                        Stream.of(stack).map(StackTraceElement::getMethodName).toList())
                .anyMatch(methods -> methods.contains("waitForResults") && methods.contains("poll"));
    }

    @Test
    void aReplicaDoesNotStandWhileRatisCountsReplacedEntriesAsSynced() throws Exception {
        holdDiskAt(6);
        Future<AppendEntriesReplyProto> reply = append(2, 1, 3, 3);

        assertThat(log.division().getRaftLog().getFlushIndex()).isEqualTo(5);
        assertThat(log.syncedIndex()).isEqualTo(2);
        assertThat(log.isSteady()).isFalse();
        syncs.release(MANY);
        assertThat(reply.get().getResult()).isEqualTo(SUCCESS);
        while (!log.isSteady()) {
            Thread.sleep(5);
        }
    }

    @Test
    void aHeartbeatThatNamesNoEntryCommitsNone() throws Exception {
        gate.append(
                        AppendEntriesRequestProto.newBuilder()
                                .setServerRequest(request(2).getServerRequest())
                                .setLeaderTerm(2)
                                .setLeaderCommit(9)
                                .build(),
                        server)
                .get();

        assertThat(log.committedIndex()).isEqualTo(-1);
    }

    @Test
    void aHungDiskHoldsUpTheLeadersEntriesAndNothingElse() throws Exception {
        holdDiskAt(6);
        long last = 6 + 5 * AppendGate.MOST_UNSYNCED_ENTRIES;
        Future<AppendEntriesReplyProto> taken = append(1, 1, 7, last);

        assertThatThrownBy(() -> append(1, 1, last + 1, last + 1)).hasMessageContaining("too far behind");
        assertThat(log.last().index()).isEqualTo(last);
        assertThat(append(1, 1, last + 1, last).get().getResult()).isEqualTo(SUCCESS);
        syncs.release(MANY);
        assertThat(taken.get().getMatchIndex()).isEqualTo(last);
    }

    @Test
    void aLateRepeatOfEarlierEntriesDoesNotUndoAChangeOfVoters() throws Exception {
        syncs.release(MANY);
        changeVoters(1, 6, "a", "b", "c", "d");

        AppendEntriesReplyProto reply = append(1, 1, 4, 5).get();

        assertThat(log.voters()).containsExactlyInAnyOrder("a", "b", "c", "d");
        assertThat(log.last().index()).isEqualTo(6);
        assertThat(reply.getResult()).isEqualTo(SUCCESS);
        assertThat(reply.getIsHearbeat()).isFalse();
        assertThat(List.of(reply.getMatchIndex(), reply.getNextIndex())).containsExactly(5L, 6L);
    }

    @Test
    void aRepeatFromBeforeAChangeOfVotersWaitsForItsSync() throws Exception {
        append(1, 1, 6, 6);
        gate.append(namingVoters(1, 7, "a", "b", "c", "d"), server);

        assertWaitsForSync(append(1, 1, 6, 6));
    }

    /** No other thread looks at the voters here, as none does while a slow disk holds up the replica's upkeep. */
    @Test
    void aReplicaOutlivesItsElectionTimerAfterANewLeaderDropsItAsAVoter() throws Exception {
        syncs.release(MANY);
        changeVoters(1, 6, "b", "c", "d");
        changeVoters(1, 7, "a", "b", "c", "d");
        new Growth(log, null)
                .guardNonVoter(new Members("a", Map.of(), List.of("a"), Map.of(), Set.of(), Duration.ZERO), false);
        append(2, 1, 7, 7).get();
        assertThat(log.voters()).doesNotContain("a");

        Method timerFires = log.division().getClass().getDeclaredMethod("changeToCandidate", boolean.class);
        timerFires.setAccessible(true);
        timerFires.invoke(log.division(), false);
        Thread.sleep(500);

        assertThat(log.division().getInfo().isAlive()).as("Ratis runs").isTrue();
        assertThat(append(2, 2, 8, 8).get().getResult()).isEqualTo(SUCCESS);
    }

    private void changeVoters(long term, long index, String... voters) throws Exception {
        gate.append(namingVoters(term, index, voters), server).get();
    }

    private static AppendEntriesRequestProto namingVoters(long term, long index, String... voters) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request(term).getServerRequest())
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .setPreviousLog(TermIndex.valueOf(term, index - 1).toProto())
                .addEntries(StoredVoters.entry(new Voters(index, List.of(voters), List.of())).toBuilder()
                        .setTerm(term))
                .build();
    }

    private void assertWaitsForSync(Future<AppendEntriesReplyProto> reply) throws Exception {
        Thread.sleep(500);
        assertThat(reply).isNotDone();
        syncs.release(MANY);
        assertThat(reply.get().getResult()).isEqualTo(SUCCESS);
    }

    private void holdDiskAt(long index) throws Exception {
        append(1, 1, index, index);
        while (!syncs.hasQueuedThreads()) {
            Thread.sleep(5);
        }
    }

    /** From the leader of that term. */
    private Future<AppendEntriesReplyProto> append(long term, long previousTerm, long first, long last)
            throws IOException {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request(term).getServerRequest())
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
        if (first > 0) {
            request.setPreviousLog(TermIndex.valueOf(previousTerm, first - 1).toProto());
        }
        for (long index = first; index <= last; index++) {
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setMetadataEntry(MetadataProto.getDefaultInstance()));
        }
        return gate.append(request.build(), server);
    }

    /** For a candidate whose log ends at (1,5). */
    private RequestVoteReplyProto vote(long term) throws IOException {
        return log.exclusively(() -> server.requestVote(request(term).toBuilder()
                .setCandidateLastEntry(TermIndex.valueOf(1, 5).toProto())
                .build()));
    }

    private static RequestVoteRequestProto request(long term) {
        RaftPeerId sender = RaftPeerId.valueOf(term % 2 == 1 ? "b" : "c");
        return RaftMessages.request(RaftGroupMemberId.valueOf(sender, GROUP), "a", term);
    }

    private static <T> Future<T> inBackground(Callable<T> call) {
        FutureTask<T> task = new FutureTask<>(call);
        new Thread(task).start();
        return task;
    }

    private RaftPeer peer(String name) {
        return RaftPeer.newBuilder()
                .setId(name)
                .setAddress("127.0.0.1:" + silentPeers.getLocalPort())
                .build();
    }
}
