package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DutyCycleTest {
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01, 0.25, 0.5, 0.9, 1})
    void theWorkKeepsCloseToItsSpeedThoughCallsComeLate(double speed) {
        Random lateness = new Random(1);
        DutyCycle cycle = new DutyCycle(0);
        long ranMs = 0;
        for (long nowMs = 0; nowMs < 600_000; ) {
            long stepMs = 10L + lateness.nextInt(40);
            ranMs += cycle.pauses(speed, nowMs) ? 0 : stepMs;
            nowMs += stepMs;
            assertThat((double) ranMs).isCloseTo(speed * nowMs, within(2 * DutyCycle.SLACK_MS));
        }
    }

    @Test
    void aPauseThatWasFarTooLongEarnsNoLongBurst() {
        DutyCycle cycle = new DutyCycle(0);
        cycle.pauses(0.5, 0);
        assertThat(cycle.pauses(0.5, 200)).isTrue();
        assertThat(cycle.pauses(0.5, 60_000)).isFalse();
        assertThat(cycle.pauses(0.5, 60_250)).isTrue();
    }

    @Test
    void aNewSpeedHoldsAtOnce() {
        DutyCycle cycle = new DutyCycle(0);
        assertThat(cycle.pauses(0.01, 0)).isFalse();
        assertThat(cycle.pauses(0.01, 100)).isTrue();
        assertThat(cycle.pauses(1, 110)).isFalse();
        assertThat(cycle.pauses(0, 120)).isTrue();
    }
}
