package dev.tollgate.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class WaitCurveTest {
    private static final long FAULT_MS = 10_000;

    @Test
    void waitsAreNormalOnceTheSlowQueriesEnd() {
        assertThat(figures(dueMs -> dueMs >= 9_900 && dueMs < 13_000))
                .containsEntry("normal_after_s", 3.0)
                .containsEntry("before_slow_s", 0.0)
                .containsEntry("later_slow_s", 0.0);
    }

    @Test
    void aBriefLullIsNoRecovery() {
        assertThat(figures(dueMs -> dueMs >= FAULT_MS && dueMs < 16_000 && dueMs / 1000 != 12))
                .containsEntry("normal_after_s", 6.0);
    }

    @Test
    void aSecondCollapseIsCounted() {
        assertThat(figures(dueMs -> dueMs / 1000 == 10 || dueMs / 2000 == 10))
                .containsEntry("normal_after_s", 1.0)
                .containsEntry("later_slow_s", 2.0);
    }

    @Test
    void aCellThatNeverRecoversGetsTheWholeTime() {
        assertThat(figures(dueMs -> dueMs >= FAULT_MS && dueMs < 29_000)).containsEntry("normal_after_s", 20.0);
    }

    @Test
    void aCellThatWasAlreadyBehindGivesNoMeasure() {
        assertThat(curve(dueMs -> dueMs >= 8_000).calmBefore(1000 * FAULT_MS)).isFalse();
        assertThat(curve(dueMs -> dueMs >= 9_900).calmBefore(1000 * FAULT_MS)).isTrue();
    }

    private static Map<String, Double> figures(LongPredicate slow) {
        return curve(slow).figures(1000 * FAULT_MS);
    }

    private static WaitCurve curve(LongPredicate slow) {
        WaitCurve curve = new WaitCurve();
        for (long dueMs = 0; dueMs < 30_000; dueMs++) {
            curve.add(1000 * dueMs, slow.test(dueMs) ? 3_000_000 : 20_000);
        }
        return curve;
    }
}
