package dev.tollgate.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScenarioVerdictTest {
    @Test
    void aSlowRecoveryIsAMissAndNoneIsAFailure() {
        ScenarioVerdict verdict = new ScenarioVerdict(line -> {});
        verdict.recovery(1, 5, "quick");
        verdict.recovery(6, 5, "slow");
        verdict.recovery(Double.POSITIVE_INFINITY, 5, "never");
        assertThat(verdict.misses()).containsExactly("slow");
        assertThat(verdict.failures()).containsExactly("never");
    }
}
