package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.DAY_MS;
import static dev.tollgate.ledger.TwoCells.NA;
import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.TenantLimit;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** eu owns the daily budget of $10. No date is proven, so the dates of the batches end its days. */
class SpendingTest {
    private final TwoCells cells = new TwoCells(
            FeatureLevel.TWO, new TenantLimit("default", null, null, null, null, null, null, 10.0, null, Map.of()));
    private final int budget = cells.estate().resourceIndex("usd-day:default");

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "later that day, 0, 86399000, false",
        "while other cells may still be in it, 1, 59000, false",
        "the next day, 1, 60000, true",
        "after the date went back, -3, 0, false"
    })
    void aBillCountsUntilItsDayIsOver(String name, int day, long ms, boolean free) {
        cells.dateMs = 10 * DAY_MS;
        cells.apply(admit("a", "fra", 1, 1, null, 10));
        cells.pass(2);
        cells.dateMs = (10 + day) * DAY_MS + ms;
        assertThat(cells.apply(admit("b", "fra", 1, 1, null, 1)))
                .isInstanceOf(free ? Outcome.Found.class : Outcome.Refused.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 80000000, false", "1, 59000, false", "1, 60000, true"})
    void whatAFencedCellHadBorrowedCountsAsSpentForTheDay(int day, long ms, boolean back) {
        cells.apply(new Entry.Lent(budget, NA, 4_000_000));
        cells.apply(new Entry.Fence(NA));
        cells.pass(100);
        cells.apply(new Entry.WriteOff(NA));
        cells.dateMs = day * DAY_MS + ms;
        cells.apply(new Entry.Returned(budget, NA, 4_000_000));
        assertThat(cells.ledger.books().loans().outstanding(budget)).isEqualTo(back ? 0 : 4_000_000);
    }

    @Test
    void aFenceUnderAWrongDateDoesNotHoldTheBudgetUntilThatComes() {
        cells.dateMs = 400 * DAY_MS;
        cells.apply(new Entry.Fence(NA));
        for (long day : new long[] {0, 2}) {
            cells.dateMs = day * DAY_MS;
            cells.pass(1);
            assertThat(cells.ledger.books().mayHaveSpent(NA, cells.estate().resource(budget)))
                    .isEqualTo(day == 0);
        }
    }
}
