package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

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
