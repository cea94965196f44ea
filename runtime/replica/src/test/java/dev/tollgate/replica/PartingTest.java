package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Totals;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.CheckpointForgery;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that have one log have one ledger. */
class PartingTest {
    @TempDir
    Path root;

    /** Smile and the packed log each put another character in the place of half a surrogate pair. */
    @ParameterizedTest
    @CsvSource({"4, job-\ufffd", "5, job-?"})
    void theLeaderAppliesARecordAsItWasLoggedAndNotAsItWasProposed(int level, String asLogged) throws IOException {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.PLAIN, 0).foundedAt(level).startAll()) {
            cell.ask(new Request.Submit(Holder.named(Samples.query("q"), asLogged), 10_000));
            cell.ask(new Request.Resume("q", "second", 10_000));
            cell.ask(new Request.Complete("q", null, "job-\ud83d"));

            Answer.Recorded answer = (Answer.Recorded) cell.ask(new Request.Cancel("q", "second"));
            assertThat(answer.record().lease().state()).isEqualTo(Lease.State.CANCELLED);
            cell.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void followersThatRefuseWhatTheLeaderAdmitsAreRefilled(int parted) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admit("before", 60);
            cell.awaitAgreement();
            int leader = cell.leader();
            for (int follower = 1; follower <= parted; follower++) {
                fillEverySite(cell.get((leader + follower) % 3));
            }
            cell.admit("after", 60);
            for (int follower = 1; follower <= parted; follower++) {
                awaitRefill(cell, (leader + follower) % 3);
            }
            cell.awaitAgreement();

            cell.stopAll();
            cell.startAll().awaitAgreement();
            cell.stop(leader);
            cell.assertKeeps(cell.admitted());
        }
    }

    /** Replica 0 is the first to stand. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aReplicaWhoseCheckpointHasPartedNeverAnswersFromIt(int parted) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admit("first", 1);
            cell.admitUntilPurged(parted, 20);
            cell.awaitAgreement();
            cell.stopAll();
            CheckpointForgery.dropLeases(DataFolder.existing(cell.folder(parted)));
            cell.startAll();

            assertThat(cell.ask(new Request.Renew("first0"))).isInstanceOf(Answer.Recorded.class);
            awaitRefill(cell, parted);
            cell.awaitAgreement();
            assertThat(ledgerOf(cell.get(parted)).books().liveLeases())
                    .isEqualTo(cell.admitted().size());
        }
    }

    @Test
    void twoReplicasThatDifferAnswerNothingUntilTheThirdIsBack() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 5);
            cell.awaitAgreement();
            partOneFromTwoWithoutZero(cell);
            assertThat(cell.findLeader()).isEmpty();
            cell.cutOff(List.of());
            cell.admit("after", 5);
            awaitRefill(cell, 1);
            cell.awaitAgreement();
        }
    }

    @Test
    void aHistoryThatPartedUnderTheLastReleaseIsReplacedAfterTheUpgrade() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            OldRelease old = new OldRelease(cell.foundedAt(FeatureLevel.THREE), 3, 0);
            List<Decision> admitted = List.of(Samples.admission("q0"), Samples.admission("q1"));
            for (String id : List.of("q0", "q1")) {
                old.apply(new Entry.Admit(Samples.query(id), Samples.admission(id)));
            }
            Consensus parted = old.replicas.get((old.replicas.indexOf(old.leader) + 1) % 3);
            recordEveryEndingAsCancelled(Internals.read(Internals.read(parted, "engine"), "machine"));
            old.apply(new Entry.Complete("q0", null));
            old.checkpoint(40_000, 0, 1, 2);
            old.stop();

            cell.startAll();

            // After an election, the parted replica may be the one that leads.
            cell.mayPart.addAll(List.of(0, 1, 2));
            TestCell.awaitTrue(() -> cell.mayPart.stream()
                    .anyMatch(replica -> Files.exists(cell.folder(replica).resolve("parted"))));
            TestCell.awaitTrue(() -> cell.mayPart.stream()
                            .map(cell::get)
                            .map(TestCell::history)
                            .distinct()
                            .count()
                    == 1);
            cell.awaitAgreement();
            cell.assertKeeps(admitted);
        }
    }

    /** No digest shows a fault that changes events on their way to the disk. Then only the archive's own events tell. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartedFollowerLeavesTheArchiveAloneAndKeepsItsOwnEvents(boolean showsInDigest) throws Exception {
        Path store = root.resolve("store");
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store).startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            int parted = (leader + 1) % 3;
            cell.mayPart.add(parted);
            // Only a request for a checkpoint has this as text, so the follower stays parted.
            String group =
                    DataFolder.existing(cell.folder(parted)).identity().group().toString();
            IntStream.range(0, 3).forEach(other -> cell.proxy(parted, other).ban(group));
            long soundSeq = TestCell.history(cell.get(parted)).size();
            recordEveryEndingAsCancelled(cell.get(parted));
            if (showsInDigest) {
                changeDigest(cell.get(parted));
            }

            List<QueryRecord> settled = new ArrayList<>();
            TestCell.awaitTrue(() -> {
                settled.addAll(cell.settle("q" + settled.size() + "-", 1));
                return cell.get((leader + 2) % 3).historySize().archivedIds() >= 50
                        && (showsInDigest || cell.get(parted).historySize().archivedIds() >= 100);
            });

            DiskHistory own = ((Consensus) Internals.read(cell.get(parted), "consensus")).history();
            assertThat(own.trimmedSeq() <= soundSeq).isEqualTo(showsInDigest);
            assertThat(own.events(0, 1)).as("the first event on its own disk").hasSize(1);
            for (QueryRecord record : settled) {
                assertThat(cell.ask(new Request.Get(record.id()))).isEqualTo(new Answer.Recorded(record));
            }
            try (ObjectStore objects = ObjectStore.open("file://" + store, null)) {
                assertThat(objects.listAll("").stream().filter(one -> one.key().matches(".*/segments/\\d+-1-.*")))
                        .hasSize(1);
            }
        }
    }

    @Test
    void aLeadersChangedEventsStayOutOfTheArchive() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .archivingIn(root.resolve("store"))
                .startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            cell.mayPart.add(leader);
            recordEveryEndingAsCancelled(cell.get(leader));
            List<QueryRecord> settled = new ArrayList<>();
            TestCell.awaitTrue(() -> {
                settled.addAll(cell.settle("q" + settled.size() + "-", 1));
                return IntStream.range(0, 3)
                        .allMatch(replica -> cell.get(replica).historySize().archivedIds() >= 50);
            });

            cell.stop(leader);

            Answer.Recorded answer = (Answer.Recorded) cell.ask(new Request.Get("q0-0"));
            assertThat(answer.record().lease().state()).isEqualTo(Lease.State.COMPLETED);
            try (ObjectStore store = ObjectStore.open("file://" + root.resolve("store"), null)) {
                String key = store.listAll("").get(0).key();
                CellArchive archive = CellArchive.find(store, key.substring(0, key.indexOf('/')), "eu")
                        .get(0);
                assertThat(archive.events(0, 100))
                        .as("what a restore would read")
                        .filteredOn(event -> event instanceof Event.Release release
                                && release.id().equals("q0-0"))
                        .extracting(event -> ((Event.Release) event).cause())
                        .containsExactly(Lease.State.COMPLETED);
            }
        }
    }

    @Test
    void aLeaderWithChangedEventsGivesWayAndIsRefilledWhileAnotherReplicaIsDown() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0)
                .archivingIn(root.resolve("store"))
                .startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            cell.stop((leader + 1) % 5);
            cell.mayPart.add(leader);

            endOneQueryWronglyAt(cell, leader);

            awaitRefill(cell, leader);
            awaitArchivedEnding();
            cell.awaitAgreement();
        }
    }

    @Test
    void aFollowerWithChangedEventsIsRefilledAndTheArchiveGoesOn() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .archivingIn(root.resolve("store"))
                .startAll()) {
            cell.awaitAgreement();
            int follower = (cell.leader() + 1) % 3;
            cell.mayPart.add(follower);

            endOneQueryWronglyAt(cell, follower);

            awaitArchivedEnding();
            awaitRefill(cell, follower);
            cell.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void ofTwoReplicasWithOtherEventsNeitherIsArchivedUntilTheThirdIsBack(int afterLeader) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)
                .archivingIn(root.resolve("store"))
                .startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            int wrong = (leader + afterLeader) % 3;
            cell.stop((leader + 2) % 3);
            cell.settle("before", 1);
            TestCell.awaitTrue(() -> archivedEndings("before0").size() == 1);

            endOneQueryWronglyAt(cell, wrong);

            TestCell.awaitTrue(() -> problemsOf(cell.get(leader)).contains("it has another event"));
            assertThat(archivedEndings("wrong0")).isEmpty();
            assertThat(cell.folder(wrong).resolve("parted")).doesNotExist();
            cell.mayPart.add(wrong);
            cell.start((leader + 2) % 3);
            awaitArchivedEnding();
            awaitRefill(cell, wrong);
            cell.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplicaWithChangedEventsIsRefilledInACellWithNoArchive(int afterLeader) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.awaitAgreement();
            int wrong = (cell.leader() + afterLeader) % 3;
            cell.mayPart.add(wrong);

            endOneQueryWronglyAt(cell, wrong);

            awaitRefill(cell, wrong);
            cell.awaitAgreement();
            assertThat(TestCell.history(cell.get(wrong)))
                    .filteredOn(event -> event instanceof Event.Release release
                            && release.id().equals("wrong0"))
                    .extracting(event -> ((Event.Release) event).cause())
                    .containsExactly(Lease.State.COMPLETED);
        }
    }

    @Test
    @KnownBug("MA23")
    void aWrongLeaderAndItsCopyDoNotOutvoteTheSoundReplica() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .archivingIn(root.resolve("store"))
                .startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            int away = (leader + 2) % 3;
            IntStream.range(0, 3).forEach(cell.mayPart::add);
            cell.stop(away);
            endOneQueryWronglyAt(cell, leader);
            cell.admitUntilPurged(
                    leader, Internals.division(cell.get(leader)).getRaftLog().getLastCommittedIndex());

            cell.start(away);

            awaitArchivedEnding();
        }
    }

    private static String problemsOf(Replica replica) {
        return replica.archiveHealth().problems().toString();
    }

    private static void endOneQueryWronglyAt(TestCell cell, int replica) throws Exception {
        cell.awaitAgreement();
        recordEveryEndingAsCancelled(cell.get(replica));
        cell.settle("wrong", 1);
    }

    private void awaitArchivedEnding() {
        TestCell.awaitTrue(() -> !archivedEndings("wrong0").isEmpty());
        assertThat(archivedEndings("wrong0")).containsExactly(Lease.State.COMPLETED);
    }

    /** What a restore would read. */
    private List<Lease.State> archivedEndings(String id) {
        try (ObjectStore store = ObjectStore.open("file://" + root.resolve("store"), null)) {
            List<Event> events = new ArrayList<>();
            for (ObjectInfo any : store.listAll("").stream().limit(1).toList()) {
                for (CellArchive archive : CellArchive.find(store, any.key().split("/", 2)[0], "eu")) {
                    while (events.addAll(archive.events(events.size(), 100))) {}
                }
            }
            return events.stream()
                    .filter(event -> event instanceof Event.Release release
                            && release.id().equals(id))
                    .map(event -> ((Event.Release) event).cause())
                    .toList();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    @Test
    void aDisputedLeaderBringsInNoStandbyToBackIt() throws Exception {
        try (TestCell cell =
                new TestCell(root, 4, TestCell.PLAIN, 0).withVoters(3).startAll()) {
            cell.admit("before", 5);
            cell.awaitAgreement();
            partOneFromTwoWithoutZero(cell);

            cell.replaceAfter(1);
            // A leader that serves swaps within the time that either of these takes.
            cell.assertNobodyLeads();
            cell.assertNobodyLeads();
            assertThat(cell.get(3).duty()).isEqualTo(Duty.STANDBY);
            assertThat(Internals.division(cell.get(1)).getRaftConf().getCurrentPeers())
                    .hasSize(3);

            cell.replaceAfter(Integer.MAX_VALUE);
            cell.cutOff(List.of());
            awaitRefill(cell, 1);
            cell.assertKeeps(cell.admitted());
        }
    }

    private static void partOneFromTwoWithoutZero(TestCell cell) throws Exception {
        for (int replica = 0; replica < 3; replica++) {
            cell.setCut(replica, true);
        }
        for (int replica = 0; replica < 3; replica++) {
            DivisionInfo info = Internals.division(cell.get(replica)).getInfo();
            TestCell.awaitTrue(() -> !info.isLeader());
        }
        fillEverySite(cell.get(1));
        cell.cutOff(List.of(0));

        TestCell.awaitTrue(() -> (cell.get(1).obstacle() + " " + cell.get(2).obstacle()).contains("ledgers differ"));
    }

    private static void changeDigest(Replica replica) throws Exception {
        recordEveryEndingAsCancelled(Internals.division(replica).getStateMachine());
    }

    private static void recordEveryEndingAsCancelled(Object machine) throws Exception {
        Object writer = Internals.read(Internals.read(Internals.read(machine, "state"), "ledger"), "events");
        synchronized (machine) {
            Internals.field(writer, "digest").setLong(writer, 1);
        }
    }

    private static void recordEveryEndingAsCancelled(Replica replica) throws Exception {
        Object writer = Internals.read(ledgerOf(replica), "events");
        History history = (History) Internals.read(writer, "history");
        InvocationHandler forger = (proxy, method, arguments) -> {
            if (arguments[0] instanceof Event.Release release) {
                arguments[0] =
                        new Event.Release(release.seq(), release.time(), release.id(), Lease.State.CANCELLED, null);
            }
            return method.invoke(history, arguments);
        };
        Class<?>[] types = {History.class};
        synchronized (Internals.division(replica).getStateMachine()) {
            Internals.field(writer, "history")
                    .set(writer, Proxy.newProxyInstance(History.class.getClassLoader(), types, forger));
        }
    }

    private static void awaitRefill(TestCell cell, int replica) {
        cell.mayPart.add(replica);
        TestCell.awaitTrue(() -> Files.exists(cell.folder(replica).resolve("parted"))
                && cell.get(replica).obstacle() == null);
    }

    /** The planted difference. From now on, this replica's ledger refuses every admission. */
    private static void fillEverySite(Replica replica) throws Exception {
        synchronized (Internals.division(replica).getStateMachine()) {
            Object reserved = Internals.read(Internals.read(ledgerOf(replica), "accounts"), "reserved");
            Method set = Totals.class.getDeclaredMethod("set", int.class, long.class);
            set.setAccessible(true);
            for (int index = 0; index < (int) Internals.read(reserved, "length"); index++) {
                set.invoke(reserved, index, 1L << 50);
            }
        }
    }

    private static Ledger ledgerOf(Replica replica) throws Exception {
        return (Ledger)
                Internals.read(Internals.read(Internals.division(replica).getStateMachine(), "state"), "ledger");
    }
}
