package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplacementsLeaseSaysWhatItsLineWasBilled(int home) {
        Regions regions = new Regions();
        String first = regions.admit(regions.costing(home, 6).withLeaseS(1000));
        assertThat(regions.renew(first).lease().line()).isNull();
        String second = regions.admit(regions.costing(home, 6).withLeaseS(1000).withReplaces(first));
        regions.stage.runFor(900);
        String third = regions.admit(regions.costing(home, 6).withReplaces(second));
        regions.complete(first);
        regions.complete(second);

        var line = regions.renew(third).lease().line();

        assertThat(line.first()).isEqualTo(first);
        assertThat(line.replacements()).isEqualTo(2);
        assertThat(line.sites()).contains(home == 0 ? "na1" : "eu1").doesNotHaveDuplicates();
        assertThat(line.billedUsd()).isBetween(7.49, 7.53);
    }

    @ParameterizedTest
    @CsvSource({
        "quota, 0",
        "quota, 2",
        "guarantee, 0",
        "guarantee, 2",
        "swap, 0",
        "swap, 2",
        "lease, 0",
        "moved, 0",
        "moved, 1",
        "moved, 2"
    })
    void aQueryCanShrinkUnderALimitThatIsNewerThanItself(String change, int home) {
        Regions regions = new Regions(Regions.guaranteed("default", change.equals("swap") ? "na1" : "na2", 200));
        String held = regions.admit(regions.pinned(home, "na1", 300).withLeaseS(600));
        switch (change) {
            case "quota" -> regions.setTenants(new TenantLimit("default", 5.0, null, null));
            case "lease" ->
                regions.setTenants(new TenantLimit("default", null, null, null, null, 5.0, null, null, null, Map.of()));
            case "moved" -> {
                regions.move(Regions.EU, List.of("na1"), List.of(), null);
                regions.editSite("na1", 1, Site.State.ACTIVE);
            }
            default -> regions.setTenants(Regions.guaranteed("other", "na1", 200));
        }

        for (int cores : List.of(250, 200)) {
            String old = held;
            held = regions.admit(
                    regions.pinned(home, "na1", cores).withLeaseS(600).withReplaces(old));
            regions.complete(old);
        }

        assertThat(regions.fits(regions.pinned(home, "na1", 201).withLeaseS(600).withReplaces(held)))
                .isFalse();
        if (change.equals("guarantee") || change.equals("swap")) {
            assertThat(regions.fits(regions.pinned(home, "na1", 120).withTenant("other")))
                    .isTrue();
        }
        regions.complete(held);
        regions.stage.checkRecovery();
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void aQueryCannotGrowBackPastALoweredQuota(int home) {
        Regions regions = new Regions(new TenantLimit("default", 100.0, null, null));
        String large = regions.admit(regions.pinned(home, "na1", 90).withLeaseS(600));
        regions.setTenants(new TenantLimit("default", 20.0, null, null));
        String small =
                regions.admit(regions.pinned(home, "na1", 30).withLeaseS(600).withReplaces(large));

        assertThat(regions.reasonFor(regions.pinned(home, "na2", 90).withReplaces(small)))
                .isEqualTo("over_quota");
        assertThat(regions.reasonFor(regions.pinned(home, "na2", 30).withReplaces(small)))
                .isEqualTo("admitted");
    }

    /** The old query has paid $6. It is as after midnight: the budget is smaller than the new bill, and has room for the rest. */
    @ParameterizedTest
    @CsvSource({"8, admitted", "12, over_budget"})
    void whatWasPaidOutsideTheBudgetNeedsNoRoomInIt(double usd, String outcome) {
        Regions regions = new Regions();
        String held = regions.admit(regions.costing(0, 6).withLeaseS(600));
        regions.setTenants(Regions.withDailyBudget("default", 5));

        assertThat(regions.reasonFor(regions.costing(0, usd).withReplaces(held)))
                .isEqualTo(outcome);
    }

    @Test
    void aDrainingSiteTakesNoShrinkBeyondItsLiveWorkers() {
        Regions regions = new Regions();
        String held = regions.admit(regions.pinned(Regions.NA, "na1", 50).withLeaseS(600));
        regions.admit(regions.pinned(Regions.NA, "na1", 50).withLeaseS(600));
        regions.editSite("na1", 10, Site.State.DRAINING);
        regions.stage.world.setHealthyMillicores(regions.estate().siteIndex("na1"), 50_000);
        regions.stage.runFor(10);

        assertThat(regions.reasonFor(regions.pinned(Regions.NA, "na1", 45).withReplaces(held)))
                .isEqualTo("no_capacity");
    }

    /** The old query moves $6 of data in an hour, and a minute has passed. */
    @ParameterizedTest
    @CsvSource({"10, 1, 6, admitted", "1, 10, 5.8, admitted", "6, 10, 5.8, admitted", "6, 10, 6, over_budget"})
    void aShrinkNeedsBudgetOnlyForDataThatItMovesAgain(double daily, double each, double usd, String outcome) {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        String held = regions.admit(withCores(regions.costing(0, 6), 40).withLeaseS(600));
        regions.setTenants(new TenantLimit("default", null, null, null, null, null, each, daily, null, Map.of()));
        regions.stage.runFor(57);

        assertThat(regions.reasonFor(regions.costing(0, usd).withReplaces(held)))
                .isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({"false, 30", "false, 600", "true, 30", "true, 600"})
    void aQueryCanShrinkWhileItsRoomsOwnerIsSilent(boolean moved, int leaseS) {
        Regions regions = new Regions();
        String first = regions.admit(regions.pinned(Regions.NA, "eu1", 300).withLeaseS(leaseS));
        if (moved) {
            regions.move(Regions.AP, List.of("eu1"), List.of(), null);
        }
        regions.stage.world.group(Regions.EU).stop();
        regions.stage.runFor(10);

        String smaller = regions.admit(
                regions.pinned(Regions.NA, "eu1", 200).withLeaseS(leaseS).withReplaces(first));

        assertThat(regions.keeps(smaller, 120))
                .as("for as long as the first would have run")
                .isEqualTo(moved || leaseS == 600);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.99, 0.6, 0.05})
    void soCanOneThatIsSpreadOverSitesAndFillsItsLinks(double part) {
        Regions regions = new Regions();
        String first = regions.admit(spread("first@na0", 1));
        regions.setTenants(new TenantLimit("default", 5.0, 0.001, null));

        regions.admit(spread("smaller@na0", part).withReplaces(first));
    }

    @Test
    void aSlowReplacementThatIsNotHeardOfKeepsNoCreditForDataThatTheOldQueryMoves() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        String first = regions.admit(withDurationS(regions.costing(0, 6), 100).withLeaseS(600));
        String slow = regions.admit(regions.costing(0, 6).withLeaseS(600).withReplaces(first));
        regions.stage.runFor(100);

        assertThat(regions.reasonFor(regions.costing(0, 6).withReplaces(slow))).isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    void norDoesAQueryWhoseDataMovedWhileItsCellHadNoLeader() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        String first = regions.admit(withDurationS(regions.costing(0, 6), 100).withLeaseS(600));
        regions.stage.world.group(0).leader().pause();
        regions.stage.world.moveDateOn(Duration.ofSeconds(100));
        regions.stage.world.group(0).elect(1, 0);
        regions.stage.runFor(2);

        assertThat(regions.reasonFor(regions.costing(0, 6).withReplaces(first))).isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    void notEvenIfItsReplacementComesBeforeTheNewLeaderKnowsTheDate() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        regions.move(0, List.of(), List.of("default"), null);
        String first = regions.admit(withDurationS(regions.costing(0, 6), 100).withLeaseS(600));
        Query again = regions.costing(0, 6).withReplaces(first);
        regions.stage.world.group(0).leader().pause();
        regions.stage.world.moveDateOn(Duration.ofSeconds(100));
        regions.stage.world.group(0).elect(1, 0);

        assertThat(regions.reasonFor(again)).isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    void aShrinkIsAdmittedThoughTheLoanForACheaperPlaceIsLate() {
        Regions regions = new Regions();
        String first = regions.admit(regions.pinned(Regions.NA, "na1", 250).withLeaseS(600));
        regions.admit(regions.pinned(Regions.NA, "na1", 70).withLeaseS(600));
        regions.stage.world.group(Regions.EU).leader().setHearsCommits(false);
        List<String> copies = List.of("na1", "eu1");
        Query smaller = regions.pinned(Regions.NA, "na1", 1)
                .withInputs(List.of(new Input("", copies, 1e4, 240, 0, false, null, copies)))
                .withReplaces(first);
        long sentAt = regions.stage.scheduler.now();

        regions.admit(smaller);

        assertThat(regions.stage.scheduler.now() - sentAt).isBetween(Scheduler.SECOND / 2, 2 * Scheduler.SECOND);
    }

    @Test
    void aLargerBillIsNoShrink() {
        Regions regions = new Regions();
        String first = regions.admit(withCores(regions.costing(0, 6), 40).withLeaseS(600));
        regions.setTenants(new TenantLimit("default", 0.5, null, null));

        assertThat(regions.fits(withDurationS(regions.costing(0, 60), 40_000).withReplaces(first)))
                .isFalse();
        assertThat(regions.fits(withDurationS(regions.costing(0, 6), 40_000).withReplaces(first)))
                .isTrue();
    }

    @Test
    void aSlowReplacementThatIsHeardOfKeepsItsCredit() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 10));
        String first = regions.admit(withDurationS(regions.costing(0, 6), 100).withLeaseS(600));
        String slow = regions.admit(regions.costing(0, 6).withLeaseS(600).withReplaces(first));
        regions.complete(first);
        regions.stage.runFor(100);

        regions.admit(regions.costing(0, 6).withReplaces(slow));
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

    private static Query spread(String id, double part) {
        List<Input> inputs = List.of(
                new Input("a", List.of("na1"), 70, 700 * part, 3, true, null, null),
                new Input("b", List.of("na2", "eu1"), 130, 910 * part, 7, true, null, null));
        return Query.builder(id, 600, inputs)
                .value(1e9)
                .resultSite("na0")
                .leaseS(600)
                .build();
    }

    private static Query withCores(Query query, double cores) {
        Input input = query.inputs().get(0);
        return query.withInputs(
                List.of(new Input("", input.sites(), input.gb(), cores, 0, false, null, input.allowedSites())));
    }

    private static Query withDurationS(Query query, double seconds) {
        return Query.builder(query.id(), seconds, query.inputs())
                .value(query.value())
                .tenant(query.tenant())
                .leaseS(query.leaseS())
                .computeSites(query.computeSites())
                .build();
    }
}
