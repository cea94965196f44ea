package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.raft.machine.DecisionSums;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVotesTest {
    /** Longer than a first election may take. */
    private static final long VOTE_MS = 1700;

    private static final long SYNC_MS = 600;

    @TempDir
    Path root;

    @Test
    void replicasThatAreSlowToStoreAVoteStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int leader = cell.leader();
            slowDownVotes(cell.get((leader + 1) % 3));
            slowDownVotes(cell.get((leader + 2) % 3));

            cell.stop(leader);

            assertThat(cell.leader()).isNotEqualTo(leader);
            cell.admit("after", 1);
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void theyHandTheLeadBackInOneElection() throws Exception {
        RaftTuning eager = new RaftTuning(32 << 20, 6, Duration.ofSeconds(2), 16 << 20);
        try (TestCell cell = new TestCell(root, 3, eager, 0).startAll()) {
            cell.awaitAgreement();
            cell.decideWithout(List.of(0), "without");
            long term = cell.get(cell.leader()).committed().term();
            slowDownVotes(cell.get(1));
            slowDownVotes(cell.get(2));

            cell.cutOff(List.of());

            TestCell.awaitTrue(() -> cell.get(0).committed().term() > term);
            assertThat(cell.get(0).committed().term() - term)
                    .as("the terms that a hand-back took")
                    .isEqualTo(1);
            assertThat(cell.leader()).isZero();
        }
    }

    @Test
    void aLeaderLogsNothingUntilItsSlowSuccessorHasStood() throws Exception {
        RaftTuning eager = new RaftTuning(32 << 20, 6, Duration.ofSeconds(3), 16 << 20);
        try (TestCell cell = new TestCell(root, 3, eager, 0).startAll()) {
            cell.awaitAgreement();
            cell.decideWithout(List.of(0), "without");
            long term = cell.get(cell.leader()).committed().term();
            hideSlowness(cell.get(0));
            slowDownSyncs(cell.get(0));
            slowDownVotes(cell.get(0), true);

            cell.cutOff(List.of());

            TestCell.awaitTrue(() -> {
                cell.admit("busy" + cell.admitted().size() + "-", 1);
                return cell.get(0).committed().term() > term;
            });
            assertThat(cell.get(0).committed().term() - term)
                    .as("the terms that a hand-back took")
                    .isEqualTo(1);
            assertThat(cell.leader()).isZero();
        }
    }

    @Test
    void aLeaderWhoseDiskAloneIsSlowMakesWay() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int slow = cell.leader();

            slowDownSyncs(cell.get(slow));

            TestCell.awaitTrue(() -> cell.leader() != slow);
            cell.admit("after", 1);
            cell.assertKeeps(cell.admitted());
        }
    }

    /** A replica that says it is slow is not handed the lead. One of the last release never says so. */
    private static void hideSlowness(Replica replica) throws Exception {
        Object engine = Internals.read(Internals.read(replica, "consensus"), "engine");
        Object fitness = Internals.read(Internals.read(engine, "participant"), "fitness");
        Field sensors = Internals.field(fitness, "sensors");
        Constructor<?> neverSampled = sensors.getType().getDeclaredConstructors()[0];
        neverSampled.setAccessible(true);
        Supplier<Path> noThread = () -> null;
        Supplier<DecisionSums> nothing = () -> DecisionSums.NOTHING;
        sensors.set(fitness, neverSampled.newInstance(Internals.read(fitness, "log"), null, noThread, nothing));
    }

    private static void slowDownSyncs(Replica replica) throws Exception {
        Object writer = Internals.read(Internals.division(replica).getRaftLog(), "fileLogWorker");
        Object machine = Internals.read(writer, "stateMachine");
        Object slow = Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(),
                new Class<?>[] {StateMachine.class},
                (proxy, method, arguments) -> {
                    if (method.getName().equals("data")) {
                        Thread.sleep(SYNC_MS);
                    }
                    return method.invoke(machine, arguments);
                });
        Internals.field(writer, "stateMachine").set(writer, slow);
    }

    /** A candidate's vote for itself stays quick, since it would only make the test longer. */
    private static void slowDownVotes(Replica replica) throws Exception {
        slowDownVotes(replica, false);
    }

    private static void slowDownVotes(Replica replica, boolean forItself) throws Exception {
        RaftServer.Division division = Internals.division(replica);
        Object state = Internals.read(division, "state");
        Object log = division.getRaftLog();
        Object storage = Internals.read(log, "storage");
        Object slow = Proxy.newProxyInstance(
                RaftStorage.class.getClassLoader(), new Class<?>[] {RaftStorage.class}, (proxy, method, arguments) -> {
                    Object votedFor = Internals.read(state, "votedFor");
                    if (method.getName().equals("getMetadataFile")
                            && votedFor != null
                            && votedFor.equals(division.getId()) == forItself) {
                        Thread.sleep(VOTE_MS);
                    }
                    return method.invoke(storage, arguments);
                });
        Internals.field(log, "storage").set(log, slow);
    }
}
