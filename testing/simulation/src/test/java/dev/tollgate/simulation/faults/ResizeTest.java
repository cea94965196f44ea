package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement is judged, and billed, by what it takes beyond the query that it replaces. */
class ResizeTest {
    private static final TenantLimit QUOTA = new TenantLimit("default", 80.0, null, null);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aTransferIsBilledOnceAndWhatHasMovedStaysBilled(int home) {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        String held = regions.admit(regions.costing(home, 6).withLeaseS(1000));
        for (int resize = 0; resize < 5; resize++) {
            held = regions.admit(regions.costing(home, 6).withLeaseS(1000).withReplaces(held));
        }
        assertThat(regions.stage.reserved("usd-day:default")).isBetween(6_000_000L, 6_020_000L);

        regions.stage.runFor(900);
        regions.admit(regions.costing(home, 6).withReplaces(held));
        assertThat(regions.stage.reserved("usd-day:default"))
                .as("after a quarter of the transfer")
                .isBetween(7_490_000L, 7_530_000L);
    }

    @Test
    @KnownBug("Q2")
    void aQueryCanShrinkUnderALimitThatIsNewerThanItself() {
        Regions regions = new Regions();
        String first = regions.admit(regions.pinned(0, "na1", 40).withLeaseS(600));
        regions.setTenants(new TenantLimit("default", 5.0, null, null));
        assertThat(regions.reasonFor(regions.pinned(0, "na1", 10).withReplaces(first)))
                .isEqualTo("admitted");
    }

    @ParameterizedTest
    @CsvSource({"quota, 0", "quota, 2", "site, 0", "site, 2", "drain, 0", "drain, 2", "guarantee, 0", "guarantee, 2"})
    void aQueryCanShrinkButNotGrowUnderALowerLimit(String change, int home) {
        Regions regions = new Regions(QUOTA, Regions.guaranteed("other", "na1", 1));
        String first = regions.admit(regions.pinned(home, "na1", 40).withLeaseS(600));
        regions.admit(regions.pinned(home, "na1", 40).withLeaseS(600));
        switch (change) {
            case "quota" ->
                regions.setTenants(new TenantLimit("default", 5.0, null, null), Regions.guaranteed("other", "na1", 1));
            case "guarantee" -> regions.setTenants(QUOTA, Regions.guaranteed("other", "na1", 315));
            case "site" -> regions.editSite("na1", 1, Site.State.ACTIVE);
            default -> regions.editSite("na1", 10, Site.State.DRAINING);
        }
        String smaller =
                regions.admit(regions.pinned(home, "na1", 10).withValue(0).withReplaces(first));
        regions.complete(first);
        assertThat(regions.fits(regions.pinned(home, "na1", 11).withReplaces(smaller)))
                .isFalse();
        assertThat(regions.fits(regions.pinned(home, "na1", 1))).isFalse();
        assertThat(regions.renew(smaller).mayRun()).isTrue();
    }
}
