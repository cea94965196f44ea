package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Manifest;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.StateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two founders are a majority of three, and the other three replicas are a majority of five. */
class VotersTest {
    @TempDir
    Path root;

    /** A backup takes that file before the checkpoint, and a power loss may undo its renaming. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderWhoseFileOfVotersMissedTheGrowthDoesNotLeadTwo(boolean ofAnEarlierRelease) throws IOException {
        try (TestCell cell = foundedByThree()) {
            Path file = DataFolder.existing(cell.folder(2)).log().resolve("raft-meta.conf");
            byte[] three = Files.readAllBytes(file);
            growAndForget(cell);
            int leader = cell.leader();
            assertThat(leader).isNotEqualTo(2);

            cell.stop(2);
            Files.write(file, three);
            if (ofAnEarlierRelease) {
                removeVoters(cell, 2);
            }
            cell.start(2);
            cell.awaitAgreement();

            int partner = leader == 0 ? 1 : 0;
            cell.cutOff(List.of(partner));
            cell.admit("ahead", 1);
            TestCell.awaitCommitted(cell.get(2), cell.get(leader).committed());
            cell.decideWithout(List.of(partner, 2), "contested");
        }
    }

    @Test
    void aCopyOfAnEarlierReleasesCheckpointGetsTheLeadersVoters() throws IOException {
        try (TestCell cell = foundedByThree()) {
            cell.stop(2);
            cell.empty(2);
            cell.admitUntilPurged(cell.leader(), 0);
            cell.awaitAgreement();
            removeVoters(cell, 0);
            removeVoters(cell, 1);
            cell.start(2);
            cell.awaitAgreement();

            Checkpoint copied = latest(cell, 2);
            copied.verify();
            assertThat(copied.hasAllChecksums()).isTrue();
            assertThat(copied.voters().current()).containsExactly("r0", "r1", "r2");
        }
    }

    /** Ratis shuts it down if its election timer fires then, and the checkpoint's voters come a moment after its state. */
    @Test
    void aNewcomersElectionsStayPausedWhileItInstallsACheckpointThatDoesNotNameIt() throws Exception {
        try (TestCell cell = foundedByThree()) {
            cell.listAll();
            cell.start(3, 4);
            cell.awaitObstacle(3, "has yet to reach");
            int leader = cell.leader();
            cell.admitUntilPurged(leader, cell.get(leader).committed().index());
            RaftServer.Division division = Internals.division(cell.get(3));
            AtomicBoolean paused =
                    (AtomicBoolean) Internals.read(Internals.read(division, "role"), "pauseLeaderElection");
            CompletableFuture<Boolean> stayedPaused = new CompletableFuture<>();
            StateMachine machine = division.getStateMachine();
            InvocationHandler slowInstall = (proxy, method, arguments) -> {
                if (method.getName().equals("event") && machine.getLatestSnapshot() != null && !stayedPaused.isDone()) {
                    // Several rounds of the replica's upkeep.
                    Thread.sleep(1000);
                    stayedPaused.complete(paused.get());
                }
                return method.invoke(machine, arguments);
            };
            Class<?>[] types = {StateMachine.class};
            Internals.field(division, "stateMachine")
                    .set(division, Proxy.newProxyInstance(getClass().getClassLoader(), types, slowInstall));

            cell.grow();
            cell.awaitAgreement();

            assertThat(stayedPaused).isCompletedWithValue(true);
        }
    }

    @Test
    void aNewcomerThatLeadsRefillsAFounderFromACheckpointOfBeforeTheGrowth() throws IOException {
        try (TestCell cell = foundedByThree()) {
            cell.admitUntilPurged(cell.leader(), 0);
            // They keep the checkpoint that they copy.
            List.of(3, 4).forEach(newcomer -> cell.ownTuning.put(newcomer, TestCell.PLAIN));
            cell.grow();
            cell.awaitAgreement();
            cell.decideWithout(List.of(2), "without-a-founder");
            cell.decideWithout(List.of(0, 1), "by-a-newcomer");

            cell.stop(0);
            cell.empty(0);
            cell.cutOff(List.of());
            cell.start(0);

            cell.awaitAgreement();
        }
    }

