package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.EU;
import static dev.tollgate.ledger.TwoCells.FRA;
import static dev.tollgate.ledger.TwoCells.IAD;
import static dev.tollgate.ledger.TwoCells.NA;
import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.FeatureLevel;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LapsesTest {
    private final TwoCells cells = new TwoCells(FeatureLevel.TWO);

    /** The borrower has 80 cores, and pins 30 of them for 200 s and 10 for ever. */
    @ParameterizedTest
    @CsvSource({"92, 80", "92.25, 40", "203, 40", "203.5, 10", "5000, 10"})
    void anOwnerTakesBackWhatIsNoLongerPinned(double afterS, double left) {
        List<TermRequest.Pin> pins = List.of(
                new TermRequest.Pin(FRA, 30_000, 200_000), new TermRequest.Pin(FRA, 10_000, TermRequest.FOR_EVER));
        cells.apply(new Entry.GrantTerm(NA, new TermRequest(1, 1, 0, 1, 0, pins, null)));
        cells.apply(new Entry.Lent(FRA, NA, 80_000));
        cells.pass(afterS);
        cells.apply(new Entry.WriteOff(NA));
        assertThat(cells.loanedCores(FRA, NA)).isEqualTo(left);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a later request, 1, 6, 1, true",
        "a later leader's, 2, 0, 1, true",
        "a repeat, 1, 5, 1, false",
        "a deposed leader's, 0, 9, 1, false",
        "one that has not heard of the write-off, 1, 6, 0, false"
    })
    void afterAWriteOffOnlyANewRequestThatKnowsOfItOpensTheLoan(
            String name, long leader, long stamp, long lapses, boolean opens) {
        cells.apply(new Entry.GrantTerm(NA, new TermRequest(1, 5, 0, 1, 0, List.of(), null)));
        cells.pass(93);
        cells.apply(new Entry.WriteOff(NA));
        cells.apply(new Entry.GrantTerm(NA, new TermRequest(leader, stamp, lapses, 1, 0, List.of(), null)));
        cells.apply(new Entry.Lent(FRA, NA, 1000));
        assertThat(cells.loanedCores(FRA, NA)).isEqualTo(opens ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"60, 92, 80", "60, 93, 0", "600, 630, 80", "600, 640, 0"})
    void aFirstReleasesLoanLapsesAfterItsLongestLease(long longestS, double afterS, double left) {
        TwoCells old = new TwoCells(FeatureLevel.ZERO);
        old.apply(new Entry.Lent(FRA, NA, 80_000));
        old.apply(new Entry.LongestLease(EU, NA, longestS));
        old.pass(1000);
        old.apply(new Entry.Amend(new Amendment(old.estate().charter(), List.of()).raise(FeatureLevel.TWO)));
        old.pass(afterS);
        old.apply(new Entry.WriteOff(NA));
        assertThat(old.loanedCores(FRA, NA)).isEqualTo(left);
    }

    @ParameterizedTest
    @CsvSource({"0, 30", "299999, 30", "300000, 0"})
    void aBorrowerKeepsOnlyTheLeasesThatArePinnedPastAWriteOff(long lapsedToMs, double left) {
        cells.apply(new Entry.Lent(IAD, EU, 100_000));
        cells.apply(admit("pinned", "iad", 30, 600, null, 0));
        cells.apply(new Entry.Pin("pinned", 300_000));
        cells.apply(admit("usual", "iad", 20, 30, null, 0));
        cells.apply(admit("replaced", "iad", 40, 30, null, 0));
        cells.apply(admit("home", "fra", 5, 30, "replaced", 0));

        cells.apply(new Entry.WrittenOff(NA, 1, lapsedToMs, new long[] {100_000}, new long[] {70_000}, null));
        assertThat(cells.reservedCores(IAD)).isEqualTo(left);
        assertThat(cells.reservedCores(FRA)).isEqualTo(5);
    }
}
