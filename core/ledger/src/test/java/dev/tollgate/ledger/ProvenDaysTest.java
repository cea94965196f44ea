package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.DAY_MS;
import static dev.tollgate.ledger.TwoCells.NA;
import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** eu owns the daily budget of $10. Dates are in days. */
class ProvenDaysTest {
    private static final double NO_LATEST = Double.POSITIVE_INFINITY;

    private TwoCells cells = new TwoCells(
            FeatureLevel.THREE, new TenantLimit("default", null, null, null, null, null, null, 10.0, null, Map.of()));
    private final int budget = cells.estate().resourceIndex("usd-day:default");

    @Test
    void theDateOnABatchEndsNoDayOnceOneIsProven() {
        prove(10.5, 10.5);
        spend("a", 3);
        cells.dateMs = 400 * DAY_MS;
        cells.pass(1);
        assertThat(spentUsd()).isEqualTo(3);
    }

    @Test
    void aDayEndsByTheEarliestDateAndNotTheLatest() {
        prove(10.5, 10.5);
        spend("a", 3);
        prove(10.9, 12.5);
        assertThat(spentUsd()).isEqualTo(3);
        prove(11.1, 12.5);
        assertThat(spentUsd()).isZero();
    }

    @Test
    void aBillThatIsMadeInDoubtCountsUntilTheDayOfTheNextProofIsOver() {
        prove(10.5, 10.5);
        spend("sure", 3);
        prove(10.6, NO_LATEST);
        spend("doubtful", 4);
        prove(11.1, NO_LATEST);
        assertThat(spentUsd()).isEqualTo(4);
        prove(15.5, 15.5);
        assertThat(spentUsd()).isEqualTo(4);
        prove(16.1, 16.1);
        assertThat(spentUsd()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatBearOnlyTheFoundersDateAreCorrectedOnceOneIsProven(boolean sitesDisagreeAtFirst) {
        cells = new TwoCells(FeatureLevel.FOUR);
        cells.dateMs = 40 * DAY_MS;
        if (sitesDisagreeAtFirst) {
            prove(10, 40);
        }
        spend("early", 1);
        long early = cells.ledger.books().lastSeq();

        cells.dateMs = 10 * DAY_MS;
        prove(10, 10);
        spend("late", 1);
        cells.dateMs = 5 * DAY_MS;
        prove(5, 5);

        assertThat(cells.ledger.books().dates().corrections()).endsWith(new DateCorrection(0, early, -30 * DAY_MS));
    }

    @Test
    void anElectionLeavesNoLatestDate() {
        prove(10.5, 10.5);
        assertThat(cells.ledger.apply(Batch.opening(2, 0)).books().provenDate().bounds())
                .isEqualTo(DateBounds.ofMs((long) (10.5 * DAY_MS)).withoutLatest());
    }

    @Test
    void billsFromBeforeTheFirstProofKeepTheirDays() {
        cells.dateMs = 10 * DAY_MS - 1;
        spend("yesterday", 3);
        cells.dateMs = 10 * DAY_MS;
        spend("today", 4);
        prove(10, 10);
        assertThat(spentUsd()).isEqualTo(7);
        cells.apply(new Entry.DayBegun(10));
        assertThat(spentUsd()).isEqualTo(4);
        prove(11.1, 11.1);
        assertThat(spentUsd()).isZero();
    }

    @Test
    void aCellThatIsFencedInDoubtMayHaveSpentUntilTheNextProof() {
        prove(10.5, NO_LATEST);
        cells.apply(new Entry.Lent(budget, NA, 4_000_000));
        cells.apply(new Entry.Fence(NA));
        cells.pass(100);
        cells.apply(new Entry.WriteOff(NA));
        Entry takingBack = new Entry.Returned(budget, NA, 4_000_000);
        assertThat(cells.apply(takingBack)).isInstanceOf(Outcome.Refused.class);
        prove(15.5, 15.5);
        assertThat(cells.apply(takingBack)).isInstanceOf(Outcome.Refused.class);
        prove(16.1, 16.1);
        assertThat(cells.apply(takingBack)).isInstanceOf(Outcome.Done.class);
    }

    @ParameterizedTest
    @CsvSource({"5, 10000", "6, 0"})
    void aPlanThatWasPaidInDoubtIsRefunded(int level, long keptMillicoreS) {
        cells = new TwoCells(
                level, TenantLimit.named("default").maxDailyCoreHours(1.0).build());
        int coreHours = cells.estate().resourceIndex("core-hours-day:default");
        prove(10.5, NO_LATEST);
        spend("doubtful", 0);
        prove(10.6, 10.6);
        cells.apply(new Entry.Complete("doubtful", null));

        assertThat(cells.ledger.books().reserved(coreHours)).isEqualTo(keptMillicoreS);
    }

    private void prove(double earliest, double latest) {
        DateBounds bounds = DateBounds.ofMs((long) (earliest * DAY_MS)).span(DateBounds.ofMs((long) (latest * DAY_MS)));
        cells.apply(new Entry.DateProven(new ProvenDate(bounds, List.of())));
    }

    private void spend(String id, double usd) {
        assertThat(cells.apply(admit(id, "fra", 1, 1, null, usd))).isInstanceOf(Outcome.Found.class);
    }

    private double spentUsd() {
        return cells.ledger.books().reserved()[budget] / 1e6;
    }
}
