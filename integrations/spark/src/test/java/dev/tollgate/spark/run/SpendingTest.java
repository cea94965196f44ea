package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tollgate.model.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpendingTest {
    @Test
    void earlierMarginsComeOffWhatIsLeft() {
        Spending spending = new Spending(100.0);
        spending.expect(8);
        spending.admitted(4);
        spending.claimed(1);

        assertThat(spending.forStage(() -> fail("there is money enough without a quote")))
                .isEqualTo(95);
    }

    @ParameterizedTest
    @CsvSource({"CANCELLED, 3, 7", "COMPLETED, 0, 10", "CANCELLED, , 1", "HELD, 3, 1"})
    void onlyTheAnswerThatEndedALeaseHasItsFinalClaims(Lease.State state, Double claimedUsd, double leftUsd) {
        Spending spending = new Spending(10.0);

        spending.released(new Lease(state, 0, List.of(), null, null, claimedUsd), () -> 9);

        assertThat(spending.leftUsdAfter(0)).isEqualTo(leftUsd);
    }

    @Test
    @Timeout(60)
    void queriesOfOneStatementThatRunAtOnceAreNotEachAllowedAllThatIsLeft() throws Exception {
        Account account = new Account();
        Spending first = new Spending(10.0, account);
        Spending second = new Spending(10.0, account);
        first.takeTurn(() -> fail("nobody has the turn"));
        assertThat(first.forStage(() -> 6)).isEqualTo(10);

        second.takeTurn(() -> {
            first.admitted(6);
            first.claimed(1);
            first.endTurn();
        });

        assertThat(second.forStage(() -> 6)).isEqualTo(3);
        new Spending(null, account).takeTurn(() -> fail("with no cap there are no turns"));
    }

    @Test
    void aMarginCannotTakeALaterStagesBill() {
        Spending spending = new Spending(8.5);
        spending.expect(8);
        assertThat(spending.forStage(() -> 4)).isEqualTo(4.5);
        spending.admitted(4);
        spending.claimed(0.5);

        assertThat(spending.forStage(() -> 4)).isEqualTo(4);
    }

    @Test
    void aStageMayAlwaysUseWhatItIsQuotedButNoMoreThanIsLeft() {
        Spending spending = new Spending(5.0);
        spending.expect(20);

        assertThat(spending.forStage(() -> 2)).isEqualTo(2 * Spending.SAME_BILL);
        assertThat(spending.forStage(() -> Double.POSITIVE_INFINITY)).isEqualTo(5);
    }
}
