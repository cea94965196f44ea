package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of a cell that no longer has a part in a loan should cost the others nothing. */
class LostPartiesTest {
    private Regions regions = new Regions();

    @ParameterizedTest
    @CsvSource({"2, 30", "2, 120", "0, 30", "0, 120"})
    void aLeaseOutlivesTheOldOwnerOfItsSite(int heir, int leaseS) {
        String id = regions.admit(regions.pinned(NA, "eu1", 10).withLeaseS(leaseS));
        regions.move(heir, List.of("eu1"), List.of(), null);
        regions.stage.world.group(EU).stop();

        assertThat(regions.keeps(id, 150)).as("the lease goes on").isTrue();
    }

    /** Only 40 cores fit the standing share. */
    @ParameterizedTest
    @ValueSource(ints = {40, 70})
    void aLeaseOutlivesTheOldOwnerOfItsQuota(int cores) {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(EU, List.of(), List.of("default"), null);
        String id = regions.admit(regions.pinned(NA, "na1", cores).withLeaseS(30));
        regions.move(AP, List.of(), List.of("default"), null);

        regions.stage.world.group(EU).stop();

        assertThat(regions.keeps(id, 150)).as("the lease goes on").isTrue();
        assertThat(regions.fits(regions.pinned(AP, "ap1", 101 - cores))).isFalse();
    }

