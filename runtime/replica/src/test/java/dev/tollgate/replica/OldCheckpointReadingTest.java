package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.Epochs;
import dev.tollgate.replica.raft.Hearing;
import dev.tollgate.replica.raft.Members;
import dev.tollgate.replica.raft.RaftTuning;
import dev.tollgate.replica.store.CheckpointForgery;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cell has a standing share of 50 cores of a quota. In each of two lines, a query of 12 has replaced one of 8. A checkpoint
 * of 0.4.0 does not say whether a line counts for 12 or for 20, so nor whether a further 22 or 14 outlast the quota's owner.
 */
class OldCheckpointReadingTest implements Consensus.Listener {
    private static final Topology LINE = Samples.charter(2).topology();
    private static final ClusterConfig CHARTER = ClusterConfig.found(
                    new Topology(LINE.sites(), LINE.links(), List.of(new TenantLimit("t", 100.0, null, null))),
                    List.of(new Cell("a", List.of("s0"), List.of("s0")), new Cell("b", List.of("s1"), List.of("s1"))))
            .foundedAt(FeatureLevel.THREE);
    private static final int QUOTA = new Estate(CHARTER).resourceIndex(Resource.coreQuotaName("t"));
    private static final int SITE_CORES = 32_000;
    private static final int SHARE_CORES = 50;

    @TempDir
    Path root;

    private final BlockingQueue<Applied> applied = new LinkedBlockingQueue<>();
    private final AtomicInteger replacedHistories = new AtomicInteger();
    private volatile CompletableFuture<Void> failureMayReturn = CompletableFuture.completedFuture(null);
    private volatile Throwable fault;
    private DataFolder data;
    private Consensus consensus;
    private long epoch;
    private long seq;

    @ParameterizedTest
    @CsvSource({"0, 22, false", "1, 22, true", "1, 14, false", "2, 14, true"})
    void aRestartKeepsWhatWasAnswered(int staleLines, int further, boolean lapses) throws Exception {
        restartAfterALapse(staleLines, further, lapses, SITE_CORES - 24 - (lapses ? 0 : further));
    }

    @Test
    @KnownBug("NEW2200")
    void aLeaseThatLapsedStaysEndedThoughNobodyHasTakenItsRoom() throws Exception {
        restartAfterALapse(1, 22, true, 1);
    }

