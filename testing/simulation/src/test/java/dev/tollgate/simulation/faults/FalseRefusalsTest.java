package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.simulation.ThreeContinents;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rejection is final, so its reason must be true, also when the cell could not find out in time. */
class FalseRefusalsTest {
    /** Most echoes are late for good, so the leader never stops doubting itself. */
    @Test
    void aQueryIsNotKeptForEverByALeaderThatCannotTellWhoseSilenceItIs() {
        Regions slow = new Regions();
        Scheduler scheduler = slow.stage.scheduler;
        slow.stage
                .world
                .network()
                .setWeather((delay, delivery) ->
                        scheduler.after(delay > 20 * Scheduler.MILLISECOND ? 2 * Scheduler.SECOND : delay, delivery));
        slow.stage.runFor(1.2);
        List<Answer> answers = new ArrayList<>();

        for (int query = 0; query < 10; query++) {
            slow.stage
                    .world
                    .group(NA)
                    .leader()
                    .request(new Request.Submit(slow.pinned(NA, "ap1", 1), 10_000), answers::add);
            slow.stage.runFor(1);
        }
        slow.stage.runFor(60);

        assertThat(answers).hasSize(10);
    }

    @Test
    void idleRoomThatIsOnLoanFarAwayIsNotCalledFull() {
        Regions regions = withRoundTrips(800);
        regions.complete(regions.admit(regions.pinned(EU, "na1", 1)));
        regions.stage.runFor(3);

        assertThat(regions.reasonFor(regions.pinned(AP, "na1", 320)))
                .as("at an idle site")
                .isEqualTo(Reasons.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 2"})
    void roomWhoseReleaseWasAcknowledgedIsNotCalledFullWhileGossipIsSlow(int holder, int asker) {
        Regions regions = new Regions();
        String held = regions.admit(regions.pinned(holder, "na1", 320));
        regions.stage.world.setNewsLateness(Scheduler.SECOND);
        regions.stage.runFor(3);
        regions.complete(held);

        assertThat(regions.reasonFor(regions.pinned(asker, "na1", 320)))
                .as("at a freed site")
                .isIn("admitted", Reasons.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "0, 10", "2, 10"})
    void roomThatACellReleasedWhileCutOffIsNotCalledFull(int asker, int afterS) {
        Regions regions = new Regions();
        String held = regions.admit(regions.pinned(EU, "na1", 320));
        regions.cutOff(EU);
        regions.complete(held);
        regions.stage.runFor(afterS);

        assertThat(regions.reasonFor(regions.pinned(asker, "na1", 320))).isEqualTo(Reasons.UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void aSiteThatIsFullWhateverASilentCellHoldsIsCalledFull(int asker) {
        Regions regions = new Regions();
        regions.admit(regions.pinned(EU, "na1", 10));
        regions.admit(regions.pinned(NA, "na1", 300));
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(10);

        assertThat(regions.reasonFor(regions.pinned(asker, "na1", 21))).isEqualTo(Reasons.NO_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"site", "site with a guarantee", "quota"})
    void ofThreeCellsThatRaceForTheLastRoomOneIsAdmitted(String what) {
        boolean quota = what.equals("quota");
        Regions regions = new Regions(
                quota
                        ? new TenantLimit("default", 310.0, null, null)
                        : Regions.guaranteed("other", what.equals("site") ? "na2" : "na1", 10));
        regions.admit(regions.pinned(NA, "na1", what.equals("site") ? 300 : 290).withLeaseS(3600));
        for (int race = 0; race < 40; race++) {
            regions.fits(regions.pinned(EU, "na1", 2));
            regions.fits(regions.pinned(AP, "na1", 2));
            regions.stage.runFor(2);
            List<Query> rivals = Stream.of(NA, EU, AP)
                    .map(cell -> regions.pinned(cell, "na1", 20))
                    .toList();
            for (Query rival : rivals) {
                regions.stage.scheduler.after(
                        regions.stage.dice.below(1 + race * 5000), () -> regions.stage.submit(rival));
            }
            regions.stage.runFor(3);

            assertThat(rivals)
                    .as("race " + race)
                    .filteredOn(rival -> regions.read(rival.id()).mayRun())
                    .hasSize(1);
            rivals.forEach(rival -> regions.complete(rival.id()));
        }
    }

    @Test
    void aTenantThatUsesNothingIsNotOverItsQuotaAtItsCutOffOwner() {
        Regions regions = new Regions(new TenantLimit("default", 90.0, null, null));
        int owner = regions.ownerOf("cores:default");
        String site = regions.estate().site(4 * owner).name();
        regions.stage.runFor(40);
        regions.cutOff(owner);
        regions.stage.runFor(20);

        assertThat(regions.reasonFor(regions.pinned(owner, site, 5)))
                .as("5 cores of 90")
                .isEqualTo(Reasons.UNREACHABLE);
        assertThat(regions.reasonFor(regions.pinned(owner, site, 91))).isEqualTo(Reasons.OVER_QUOTA);
    }

    @Test
    void aTenantIsNotOverItsQuotaAtABorrowerForWhatAThirdCellTookAway() {
        Regions regions = new Regions(new TenantLimit("default", 90.0, null, null));
        regions.move(NA, List.of(), List.of("default"), null);
        regions.stage.runFor(10);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(10);

        assertThat(regions.reasonFor(regions.pinned(AP, "ap1", 60))).isEqualTo(Reasons.UNREACHABLE);
        regions.admit(regions.pinned(AP, "ap1", 40));
        assertThat(regions.reasonFor(regions.pinned(AP, "ap1", 60))).isEqualTo(Reasons.OVER_QUOTA);
    }

    @Test
    void aTenantIsNotOverAQuotaThatItsHeirStillWithholds() {
        Regions regions = new Regions(new TenantLimit("default", 90.0, null, null));
        regions.move(EU, List.of(), List.of("default"), null);
        regions.stage.world.group(EU).stop();
        regions.move(NA, List.of(), List.of("default"), null);

        assertThat(regions.reasonFor(regions.pinned(NA, "na1", 5))).isEqualTo(Reasons.UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"max_cores", "max_running", "guaranteed_cores"})
    void whatASiblingReleasedOfItsParentsLimitWhileCutOffIsNotCalledUsed(String limit) {
        TenantLimit parent = switch (limit) {
            case "max_cores" -> TenantLimit.named("dept").maxCores(320.0).build();
            case "max_running" -> TenantLimit.named("dept").maxRunning(1).build();
            default -> Regions.guaranteed("dept", "na1", 320);
        };
        Regions regions = new Regions(
                parent,
                TenantLimit.named("one").parent("dept").build(),
                TenantLimit.named("two").parent("dept").build());
        regions.move(NA, List.of(), limit.equals("guaranteed_cores") ? List.of() : List.of("dept"), null);
        String held = regions.admit(regions.pinned(EU, "na1", 320).withTenant("one"));
        regions.cutOff(EU);
        regions.complete(held);
        regions.stage.runFor(10);

        assertThat(regions.reasonFor(regions.pinned(NA, "na1", 320).withTenant("two")))
                .isEqualTo(Reasons.UNREACHABLE);
    }

    @Test
    void spareThatACellReleasedWhileCutOffIsNotCalledTaken() {
        Regions regions = new Regions();
        String held = regions.admit(regions.pinned(EU, "na1", 320));
        regions.cutOff(EU);
        regions.complete(held);
        regions.stage.runFor(10);

        Query rigid = regions.pinned(NA, "na1", 320).withPreemptible(true).withCanSlow(false);
        assertThat(regions.reasonFor(rigid)).isEqualTo(Reasons.UNREACHABLE);
    }

    private static Regions withRoundTrips(int betweenContinentsMs) {
        return new Regions(ThreeContinents.TOPOLOGY.links().stream()
                .map(link -> link.rttMs() < 50 ? link : new Link(link.a(), link.b(), 10, 0.05, betweenContinentsMs))
                .toList());
    }
}