    @Test
    void anOldOwnerThatReturnsAfterItsTermFreesNothingThatWasSignedOver() {
        String id = regions.admit(regions.pinned(NA, "ap1", 200).withLeaseS(30));
        regions.admit(regions.pinned(NA, "ap2", 1).withLeaseS(30));
        regions.move(EU, List.of("ap1"), List.of(), null);
        regions.cutOff(AP);
        assertThat(regions.keeps(id, 120)).isTrue();

        regions.stage.world.network().heal();

        assertThat(regions.keeps(id, 20)).isTrue();
        assertThat(regions.stage.world.group(NA).books().loans().terms().lapsesHeardFrom(AP))
                .isPositive();
        assertThat(regions.fits(regions.pinned(EU, "ap1", 121))).isFalse();
        regions.complete(id);
        regions.stage.runFor(2);
        assertThat(regions.fits(regions.pinned(EU, "ap1", 320))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aLostBorrowersRoomThatWasSignedOverIsBackWhenItsLeaseEnds(boolean fenced, boolean movedBack) {
        String id = regions.admit(regions.pinned(AP, "eu1", 200).withLeaseS(300));
        regions.move(NA, List.of("eu1"), List.of(), null);
        if (movedBack) {
            regions.move(EU, List.of("eu1"), List.of(), null);
        }
        regions.stage.runFor(200);
        assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(295);

        if (fenced) {
            regions.loseAndFence(AP);
        } else {
            regions.stage.world.group(AP).stop();
        }

        regions.stage.runFor(285);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 121))).isFalse();
        regions.stage.runFor(35);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 320))).isTrue();
        assertThat(regions.stage.world.group(EU).leader().peek().loans())
                .noneMatch(loan -> loan.borrower().equals("ap"));
    }

    /** Only the old owner is left to say when the room is free. A replacement may have made the lease longer. */
    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void theOldOwnerOutwaitsAFencedBorrowerWhoseLoanWasSignedOverToItself(int firstLeaseS) {
        String first = regions.admit(regions.pinned(AP, "eu1", 320).withLeaseS(firstLeaseS));
        regions.move(AP, List.of("eu1"), List.of(), null);
        QueryRecord next =
                regions.submit(regions.pinned(AP, "eu1", 320).withLeaseS(300).withReplaces(first));
        assertThat(next.lease().remainingS()).isGreaterThan(295);
        regions.cutOff(AP);
        regions.stage.runFor(250);
        double promisedS = regions.renew(next.id()).lease().remainingS();
        assertThat(promisedS).isCloseTo(Math.max(90, firstLeaseS), within(3.0));

        regions.loseAndFence(AP);

        regions.stage.runFor(promisedS - 5);
        assertThat(regions.stage.world.group(EU).leader().peek().loans())
                .anyMatch(loan -> loan.borrower().equals("ap"));
        regions.stage.runFor(10);
        assertThat(regions.stage.world.group(EU).leader().peek().loans())
                .noneMatch(loan -> loan.borrower().equals("ap"));
    }

    @Test
    void roomThatEndsWhileTheOldOwnerIsLostIsFreeAtOnce() {
        regions.admit(regions.pinned(NA, "eu1", 1).withLeaseS(600));
        String most = regions.admit(regions.pinned(NA, "eu1", 319).withLeaseS(600));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.stage.world.group(EU).stop();

        regions.complete(most);
        regions.stage.runFor(2);

        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isFalse();
        assertThat(regions.fits(regions.pinned(AP, "eu1", 319))).isTrue();
    }

    @Test
    void aLongLeaseThatHasEndedSinceTheMoveDelaysNoFence() {
        regions.admit(regions.pinned(AP, "eu1", 200).withLeaseS(30));
        String day = regions.admit(regions.pinned(AP, "eu1", 1).withLeaseS(86_400));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.complete(day);
        regions.stage.runFor(2);

        regions.loseAndFence(AP);
        regions.move(NA, List.of("eu1"), List.of(), 30);
        regions.stage.runFor(100);

        assertThat(regions.fits(regions.pinned(NA, "eu1", 320))).isTrue();
    }

    @Test
    void aLongLeaseGrowsAtItsOwnSiteThoughASilentOwnersCopyIsCheaper() {
        regions.admit(regions.pinned(NA, "na1", 290));
        regions.admit(regions.pinned(NA, "eu1", 1));
        String old = regions.admit(regions.pinned(NA, "na1", 2).withLeaseS(600));
        regions.stage.runFor(1);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(1.5);
        List<String> copies = List.of("na1", "eu1");
        Input either = new Input("", copies, 0, 4, 0, false, null, copies);

        QueryRecord larger = regions.submit(Query.of("larger@na0", 8, List.of(either))
                .withValue(1e9)
                .withLeaseS(600)
                .withReplaces(old));

        assertThat(larger.mayRun()).isTrue();
        assertThat(larger.lease().remainingS()).isGreaterThan(590);
    }

    @Test
    void aFencedBorrowersStandingShareThatWasSignedOverComesBack() {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(EU, List.of(), List.of("default"), null);
        regions.admit(regions.pinned(AP, "ap1", 40).withLeaseS(30));
        regions.move(NA, List.of(), List.of("default"), null);

        regions.loseAndFence(AP);
        regions.stage.runFor(100);

        assertThat(regions.fits(regions.pinned(NA, "na1", 100))).isTrue();
    }

    @Test
    void aReleaseIsAcknowledgedThoughTheOwnerHasJustBeenLost() {
        String id = regions.admit(regions.pinned(EU, "ap1", 320).withLeaseS(86_400));
        regions.stage.world.group(AP).stop();
        long sentAt = regions.stage.scheduler.now();

        regions.complete(id);

        assertThat(regions.stage.scheduler.now() - sentAt).isLessThan(Scheduler.SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRoomComesBackIfItsBorrowerIsLostJustAfterAnotherRequestHasShownTheRelease(boolean repeats) {
        String id = regions.admit(regions.pinned(EU, "ap1", 320).withLeaseS(86_400));
        regions.stage.runFor(10);
        regions.cutOff(AP);
        regions.stage.scheduler.after(Scheduler.micros(0.2), regions.stage.world.network()::heal);
        regions.stage.world.group(EU).leader().request(new Request.Complete(id, null), unheard -> {});
        regions.stage.runFor(0.1);

        regions.ask(id, repeats ? new Request.Complete(id, null) : new Request.Get(id));
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(AP, "ap1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRoomComesBackIfItsBorrowerIsLostJustAfterTheArchiveHasShownTheRelease(boolean submits) {
        Query query = regions.pinned(EU, "ap1", 320).withLeaseS(86_400);
        String id = regions.admit(query);
        ReplicaGroup borrower = regions.stage.world.group(EU);
        regions.stage.runFor(10);
        regions.cutOff(AP);
        regions.stage.scheduler.after(Scheduler.micros(0.4), regions.stage.world.network()::heal);
        borrower.leader().request(new Request.Complete(id, null), unheard -> {});
        regions.stage.runFor(0.1);
        long released = borrower.books().lastSeq();
        borrower.archive().uploadUpTo(released);
        regions.stage.runFor(0.2);
        assertThat(borrower.books().progress().archivedSeq()).isEqualTo(released);

        assertThat(regions.ask(id, submits ? new Request.Submit(query, 10_000) : new Request.Get(id)))
                .isInstanceOf(Answer.Recorded.class);
        borrower.stop();
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(AP, "ap1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @Test
    @KnownBug("NEW2484")
    void theRoomComesBackIfItsBorrowerIsLostJustAfterANewLeaderHasShownTheRelease() {
        String id = regions.admit(regions.pinned(EU, "ap1", 320).withLeaseS(86_400));
        regions.stage.runFor(10);
        regions.cutOff(AP);
        regions.stage.scheduler.after(Scheduler.micros(0.3), regions.stage.world.network()::heal);
        regions.stage.world.group(EU).leader().request(new Request.Complete(id, null), unheard -> {});
        regions.stage.runFor(0.1);
        regions.stage.world.group(EU).elect(0, 0);

        regions.complete(id);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(AP, "ap1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void roomThatEndsWhileTheOldOwnerIsLostIsFreeUnderNewLeadersToo(int heir) {
        assertFreeUnderNewLeaders(heir, 0);
    }

    @Test
    void roomThatEndsBesideALostOldOwnersQueryIsFreeUnderNewLeaders() {
        regions.admit(regions.pinned(EU, "eu1", 10).withLeaseS(600));
        assertFreeUnderNewLeaders(AP, 10);
    }

    private void assertFreeUnderNewLeaders(int heir, int oldOwnersCores) {
        regions.admit(regions.pinned(NA, "eu1", 1).withLeaseS(600));
        String most =
                regions.admit(regions.pinned(NA, "eu1", 319 - oldOwnersCores).withLeaseS(600));
        regions.move(heir, List.of("eu1"), List.of(), null);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(1);
        regions.stage.world.group(NA).elect(1, 0);
        regions.stage.world.group(AP).elect(1, 0);
        regions.stage.runFor(10);
        regions.complete(most);
        regions.stage.runFor(2);

        assertThat(regions.fits(regions.pinned(heir, "eu1", 320 - oldOwnersCores)))
                .isFalse();
        assertThat(regions.fits(regions.pinned(heir, "eu1", 319 - oldOwnersCores)))
                .isTrue();
    }

    @Test
    void theRoomComesBackIfItsBorrowerIsLostJustAfterTheRelease() {
        String id = regions.admit(regions.pinned(EU, "na1", 320).withLeaseS(86_400));
        regions.stage.runFor(10);
        regions.complete(id);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(NA, "na1", 320)))
                .as("the room is back")
                .isTrue();
    }
}