    @ParameterizedTest
    @CsvSource({"8, 1", "8, 5", "12, 4", "12, 11"})
    void theReadingIsFoundWhereOnlySomeOfManyLinesWereStale(int lines, int staleLines) throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            long events = logALapseAmong(lines, staleLines, false);
            try (Consensus upgraded = lead()) {
                assertThat(upgraded.history().find("rest")).isNotNull();
                assertThat(upgraded.history().find("resized")).isNotNull();
                assertThat(apply(new Entry.Barrier()).books().tally().events()).isEqualTo(events);
            }
        }
        assertThat(fault).isNull();
    }

    @Test
    void aReplicaThatFindsNoReadingStaysStoppedUntilTheAdmissionIsGivenUp() throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            logALapseAmong(20, 10, true);
            var checkpointed = new Checkpoints(data).latestPosition();
            assertStops();
            assertThat(new Checkpoints(data).latestPosition()).isEqualTo(checkpointed);
            assertThatThrownBy(this::start).hasMessageContaining("admission-given-up");

            Files.move(data.root().resolve("admission-in-doubt"), data.root().resolve("admission-given-up"));
            fault = null;
            try (Consensus upgraded = lead()) {
                assertThat(upgraded.history().find("line0")).isNotNull();
            }
        }
        assertThat(fault).isNull();
    }

    /** Here the right reading refuses a record that the checkpoint's own takes, and so seems to be wrong. */
    @Test
    void aReplacementThatLostARaceWithTheLapseCostsNoLaterAdmission() throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            try (Consensus old = found()) {
                replace("first", false);
                replace("second", true);
                checkpoint();
                admit("further", "t", 22, null);
                apply(new Entry.TermOver(0, Long.MAX_VALUE));
                assertThat(apply(admission("late", "t", 22, "further"))
                                .outcomes()
                                .get(0))
                        .isInstanceOf(Outcome.Refused.class);
                admit("rest", "other", SITE_CORES - 24, null);
            }
            CheckpointForgery.dropStaleShares(data);
            assertStops();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancelled", "completed", "overpaid"})
    void aReplacementThatEveryReadingRefusesStopsNobody(String race) throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            try (Consensus old = found()) {
                for (int line = 0; line < 10; line++) {
                    admit("old" + line, "t", 1, null);
                    admit("line" + line, "t", 2, "old" + line);
                }
                checkpoint();
                admit("busy", "t", 29.5, null);
                apply(new Entry.TermOver(0, Long.MAX_VALUE));
                admit("small", "other", 1, null);
                Entry.Admit resize = admission("large", "other", 2, "small");
                switch (race) {
                    case "cancelled" -> apply(new Entry.Cancel("small"));
                    case "completed" -> apply(new Entry.Complete("small", null));
                    default ->
                        resize = new Entry.Admit(
                                resize.query(), resize.decision(), resize.guaranteed(), null, 1L, null, null, null);
                }
                assertThat(apply(resize).outcomes().get(0)).isInstanceOf(Outcome.Refused.class);
            }
            CheckpointForgery.dropStaleShares(data);

            try (Consensus upgraded = start()) {
                TestCell.awaitTrue(() -> fault != null || upgraded.leadingTerm() != Consensus.NOT_LEADING);
                assertThat(fault).isNull();
                assertThat(upgraded.history().find("small")).isNotNull();
            }
        }
    }

    @Test
    void aSearchIsNotRepeatedOnceEveryReadingHasComeToAgree() throws Exception {
        assertThat(searchesForThreeRefusals(true)).isOne();
    }

    @Test
    @KnownBug("NEW2492")
    void aSearchIsNotRepeatedWhileTheReadingsStillDiffer() throws Exception {
        assertThat(searchesForThreeRefusals(false)).isOne();
    }

    private int searchesForThreeRefusals(boolean linesEnd) throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            try (Consensus old = found()) {
                for (int line = 0; line < 6; line++) {
                    admit("old" + line, "t", 1, null);
                    admit("line" + line, "t", 2, "old" + line);
                }
                checkpoint();
                admit("busy", "t", 37.5, null);
                apply(new Entry.Complete("busy", null));
                for (int line = 0; linesEnd && line < 6; line++) {
                    apply(new Entry.Complete("old" + line, null));
                    apply(new Entry.Complete("line" + line, null));
                }
                apply(new Entry.TermOver(0, Long.MAX_VALUE));
                admit("filler", "other", 100, null);
                for (int race = 0; race < 3; race++) {
                    assertThat(apply(admission("late" + race, "other", SITE_CORES, null))
                                    .outcomes()
                                    .get(0))
                            .isInstanceOf(Outcome.Refused.class);
                }
            }
            CheckpointForgery.dropStaleShares(data);
            replacedHistories.set(0);
            try (Consensus upgraded = lead()) {
                return replacedHistories.get();
            }
        }
    }

    @Test
    void aReplicaClosesThoughTheCloseOvertakesItsFailureToApply() throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            logALapseAmong(20, 10, true);
            failureMayReturn = new CompletableFuture<>();
            Consensus upgraded = start();
            TestCell.awaitTrue(() -> fault != null);
            FutureTask<Void> closing = new FutureTask<>(() -> {
                upgraded.close();
                return null;
            });
            Thread closer = new Thread(closing);
            closer.setDaemon(true);
            closer.start();
            TestCell.awaitTrue(() -> isIn(closer, "prepareToClose") || isIn(closer, "shutdownAndWait"));

            failureMayReturn.complete(null);

            TestCell.awaitTrue(closing::isDone);
            closing.get();
        }
    }

    @Test
    @KnownBug("NEW2495")
    void aReplicaThatIsAboutToStopForAnAdmissionIsNotCurrent() throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            logALapseAmong(20, 10, true);
            failureMayReturn = new CompletableFuture<>();
            try (Consensus upgraded = start()) {
                try {
                    TestCell.awaitTrue(() -> fault != null);

                    assertThat(CompletableFuture.supplyAsync(upgraded::obstacle).get(1, TimeUnit.MINUTES))
                            .isNotNull();
                } finally {
                    failureMayReturn.complete(null);
                }
            }
        }
    }

    private static boolean isIn(Thread thread, String method) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    private void assertStops() throws Exception {
        try (Consensus upgraded = start()) {
            TestCell.awaitTrue(() -> fault != null || upgraded.leadingTerm() != Consensus.NOT_LEADING);
            assertThat(fault).hasMessageContaining("The log admits");
            assertThat(upgraded.leadingTerm()).isEqualTo(Consensus.NOT_LEADING);
        }
    }

    /**
     * In each line a query of 1 core has replaced one of a half. Returns the number of events.
     *
     * @param lineByLine the lines then end, with a lapse after each, so that the log shows which were stale, and not only how many
     */
    private long logALapseAmong(int lines, int staleLines, boolean lineByLine) throws Exception {
        long events;
        try (Consensus old = found()) {
            for (int line = 0; line < lines; line++) {
                boolean stale = line < staleLines;
                admit("old" + line, "t", 0.5, null);
                admit("filler" + line, "t", stale ? SHARE_CORES - 1.5 * line - 0.5 : 1, null);
                assertThat(admit("line" + line, "t", 1, "old" + line).onShare()).isEqualTo(!stale);
                apply(new Entry.Complete("filler" + line, null));
                apply(new Entry.Renew("line" + line));
            }
            checkpoint();
            fillTheShareAndLapse("", lines, staleLines);
            for (int ended = 1; lineByLine && ended <= staleLines; ended++) {
                apply(new Entry.Complete("old" + (ended - 1), null));
                fillTheShareAndLapse("-" + ended, lines, staleLines - ended);
            }
            events = apply(new Entry.Barrier()).books().tally().events();
        }
        CheckpointForgery.dropStaleShares(data);
        return events;
    }

    /** With fewer stale lines, "rest" would have no room. With more, "resized" would have no lease to replace. */
    private void fillTheShareAndLapse(String suffix, int lines, int staleLines) throws Exception {
        double left = SHARE_CORES - lines - 0.5 * staleLines;
        assertThat(admit("kept" + suffix, "t", left, null).onShare()).isTrue();
        assertThat(admit("lapsed" + suffix, "t", 0.5, null).onShare()).isFalse();
        apply(new Entry.TermOver(0, Long.MAX_VALUE));
        admit("rest" + suffix, "other", SITE_CORES - lines - left, null);
        admit("resized" + suffix, "t", left, "kept" + suffix);
        for (String id : List.of("rest", "kept", "resized")) {
            apply(new Entry.Complete(id + suffix, null));
        }
    }

    private void restartAfterALapse(int staleLines, int further, boolean lapses, int rest) throws Exception {
        data = new DataFolder(root.resolve("data"), Identity.of(CHARTER, "b"));
        try (var claim = data.claim()) {
            long events;
            try (Consensus old = found()) {
                replace("first", staleLines > 1);
                replace("second", staleLines > 0);
                checkpoint();
                admit("further", "t", further, null);
                apply(new Entry.TermOver(0, Long.MAX_VALUE));
                admit("rest", "other", rest, null);
                events = apply(new Entry.Barrier()).books().tally().events();
            }
            CheckpointForgery.dropStaleShares(data);

            try (Consensus upgraded = lead()) {
                assertThat(upgraded.history().find("rest")).isNotNull();
                assertThat(upgraded.history().find("further").ending()).isEqualTo(lapses ? Lease.State.EXPIRED : null);
                assertThat(apply(new Entry.Barrier()).books().tally().events()).isEqualTo(events);
            }
        }
        assertThat(fault).isNull();
    }

    /** A stale line's replacement finds the share taken, and comes on to it at a renewal. */
    private void replace(String line, boolean stale) throws Exception {
        admit(line + "-old", "t", 8, null);
        for (int filler = 0; stale && filler < 10; filler++) {
            admit(line + filler, "t", 4, null);
        }
        assertThat(admit(line, "t", 12, line + "-old").onShare()).isEqualTo(!stale);
        for (int filler = 0; stale && filler < 10; filler++) {
            apply(new Entry.Complete(line + filler, null));
        }
        assertThat(apply(new Entry.Renew(line)).held().get(0).onShare()).isTrue();
    }

    private void checkpoint() throws Exception {
        apply(new Entry.Note(new double[40_000]));
        TestCell.awaitTrue(() -> {
            try {
                return new Checkpoints(data).latestPosition() != null;
            } catch (IOException failed) {
                throw new UncheckedIOException(failed);
            }
        });
    }

    private Consensus found() throws Exception {
        data.redeem(Files.createFile(root.resolve("ticket")));
        lead();
        apply(new Entry.Lent(QUOTA, 1, 100_000));
        apply(new Entry.OpenShares(CHARTER.version(), List.of(QUOTA)));
        return consensus;
    }

    private Consensus start() throws Exception {
        NodeConfig config = new NodeConfig(
                "r",
                NodeConfig.Role.REPLICA,
                "s1",
                "b",
                data.root().toString(),
                new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:1", "127.0.0.1:" + Ports.free()),
                CHARTER,
                List.of(),
                null);
        consensus = new Consensus(
                config,
                Members.of(config, CHARTER.cells().get(1)),
                data,
                Snapshot.founding(CHARTER, 1),
                new RaftTuning(100_000, 6, Duration.ofHours(1), 16 << 20),
                this);
        consensus.start();
        consensus.witnessesHeard(Hearing.ENOUGH);
        return consensus;
    }

    private Consensus lead() throws Exception {
        start();
        TestCell.awaitTrue(() -> consensus.leadingTerm() != Consensus.NOT_LEADING);
        epoch = Epochs.next(consensus.leadingTerm(), epoch);
        seq = 0;
        commit(Batch.opening(epoch, 0));
        return consensus;
    }

    private static Entry.Admit admission(String id, String tenant, double cores, String replaces) {
        Query query = Query.of(id, 10, List.of(Input.of(List.of("s1"), 1, cores)))
                .withTenant(tenant)
                .withReplaces(replaces);
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "s1", List.of("s1"), List.of("s1"))),
                new Placement.Reserved(Map.of("s1", Math.round(cores * 1000)), Map.of()),
                0);
        return new Entry.Admit(query, new Decision.Admission(id, placement, 0, 1));
    }

    private Snapshot.HeldLease admit(String id, String tenant, double cores, String replaces) throws Exception {
        Applied result = apply(admission(id, tenant, cores, replaces));
        assertThat(result.outcomes().get(0)).isInstanceOf(Outcome.Found.class);
        return result.held().get(0);
    }

    private Applied apply(Entry entry) throws Exception {
        return commit(new Batch(epoch, ++seq, 0, List.of(entry)));
    }

    private Applied commit(Batch batch) throws Exception {
        consensus.propose(batch);
        Applied next;
        do {
            next = applied.poll(1, TimeUnit.MINUTES);
        } while (next.epoch() != epoch);
        return next;
    }

    @Override
    public void applied(Applied result) {
        applied.add(result);
    }

    @Override
    public void failed(Throwable cause) {
        fault = fault == null ? cause : fault;
        failureMayReturn.join();
    }

    @Override
    public boolean has(Capability capability) {
        return false;
    }

    @Override
    public boolean estateIsCalm() {
        return true;
    }

    @Override
    public void lost(long doubtful) {}

    @Override
    public void leadChanged() {}

    @Override
    public void historyReplaced() {
        replacedHistories.incrementAndGet();
    }

    @Override
    public void entryWanted() {}
}