    /** Only the leader and the newcomers store the change. It then wins again, by the other founders' votes. */
    @Test
    void aLeaderThatIsElectedDuringTheGrowthStillNeedsTheFounders() throws IOException {
        try (TestCell cell = foundedByThree()) {
            List<Relay> toNewcomer =
                    Stream.of(0, 1, 2).map(founder -> cell.proxy(founder, 3)).toList();
            cell.admit("early-entry", 1);
            toNewcomer.forEach(relay -> relay.ban("early-entry"));
            cell.grow();
            int leader = TestCell.await(() ->
                    cell.findLeader().filter(founder -> toNewcomer.get(founder).hasEnforcedBan()));

            List<Integer> others = List.of((leader + 1) % 3, (leader + 2) % 3);
            others.forEach(founder -> cell.setCut(founder, true));
            others.forEach(founder -> cell.proxy(leader, founder).ban("late-entry"));
            cell.get(leader).request(new Request.Submit(Samples.query("late-entry"), 10_000), answer -> {});
            toNewcomer.forEach(relay -> relay.ban(null));
            TestCell.awaitTrue(() -> cell.get(3).obstacle() == null || !leads(cell, leader));
            TestCell.awaitTrue(() -> !leads(cell, leader));

            for (int founder : others) {
                cell.proxy(leader, founder).setCut(false);
                cell.proxy(founder, leader).setCut(false);
            }
            TestCell.awaitTrue(() -> leads(cell, leader));
            cell.decideWithout(List.of(leader, 3, 4), "contested");
        }
    }

    /** The newcomer has an entry that no other founder has, when the cell loses power and the leader its disk. */
    @Test
    void theFoundersGoOnThoughANewcomerHasTheLongestLog() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).foundedWith(3)) {
            List<Integer> founders = List.of(0, 1, 2);
            List<Relay> toNewcomer =
                    founders.stream().map(founder -> cell.proxy(founder, 3)).toList();
            cell.start(0, 1, 2);
            cell.admit("early-entry", 1);
            cell.awaitAgreement();
            toNewcomer.forEach(relay -> relay.ban("early-entry"));
            cell.grow();
            TestCell.awaitTrue(() -> toNewcomer.stream().anyMatch(Relay::hasEnforcedBan));

            int leader = cell.leader();
            founders.stream().filter(founder -> founder != leader).forEach(founder -> cell.setCut(founder, true));
            cell.get(leader).request(new Request.Submit(Samples.query("late-entry"), 10_000), answer -> {});
            toNewcomer.forEach(relay -> relay.ban(null));
            TestCell.awaitTrue(() -> !leads(cell, leader));
            cell.stopAll();
            cell.empty(leader);
            cell.cutOff(List.of());
            cell.startAll();

            cell.admit("after", 1);
            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    private static boolean leads(TestCell cell, int replica) {
        return Objects.equals(cell.get(replica).leader(), "r" + replica);
    }

    private TestCell foundedByThree() throws IOException {
        TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).foundedWith(3);
        cell.start(0, 1, 2);
        cell.admit("founded", 5);
        cell.awaitAgreement();
        return cell;
    }

    /** Afterwards no entry that names the voters is left in replica 2's log. */
    private static void growAndForget(TestCell cell) throws IOException {
        cell.grow();
        cell.awaitAgreement();
        cell.admit("grown", 5);
        cell.admitUntilPurged(2, cell.get(cell.leader()).committed().index());
    }

    /** Leaves the checkpoint as an earlier release wrote it. */
    private static void removeVoters(TestCell cell, int replica) throws IOException {
        Checkpoint latest = latest(cell, replica);
        Map<String, Checksum> files = new HashMap<>(latest.manifest().files());
        files.remove("voters.smile");
        new Manifest(files).write(latest.folder());
        Files.deleteIfExists(latest.folder().resolve("voters.smile"));
    }

    private static Checkpoint latest(TestCell cell, int replica) throws IOException {
        return new Checkpoints(DataFolder.existing(cell.folder(replica))).latest();
    }
}
