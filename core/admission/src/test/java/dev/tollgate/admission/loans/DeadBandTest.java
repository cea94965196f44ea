package dev.tollgate.admission.loans;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.Timeline;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadBandTest {
    private static final long BAND = 100;

    private final Timeline time = new Timeline(0);
    private final DeadBand figures = new DeadBand(time, line -> follow(BAND));
    private long amount = 1000;

    @BeforeEach
    void start() {
        figures.resize(1);
        follow(BAND);
    }

    @Test
    void anAmountThatKeepsChangingIsSeldomToldAndNeverTooHigh() {
        SplittableRandom dice = new SplittableRandom(1);
        int told = 0;
        for (int change = 0; change < 10_000; change++) {
            pass(10 * Timeline.MILLISECOND);
            amount = Math.max(0, amount + dice.nextInt(-10, 11));
            told += follow(BAND) ? 1 : 0;
            assertThat(figures.told(0)).isBetween(Math.max(Math.min(1, amount), amount - BAND), amount);
        }
        assertThat(told).isBetween(10, 500);
    }

    @Test
    void aRareChangeIsToldExactly() {
        pass(2 * DeadBand.PERIOD);
        amount--;
        follow(BAND);
        assertThat(figures.told(0)).isEqualTo(amount);
    }

    @Test
    void theFigureBecomesExactOnceTheAmountRestsThoughItsLastChangeWasNotFollowed() {
        loosen();
        amount++;
        for (int sweep = 0; sweep < 30; sweep++) {
            pass(DeadBand.PERIOD / 10);
        }
        assertThat(figures.told(0)).isEqualTo(amount);
    }

    @Test
    void andAtOnceWithNoBandOrWhenAsked() {
        loosen();
        follow(0);
        assertThat(figures.told(0)).isEqualTo(amount);
        loosen();
        figures.narrow(0);
        assertThat(figures.told(0)).isEqualTo(amount);
    }

    private void loosen() {
        amount--;
        follow(BAND);
        assertThat(figures.told(0)).isLessThan(amount);
    }

    private boolean follow(long band) {
        return figures.follow(0, amount, band);
    }

    private void pass(long micros) {
        time.moveTo(time.now() + micros);
        figures.sweep();
    }
}
