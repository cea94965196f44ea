package dev.tollgate.ledger.migration;

import static dev.tollgate.ledger.migration.OldCell.LAPSE;
import static dev.tollgate.ledger.migration.OldCell.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.migration.OldCell.Checkpoint;
import dev.tollgate.ledger.migration.OldCell.Migrated;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Lease;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoint does not say whether a line counts for 12 or 20 of the share of 50, so nor whether a further 35 fit. */
class LedgerMigrationTest {
    private static final Entry RAISE =
            new Entry.Amend(new Amendment(OldCell.CHARTER, List.of()).raise(FeatureLevel.FOUR));

    private final OldCell old = new OldCell();
    private Checkpoint checkpoint;

    private void lapseBeside(boolean countsTwice, int furtherCores) {
        old.line("line", countsTwice);
        checkpoint = old.checkpoint();
        old.admit("further", "t", furtherCores, null);
        old.apply(LAPSE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaseInDoubtKeepsItsRoomButCannotRenew(boolean lapsed) {
        lapseBeside(lapsed, 35);
        assertThat(old.history.find("further").ending()).isEqualTo(lapsed ? Lease.State.EXPIRED : null);

        Migrated now = old.migrate(checkpoint);
        now.open();

        assertThat(apply(now, new Entry.Renew("further"))).isEqualTo(new Outcome.Settled(Lease.State.EXPIRED));
        assertThat(apply(now, OldCell.admission("next", "other", 54, null))).isInstanceOf(Outcome.Refused.class);
        assertThat(now.migration().takeRemnant().ended()).containsExactly("further");
        apply(now, new Entry.Complete("further", null));
        assertThat(reservedCores(now.ledger())).isEqualTo(12);
    }

    @Test
    void anAdmissionIntoTheRoomOfALapsedLeaseIsKept() {
        lapseBeside(true, 35);
        assertThat(old.admit("rest", "other", 88, null)).isTrue();

        Migrated now = old.migrate(checkpoint);
        now.open();

        assertThat(now.history().events()).isEqualTo(old.history.events());
        assertThat(apply(now, new Entry.Renew("rest"))).isInstanceOf(Outcome.Found.class);
    }

    @Test
    void aLoanOfThatRoomIsKept() {
        lapseBeside(true, 35);
        old.apply(new Entry.Lent(SITE, 0, 88_000));

        Migrated now = old.migrate(checkpoint);

        assertThat(now.open().books().loans().lent(SITE, 0)).isEqualTo(88_000);
    }

    @Test
    void aLeaseThatWasLaterReplacedHadNotLapsed() {
        lapseBeside(false, 35);
        assertThat(old.admit("resized", "t", 36, "further")).isTrue();

        Migrated now = old.migrate(checkpoint);

        assertThat(now.history().events()).isEqualTo(old.history.events());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementThatLostARaceWithTheLapseCostsNoLaterAdmission(boolean isRejected) {
        lapseBeside(true, 35);
        if (isRejected) {
            assertThat(old.admit("late", "t", 35, "further")).isFalse();
        } else {
            old.apply(OldCell.admission("late", "t", 35, "further"));
        }
        assertThat(old.admit("rest", "other", 88, null)).isTrue();

        Migrated now = old.migrate(checkpoint);

        assertThat(now.history().find("rest").decision()).isInstanceOf(Decision.Admission.class);
        assertThat(now.history().find("late").decision() instanceof Decision.Rejection)
                .isEqualTo(isRejected);
    }

    @Test
    void anAdmissionThatALaterRejectionOverrulesIsNotKept() {
        lapseBeside(false, 35);
        assertThat(old.admit("rest", "other", 88, null)).isFalse();

        assertThat(old.migrate(checkpoint).history().find("rest")).isEqualTo(old.history.find("rest"));
    }

    @Test
    @KnownBug("MA17")
    void anAdmissionThatWasRefusedAndThenCancelledIsNotKept() {
        lapseBeside(false, 35);
        old.apply(OldCell.admission("rest", "other", 88, null));
        old.apply(new Entry.Cancel("rest"));

        assertThat(old.migrate(checkpoint).history().find("rest")).isEqualTo(old.history.find("rest"));
    }

    @Test
    void aReplicaThatGetsThatRejectionLateStartsAgain() {
        lapseBeside(false, 35);
        old.admit("rest", "other", 88, null);
        Batch rejection = old.log.remove(old.log.size() - 1);

        Migrated now = old.migrate(checkpoint);
        assertThat(now.migration().mustStartAgain()).isFalse();
        old.log.add(rejection);

        assertThat(now.migration().mustStartAgain()).isTrue();
    }

    @Test
    void theRoomIsKeptForAsLongAsTheOldLeaderRenewedIt() {
        lapseBeside(false, 35);
        for (int renewal = 0; renewal < 3; renewal++) {
            old.apply(ticks(20));
            old.apply(new Entry.Renew("further"));
        }
        Migrated now = old.migrate(checkpoint);
        now.open();

        apply(now, ticks(30));
        assertThat(reservedCores(now.ledger())).isEqualTo(35);
        apply(now, ticks(1));
        assertThat(reservedCores(now.ledger())).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 39})
    void aLeaseThatFitsOrMissesByEitherCountIsNotInDoubt(int cores) {
        lapseBeside(true, cores);

        Migrated now = old.migrate(checkpoint);
        now.open();

        assertThat(now.migration().takeRemnant()).isNull();
        assertThat(now.history().events()).isEqualTo(old.history.events());
        assertThat(reservedCores(now.ledger())).isEqualTo(reservedCores(old.ledger));
    }

    @Test
    void aLeaseThatOnlyTheOldLeaderMayHaveRestedOnTheShareKeepsItsRoom() {
        old.line("line", true);
        checkpoint = old.checkpoint();
        old.admit("large", "t", 35, null);
        old.admit("small", "t", 20, null);

        Migrated now = old.migrate(checkpoint);
        now.open();
        apply(now, LAPSE);

        assertThat(now.ledger().snapshot().replaced())
                .extracting(kept -> kept.lease().id())
                .contains("small");
    }

    /** Such a replica applies the log beside those of 0.5.0, which took the checkpoint's own count if all admissions fitted. */
    @Test
    void withoutALapseALogThatTheLastReleaseRaisedGivesThatReleasesLedger() {
        old.line("line", false);
        checkpoint = old.checkpoint();
        old.admit("large", "t", 35, null);
        old.admit("small", "t", 20, null);
        old.apply(RAISE);
        old.apply(LAPSE);

        Migrated now = old.migrate(checkpoint);

        assertThat(now.migration().isDone()).isTrue();
        now.open();
        old.ledger.apply(Batch.opening(2, 0));
        assertThat(now.ledger().digest()).isEqualTo(old.ledger.digest());
    }

    @Test
    void whatTheLastReleaseAdmittedAtLevelFourIsKept() {
        lapseBeside(true, 35);
        old.apply(RAISE);
        assertThat(old.admit("rest", "other", 88, null)).isTrue();

        Migrated now = old.migrate(checkpoint);
        assertThat(now.migration().hasDoubts()).isTrue();
        now.open();

        assertThat(now.migration().isDone()).isTrue();
        assertThat(now.history().events()).isEqualTo(old.history.events());
    }

    @Test
    void fromAnyCheckpointOfARandomLogEveryDecisionAndPromiseIsKept() {
        int withARemnant = 0;
        for (int seed = 0; seed < 1500; seed++) {
            OldCell cell = new OldCell();
            List<String> ids = new ArrayList<>();
            for (Checkpoint from : runAtRandom(cell, new Random(seed), ids)) {
                Migrated now = cell.migrate(from);
                now.open();
                LedgerMigration.Remnant remnant = now.migration().takeRemnant();
                assertKeepsAll(cell, now, ids, remnant, "seed " + seed + ", batch " + from.batches());
                withARemnant += remnant == null ? 0 : 1;
            }
        }
        assertThat(withARemnant).isGreaterThan(200);
    }

    private static List<Checkpoint> runAtRandom(OldCell cell, Random random, List<String> ids) {
        List<Checkpoint> checkpoints = new ArrayList<>();
        cell.line("line", random.nextBoolean());
        ids.addAll(List.of("line", "line-old"));
        for (int step = 0; step < 80; step++) {
            if (step % 20 == 0) {
                checkpoints.add(cell.checkpoint());
            }
            List<Snapshot.HeldLease> held = cell.ledger.snapshot().leases();
            String some = held.isEmpty() || random.nextInt(4) == 0
                    ? ids.get(random.nextInt(ids.size()))
                    : held.get(random.nextInt(held.size())).id();
            String id = "q" + step;
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> cell.admit(id, "t", 1 + random.nextInt(20), null);
                case 3 -> cell.admit(id, "other", 1 + random.nextInt(60), null);
                case 4, 5 -> cell.admit(id, "t", 1 + random.nextInt(20), some);
                case 6, 7 -> cell.apply(new Entry.Renew(some));
                case 8, 9 -> cell.apply(new Entry.Complete(some, null));
                case 10 -> cell.apply(ticks(random.nextInt(8)));
                default -> cell.apply(LAPSE);
            }
            if (cell.history.find(id) != null) {
                ids.add(id);
            }
        }
        return checkpoints;
    }

    private static void assertKeepsAll(
            OldCell cell, Migrated now, List<String> ids, LedgerMigration.Remnant remnant, String where) {
        for (String id : ids) {
            assertThat(now.history().find(id).decision())
                    .as("%s at %s", id, where)
                    .isEqualTo(cell.history.find(id).decision());
        }
        Snapshot before = cell.ledger.snapshot();
        Snapshot after = now.ledger().snapshot();
        assertThat(after.leases())
                .extracting(Snapshot.HeldLease::id)
                .as("no lease comes back at %s", where)
                .isSubsetOf(before.leases().stream().map(Snapshot.HeldLease::id).toList());
        for (Snapshot.HeldLease promised : allOf(before).toList()) {
            assertThat(allOf(after))
                    .as("%s keeps its room at %s", promised.id(), where)
                    .anyMatch(kept -> kept.id().equals(promised.id()) && kept.deadlineMs() >= promised.deadlineMs());
        }
        int same = remnant == null ? cell.history.events().size() : (int) remnant.sameUpToSeq();
        assertThat(now.history().events().subList(0, same))
                .as(where)
                .isEqualTo(cell.history.events().subList(0, same));
        assertThat(new Ledger(after, now.history()).digest())
                .as("a restart at %s", where)
                .isEqualTo(now.ledger().digest());
    }

    private static Stream<Snapshot.HeldLease> allOf(Snapshot stored) {
        return Stream.concat(
                stored.leases().stream(), stored.replaced().stream().map(Snapshot.ReplacedLease::lease));
    }

    private static Entry[] ticks(int seconds) {
        return Collections.nCopies(4 * seconds, new Entry.Tick(Ledger.MAX_TICK_MS))
                .toArray(Entry[]::new);
    }

    private static Outcome apply(Migrated now, Entry... entries) {
        long seq = now.ledger().snapshot().log().batchSeq() + 1;
        Applied applied = now.ledger().apply(new Batch(2, seq, 0, List.of(entries)));
        return applied.outcomes().get(0);
    }

    private static long reservedCores(Ledger ledger) {
        return ledger.books().reserved()[SITE] / 1000;
    }
}
