package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell that reaches nothing but its own clients runs on while it is restored. */
class GraceTest {
    private static final int GRACE_S = 60;
    private static final long SEEDS = 12;

    @ParameterizedTest
    @ValueSource(ints = {20, 3600})
    void itsSiteIsGivenOutOnlyOnceItsHolderHasStopped(int leaseS) {
        Regions regions = new Regions();
        ReplicaGroup old = archiving(regions);
        String id = regions.admit(regions.pinned(Regions.EU, "eu1", 300).withLeaseS(leaseS));
        Estate before = regions.estate();
        ArchivedCell history = ArchivedCell.of("eu", Regions.EU, 0, old.books().lastSeq());
        cutOff(regions, old);
        assertThat(regions.keeps(id, GRACE_S - 10)).as("within its grace").isTrue();
        regions.stage.runFor(12);

        regions.ask(Regions.NA, new Request.Fence("eu"));
        regions.stage.runFor(3);
        Assignment restore = new Assignment(true, before.cells().get(Regions.EU).sites(), List.of(), null, 0, history);
        Answer added = regions.ask(
                Regions.NA, new Request.Assign("eu-2", restore, before.charter().version()));
        regions.stage.world.addCell(((Answer.Synced) added).charter());
        regions.stage.runFor(5);
        Answer renewal = regions.ask(Regions.EU, new Request.Renew(id));

        assertThat(regions.fits(regions.pinned(Regions.NA, "eu1", 300))).isTrue();
        assertThat(renewal).isInstanceOf(Answer.Unavailable.class);
    }

    /** The fence gives it back, however long the new generation withholds its sites. */
    @Test
    void itsShareOfAQuotaIsNotUsedTwice() {
        Regions regions = new Regions(new TenantLimit("t", 90.0, null, null));
        ReplicaGroup old = archiving(regions);
        assertThat(regions.ownerOf(Resource.coreQuotaName("t"))).isNotEqualTo(Regions.EU);
        regions.stage.runFor(10);
        String id = regions.admit(
                regions.pinned(Regions.EU, "eu1", 10).withTenant("t").withLeaseS(20));
        cutOff(regions, old);
        boolean kept = regions.keeps(id, GRACE_S + 5);
        regions.ask(Regions.NA, new Request.Fence("eu"));
        kept |= regions.keeps(id, 150);
        regions.stage.runFor(kept ? 0 : 150);

        Query whole = regions.pinned(Regions.NA, "na1", 90).withTenant("t");
        assertThat(regions.fits(whole)).isTrue();
        assertThat(kept).isFalse();
    }

    @Test
    void aCellWithNoArchiveNeedsNoGrace() {
        Regions regions = new Regions();
        regions.stage.world.group(Regions.EU).archive().withholdGrace(0);

        assertThat(regions.keeps(
                        regions.admit(regions.pinned(Regions.EU, "eu1", 1).withLeaseS(20)), 30))
                .isTrue();
    }

    @Test
    void seedsInWhichItNeverHearsOfItsRestoreKeepEveryPromise() {
        for (long seed = 1; seed <= SEEDS; seed++) {
            try {
                assertThat(Simulation.outwaiting(seed).run(null).counts()).containsKey(Restores.OUTWAITED);
            } catch (RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure, failure);
            }
        }
    }

    @Test
    void aCellThatOverstaysItsGraceIsCaught() {
        Tampering bug = new Tampering() {
            @Override
            public double graceLeftS(double seconds) {
                return Double.POSITIVE_INFINITY;
            }
        };

        assertThat(LongStream.rangeClosed(1, 200)
                        .anyMatch(seed ->
                                PlantedBugsTest.catches(Simulation.outwaiting(seed), NeverOverbooked.class, bug)))
                .isTrue();
    }

    /** Its last look at the archive is now. */
    private static ReplicaGroup archiving(Regions regions) {
        ReplicaGroup old = regions.stage.world.group(Regions.EU);
        old.archive().uploadUpTo(0);
        regions.stage.runFor(1);
        old.archive().withholdGrace(GRACE_S * Scheduler.SECOND);
        return old;
    }

    private static void cutOff(Regions regions, ReplicaGroup old) {
        regions.stage.world.setMuted(old.cell(), true);
        old.leader().setHearsMessages(false);
    }
}
