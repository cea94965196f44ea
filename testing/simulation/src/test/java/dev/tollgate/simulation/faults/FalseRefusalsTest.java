package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Link;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A rejection is final, so its reason must be true, also when the cell could not find out in time. */
class FalseRefusalsTest {
    @Test
    @KnownBug("KN31")
    void idleRoomThatIsOnLoanFarAwayIsNotCalledFull() {
        Regions regions = withRoundTrips(800);
        regions.complete(regions.admit(regions.pinned(EU, "na1", 1)));
        regions.stage.runFor(3);

        assertThat(regions.reasonFor(regions.pinned(AP, "na1", 320)))
                .as("at an idle site")
                .isNotEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    @KnownBug("KN33")
    void roomWhoseReleaseWasAcknowledgedIsNotCalledFullWhileGossipIsSlow() {
        Regions regions = new Regions();
        String held = regions.admit(regions.pinned(EU, "na1", 320));
        regions.stage.world.setNewsLateness(Scheduler.SECOND);
        regions.stage.runFor(3);
        regions.complete(held);

        assertThat(regions.reasonFor(regions.pinned(NA, "na1", 320)))
                .as("at a freed site")
                .isNotEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    @KnownBug("W29")
    void aTenantThatUsesNothingIsNotOverItsQuotaAtItsCutOffOwner() {
        Regions regions = new Regions(new TenantLimit("default", 90.0, null, null));
        int owner = regions.ownerOf("cores:default");
        String site = regions.estate().site(4 * owner).name();
        regions.stage.runFor(40);
        regions.cutOff(owner);
        regions.stage.runFor(20);

        assertThat(regions.reasonFor(regions.pinned(owner, site, 5)))
                .as("5 cores of 90")
                .isNotEqualTo(Reasons.OVER_QUOTA);
    }

    private static Regions withRoundTrips(int betweenContinentsMs) {
        return new Regions(ThreeContinents.TOPOLOGY.links().stream()
                .map(link -> link.rttMs() < 50 ? link : new Link(link.a(), link.b(), 10, 0.05, betweenContinentsMs))
                .toList());
    }
}
