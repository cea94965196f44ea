package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is borrowed of a resource that has moved rests on its heir's terms too. */
class CosignersTest {
    private static final List<String> EUROPE = List.of("eu0", "eu1", "eu2", "eu3");

    private Regions regions = new Regions();

    @Test
    void aLongLeaseThatWasRenewedAfterTheMoveKeepsItsRoomAndNoLonger() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(300));
        regions.move(AP, EUROPE, List.of(), null);
        assertThat(regions.keeps(id, 40)).isTrue();
        assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(295);
        loseBothAndFenceTheLender();

        regions.stage.runFor(293);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 121))).isFalse();
        regions.stage.runFor(25);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isTrue();
    }

    @Test
    void aBorrowerThatCannotReachTheHeirStopsThoughItsLenderAnswers() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, EUROPE, List.of(), null);
        regions.cutOff(AP);

        assertThat(regions.keeps(id, 75)).isTrue();
        assertThat(regions.keeps(id, 20)).isFalse();
    }

    @Test
    void anHeirThatIsAwayFromTheStartBindsNobody() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.cutOff(AP);
        regions.move(AP, EUROPE, List.of(), null);
        assertThat(regions.keeps(id, 150)).isTrue();
    }

    @Test
    void norDoesOneThatWasFencedInTime() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, EUROPE, List.of(), null);
        regions.loseAndFence(AP);
        assertThat(regions.keeps(id, 150)).isTrue();
    }

    /** The holder of a lease that was replaced may not have heard of that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAFormerHeirPromisedWholeOutlastsALapse(boolean replaced) {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(300));
        regions.move(NA, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        regions.stage.runFor(250);
        assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(299);
        if (replaced) {
            regions.admit(regions.pinned(NA, "na1", 1).withLeaseS(300).withReplaces(id));
        }
        regions.move(AP, EUROPE, List.of(), null);
        regions.cutOff(AP);
        regions.stage.runFor(120);
        regions.stage.world.network().heal();

        regions.stage.runFor(170);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 121))).isFalse();
        regions.stage.runFor(15);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isTrue();
    }

    /** The site has moved on from ap, whose term is still needed. No replacement may rest on that term alone. */
    @ParameterizedTest
    @CsvSource({"20, 600, 100", "5, 600, 100", "5, 30, 100", "20, 600, 10"})
    void aResizeLosesNoPromiseToAnEarlierHeirThatIsAway(int cores, int leaseS, int awayS) {
        String old = regions.admit(regions.pinned(NA, "eu1", 10).withLeaseS(600));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.renew(old);
        moveBackAndLoseTheFirstHeirBeforeItIsLeft();
        regions.stage.runFor(awayS);

        String next = regions.admit(
                regions.pinned(NA, "eu1", cores).withLeaseS(leaseS).withReplaces(old));
        assertThat(regions.keeps(next, 200)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 600})
    void norAtAFullSite(int leaseS) {
        String old = regions.admit(regions.pinned(NA, "eu1", 320).withLeaseS(600));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.renew(old);
        moveBackAndLoseTheFirstHeirBeforeItIsLeft();
        regions.stage.runFor(100);

        QueryRecord next =
                regions.submit(regions.pinned(NA, "eu1", 5).withLeaseS(leaseS).withReplaces(old));
        assertThat(next.mayRun()).isEqualTo(leaseS == 600);
        assertThat(regions.keeps(next.mayRun() ? next.id() : old, 200)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20, 600, 100", "5, 600, 100", "5, 30, 100", "20, 600, 10"})
    void norToOneThatIsLostWellAfterTheSecondMove(int cores, int leaseS, int awayS) {
        String old = regions.admit(regions.pinned(NA, "eu1", 10).withLeaseS(600));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.move(EU, List.of("eu1"), List.of(), null);
        regions.renew(old);
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(awayS);

        String next = regions.admit(
                regions.pinned(NA, "eu1", cores).withLeaseS(leaseS).withReplaces(old));
        assertThat(regions.keeps(next, 200)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 600})
    void norToSuchAnHeirAtAFullSite(int leaseS) {
        String old = regions.admit(regions.pinned(NA, "eu1", 320).withLeaseS(600));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.move(EU, List.of("eu1"), List.of(), null);
        regions.renew(old);
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(100);

        QueryRecord next =
                regions.submit(regions.pinned(NA, "eu1", 5).withLeaseS(leaseS).withReplaces(old));
        assertThat(next.mayRun()).as("the lease no longer rests on that heir").isTrue();
        assertThat(regions.keeps(next.id(), 200)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 2, 8})
    void aShrinkJustAfterItsOwnerIsLostKeepsItsPromise(double afterS) {
        String old = regions.admit(regions.pinned(NA, "ap1", 10).withLeaseS(600));
        regions.renew(old);
        regions.stage.runFor(1);
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(afterS);

        String next = regions.admit(regions.pinned(NA, "ap1", 5).withLeaseS(600).withReplaces(old));

        assertThat(regions.keeps(next, 200)).as("the lease goes on").isTrue();
    }

    @ParameterizedTest
    @CsvSource({"12, 600", "5, 30"})
    void aResizeThatASilentOwnerWouldHaveToPinIsRefused(int cores, int leaseS) {
        String old = regions.admit(regions.pinned(NA, "ap1", 10).withLeaseS(600));
        regions.stage.runFor(1);
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(2);

        assertThat(regions.reasonFor(
                        regions.pinned(NA, "ap1", cores).withLeaseS(leaseS).withReplaces(old)))
                .isEqualTo(Reasons.UNREACHABLE);
        assertThat(regions.keeps(old, 200)).as("the lease goes on").isTrue();
    }

    /** Whenever the owner is lost, the query goes on under the old lease or the new one. */
    @ParameterizedTest
    @ValueSource(doubles = {-0.3, 0, 0.03, 0.06, 0.1, 0.15, 0.2, 0.3})
    void aGrowthAtTheMomentOfItsOwnersLossKeepsALongPromise(double lostAfterS) {
        String old = regions.admit(regions.pinned(NA, "ap1", 10).withLeaseS(600));
        Query larger = regions.pinned(NA, "ap1", 12).withLeaseS(600).withReplaces(old);

        assertThat(regions.keeps(survivorOf(larger, lostAfterS), 200))
                .as("the lease goes on")
                .isTrue();
    }

    /** The cell's standing share has room for the smaller pair. */
    @ParameterizedTest
    @CsvSource({"10, 0, true", "10, -2, true", "200, 0, false", "200, -2, false"})
    void aGrowthAtTheLossOfItsQuotasOwnerKeepsItsLease(int cores, double lostAfterS, boolean admitted) {
        regions = new Regions(new TenantLimit("default", 300.0, null, null));
        if (regions.ownerOf(Resource.coreQuotaName("default")) != AP) {
            regions.move(AP, List.of(), List.of("default"), null);
        }
        regions.stage.runFor(10);
        String old = regions.admit(regions.pinned(NA, "na1", cores).withLeaseS(600));
        Query larger = regions.pinned(NA, "na1", cores + 2).withLeaseS(600).withReplaces(old);

        String survivor = survivorOf(larger, lostAfterS);

        assertThat(regions.keeps(survivor, 200)).as("the lease goes on").isTrue();
        assertThat(survivor).isEqualTo(admitted ? larger.id() : old);
    }

    /** The ID that is held once the replacement has been decided, if ap stops that long after it is submitted. */
    private String survivorOf(Query replacement, double lostAfterS) {
        regions.stage.runFor(1);
        if (lostAfterS > 0) {
            regions.stage.world.group(NA).leader().request(new Request.Submit(replacement, 10_000), answer -> {});
            regions.stage.runFor(lostAfterS);
        }
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(Math.max(0, -lostAfterS));
        String reason = regions.reasonFor(replacement);
        assertThat(reason).isIn("admitted", Reasons.UNREACHABLE);
        return reason.equals("admitted") ? replacement.id() : replacement.replaces();
    }

    @Test
    void anEarlierHeirThatIsAwayEndsNoLease() {
        String id = regions.admit(regions.pinned(NA, "eu1", 10).withLeaseS(30));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.move(EU, List.of("eu1"), List.of(), null);
        regions.stage.world.group(AP).stop();
        assertThat(regions.keeps(id, 150)).as("the lease goes on").isTrue();
    }

    @Test
    @KnownBug("NEW219")
    void theRoomComesBackIfBothAreLostAsSoonAsTheHeirHasTheMove() {
        regions.admit(regions.pinned(AP, "eu1", 200).withLeaseS(30));
        ReplicaGroup heir = regions.stage.world.group(NA);
        int resources = regions.estate().resourceCount();
        Assignment move = new Assignment(false, EUROPE, List.of(), null, null);
        heir.leader()
                .request(
                        new Request.Assign(
                                "na", move, regions.estate().charter().version()),
                        answer -> {});
        for (int steps = 0; steps < 300 && heir.books().custody().settledResources() == resources; steps++) {
            regions.stage.runFor(0.01);
        }
        regions.stage.world.group(AP).stop();
        regions.loseAndFence(EU);
        regions.move(NA, List.of(), List.of(), 30);
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(NA, "eu1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @Test
    void aStandingShareOfAMovedQuotaNeitherLapsesNorIsGivenAway() {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(EU, List.of(), List.of("default"), null);
        regions.stage.runFor(10);
        String id = regions.admit(regions.pinned(NA, "na1", 40).withLeaseS(30));
        regions.move(AP, List.of(), List.of("default"), null);
        regions.stage.runFor(10);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(2);
        regions.cutOff(NA);
        regions.stage.runFor(2);
        assertThat(regions.ask(AP, new Request.Fence("eu"))).isInstanceOf(Answer.Synced.class);

        assertThat(regions.keeps(id, 150)).isTrue();
        assertThat(regions.fits(regions.pinned(AP, "ap1", 61))).isFalse();
    }

    private void moveBackAndLoseTheFirstHeirBeforeItIsLeft() {
        int closed = regions.estate().resourceIndex("eu1");
        ReplicaGroup first = regions.stage.world.group(AP);
        Assignment move = new Assignment(false, List.of("eu1"), List.of(), null, null);
        regions.stage
                .world
                .group(NA)
                .leader()
                .request(
                        new Request.Assign(
                                "eu", move, regions.estate().charter().version()),
                        answer -> {});
        for (int steps = 0; steps < 300 && first.books().estate().isOpen(closed); steps++) {
            regions.stage.runFor(0.01);
        }
        regions.stage.runFor(0.1); // It says that it has the move.
        first.stop();
        regions.stage.runFor(1);
        assertThat(regions.stage.world.group(NA).books().loans().terms().inheritedBy(AP))
                .isNotEmpty();
    }

    private void loseBothAndFenceTheLender() {
        regions.stage.world.group(NA).stop();
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(2);
        assertThat(regions.ask(AP, new Request.Fence("eu"))).isInstanceOf(Answer.Synced.class);
    }
}
