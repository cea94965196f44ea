package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Amendment;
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
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.CheckpointForgery;
import dev.tollgate.replica.store.Checkpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real replicas open the folders of a cell whose log the test has written as 0.4.0 would. The cell has a standing share of 50
 * cores of a quota, whose owner has been fenced. A checkpoint of 0.4.0 does not say whether a line in which 12 cores have
 * replaced 8 counts for 12 or for 20, so nor whether a further 35 outlast a lapse.
 */
class OldDataTest {
    private static final int SITE_CORES = 32_000;
    private static final int SHARE_CORES = 50;
    private static final int LARGE_NOTE = 40_000;

    @TempDir
    Path root;

    private ClusterConfig charter;
    private TestCell cell;
    private OldRelease release;

    @AfterEach
    void stop() {
        cell.close();
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 31988", "false, 31953"})
    void aLeaseInDoubtEndsAndEveryAdmissionIsKept(boolean lapsed, int restCores) throws Exception {
        found(1);
        lapseBesideALine(lapsed);
        admit("rest", "other", restCores, null);
        release.stop();

        cell.startAll();

        assertThat(leaseAfter(new Request.Renew("further@s0")).state()).isEqualTo(Lease.State.EXPIRED);
        assertThat(leaseAfter(new Request.Renew("rest@s0")).state()).isEqualTo(Lease.State.HELD);
        assertThat(reservedCores()).isEqualTo(12 + 35 + restCores);
        awaitCheckpointAtTheNewLevel(0);
        cell.stopAll();
        cell.startAll();
        assertThat(leaseAfter(new Request.Complete("further@s0", null, null)).state())
                .isEqualTo(Lease.State.EXPIRED);
        assertThat(reservedCores()).isEqualTo(12 + restCores);
    }

    /** No search among the 1,048,576 ways to count these lines could find the one that takes the whole log. */
    @Test
    void everyAdmissionIsKeptHoweverManyLinesAreInDoubt() throws Exception {
        int lines = 20;
        found(1);
        for (int line = 0; line < lines; line++) {
            boolean countsTwice = line < lines / 2;
            admit("old" + line, "t", 0.5, null);
            admit("filler" + line, "t", countsTwice ? SHARE_CORES - 1.5 * line - 0.5 : 1, null);
            assertThat(admit("line" + line, "t", 1, "old" + line).onShare()).isEqualTo(!countsTwice);
            release.apply(new Entry.Complete("filler" + line + "@s0", null));
            release.apply(new Entry.Renew("line" + line + "@s0"));
        }
        release.checkpoint(LARGE_NOTE, 0);
        List<String> admitted = new ArrayList<>();
        for (int twice = lines / 2; twice > 0; twice--) {
            double left = SHARE_CORES - lines - 0.5 * twice;
            assertThat(admit("kept" + twice, "t", left, null).onShare()).isTrue();
            assertThat(admit("lapsed" + twice, "t", 0.5, null).onShare()).isFalse();
            release.apply(new Entry.TermOver(0, Long.MAX_VALUE));
            admit("rest" + twice, "other", SITE_CORES - lines - left, null);
            admit("resized" + twice, "t", left, "kept" + twice);
            for (String id : List.of("rest", "kept", "resized")) {
                release.apply(new Entry.Complete(id + twice + "@s0", null));
                admitted.add(id + twice + "@s0");
            }
            release.apply(new Entry.Complete("old" + (twice - 1) + "@s0", null));
        }
        release.stop();

        cell.startAll();

        assertThat(admitted)
                .allSatisfy(id ->
                        assertThat(leaseAfter(new Request.Get(id)).state()).isEqualTo(Lease.State.COMPLETED));
    }

    /** Those with a checkpoint from after the lapse know which leases ended, and the others do not. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replicasWhoseCheckpointsDifferComeToOneLedger(int withALaterCheckpoint) throws Exception {
        found(3, withALaterCheckpoint);
        lapseBesideALine(false);
        for (int replica = 0; replica < withALaterCheckpoint; replica++) {
            release.checkpoint(LARGE_NOTE / 4, replica);
        }
        admit("rest", "other", 100, null);
        release.stop();
        cell.mayPart.addAll(List.of(0, 1, 2));

        cell.startAll();

        Lease.State answered = leaseAfter(new Request.Renew("further@s0")).state();
        TestCell.awaitTrue(() -> cell.mayPart.stream()
                        .map(cell::get)
                        .map(TestCell::history)
                        .distinct()
                        .count()
                == 1);
        cell.awaitAgreement();
        cell.stop(cell.leader());
        assertThat(leaseAfter(new Request.Renew("further@s0")).state()).isEqualTo(answered);
        assertThat(leaseAfter(new Request.Renew("rest@s0")).state()).isEqualTo(Lease.State.HELD);
        assertThat(reservedCores()).isEqualTo(12 + 35 + 100);
    }

    /** The running replicas stand for 0.5.0, which raised the level and has yet to take a checkpoint. */
    @Test
    void aReplicaThatRollsWithOldRecordsAfterItsCheckpointTakesItsCellsLedger() throws Exception {
        found(3);
        lapseBesideALine(false);
        release.apply(new Entry.Amend(new Amendment(charter, List.of("far")).raise(FeatureLevel.FOUR)));
        int rolled = (release.replicas.indexOf(release.leader) + 1) % 3;
        awaitCheckpointAtTheNewLevel(rolled);
        release.replicas.get(rolled).close();
        FileUtils.deleteFully(checkpointOf(rolled).folder());
        CheckpointForgery.dropStaleShares(release.folders.get(rolled));
        assertThat(checkpointOf(rolled).ledger().charter().featureLevel()).isEqualTo(FeatureLevel.THREE);
        cell.mayPart.add(rolled);

        release.replicas.set(rolled, release.start(rolled, false));

        TestCell.awaitTrue(() -> {
            release.apply(new Entry.Barrier());
            return Files.exists(cell.folder(rolled).resolve("parted"))
                    && release.replicas.get(rolled).obstacle() == null;
        });
        assertThat(release.replicas.get(rolled).history().find("further@s0").ending())
                .isNull();
        release.stop();
    }

    @Test
    void aReplicaThatGetsALeasesReplacementAfterItHasAppliedTheLapseKeepsBoth() throws Exception {
        found(1);
        lapseBesideALine(false);
        release.leader.close();
        release.replicas.set(0, release.start(0, false));
        release.apply(new Entry.Barrier());
        assertThat(release.leader.history().find("further@s0").ending()).isEqualTo(Lease.State.EXPIRED);

        admit("resized", "t", 36, "further");

        assertThat(release.leader.history().find("further@s0").ending()).isEqualTo(Lease.State.COMPLETED);
        release.stop();
    }

    @Test
    void aReplicaClosesThoughTheCloseOvertakesItsFailureToApply() throws Exception {
        found(1);
        release.failureMayReturn = new CompletableFuture<>();
        release.applyingFails = true;
        release.leader.propose(new Batch(release.epoch, ++release.seq, 0, List.of(new Entry.Barrier())));
        TestCell.awaitTrue(() -> release.fault != null);
        FutureTask<Void> closing = new FutureTask<>(() -> {
            release.leader.close();
            return null;
        });
        Thread closer = new Thread(closing);
        closer.setDaemon(true);
        closer.start();
        TestCell.awaitTrue(() -> isIn(closer, "prepareToClose") || isIn(closer, "shutdownAndWait"));

        release.failureMayReturn.complete(null);

        TestCell.awaitTrue(closing::isDone);
        closing.get();
        release.claims.get(0).close();
    }

    private static boolean isIn(Thread thread, String method) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    /** A line counts twice if its replacement finds the share taken, and comes on to it at a renewal. */
    private void lapseBesideALine(boolean countsTwice) {
        admit("old", "t", 8, null);
        admit("filler", "t", countsTwice ? 40 : 1, null);
        assertThat(admit("line", "t", 12, "old").onShare()).isEqualTo(!countsTwice);
        release.apply(new Entry.Complete("filler@s0", null));
        release.apply(new Entry.Renew("line@s0"));
        release.checkpoint(LARGE_NOTE, 0, 1, 2);
        assertThat(admit("further", "t", 35, null).onShare()).isEqualTo(!countsTwice);
        release.apply(new Entry.TermOver(0, Long.MAX_VALUE));
    }

    private Lease leaseAfter(Request request) {
        Answer answer = cell.ask(request);
        return answer instanceof Answer.Conflict conflict
                ? conflict.record().lease()
                : ((Answer.Recorded) answer).record().lease();
    }

    private long reservedCores() {
        return cell.get(cell.leader()).ledger().reserved()[new Estate(charter).siteIndex("s0")] / 1000;
    }

    private void awaitCheckpointAtTheNewLevel(int replica) {
        TestCell.awaitTrue(() -> {
            try {
                return checkpointOf(replica).ledger().charter().featureLevel() >= FeatureLevel.FOUR;
            } catch (IOException | UncheckedIOException beingReplaced) {
                return false;
            }
        });
    }

    private Checkpoint checkpointOf(int replica) throws IOException {
        return new Checkpoints(release.folders.get(replica)).latest();
    }

    private void found(int replicas) throws Exception {
        found(replicas, 0);
    }

    private void found(int replicas, int eager) throws Exception {
        Topology line = Samples.charter(4).topology();
        List<String> sites = List.of("s0", "s1", "s2");
        charter = ClusterConfig.found(
                        new Topology(line.sites(), line.links(), List.of(new TenantLimit("t", 100.0, null, null))),
                        List.of(
                                new Cell("far", List.of("s3"), List.of("s3")),
                                new Cell("eu", sites, sites.subList(0, replicas))))
                .foundedAt(FeatureLevel.THREE);
        cell = new TestCell(root, replicas, TestCell.PLAIN, TestCell.DIRECT);
        cell.refound(config -> charter);
        release = new OldRelease(cell, replicas, eager);
        int quota = new Estate(charter).resourceIndex(Resource.coreQuotaName("t"));
        assertThat(new Estate(charter).resource(quota).owner()).isZero();
        release.apply(new Entry.Lent(quota, 1, 100_000));
        release.apply(new Entry.OpenShares(charter.version(), List.of(quota)));
        release.apply(new Entry.Fence(0));
    }

    private Snapshot.HeldLease admit(String key, String tenant, double cores, String replaces) {
        Query query = Query.of(key + "@s0", 10, List.of(Input.of(List.of("s0"), 1, cores)))
                .withTenant(tenant)
                .withLeaseS(600)
                .withReplaces(replaces == null ? null : replaces + "@s0");
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "s0", List.of("s0"), List.of("s0"))),
                new Placement.Reserved(Map.of("s0", Math.round(cores * 1000)), Map.of()),
                0);
        Applied result = release.apply(new Entry.Admit(query, new Decision.Admission(query.id(), placement, 0, 1)));
        assertThat(result.outcomes().get(0)).isInstanceOf(Outcome.Found.class);
        return result.held().get(0);
    }
}
