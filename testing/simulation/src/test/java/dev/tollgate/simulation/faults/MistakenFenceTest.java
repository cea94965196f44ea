package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MistakenFenceTest {
    /** In these seeds, a fence takes back the last of a loan before a write-off does. */
    @Test
    void aFenceTakesALoanBackFromACellThatStillRuns() {
        assertThat(Campaign.run(9_287_145, 1, 1, done -> {}).failures()).isEmpty();
        assertThat(Campaign.run(9_288_783, 1, 1, done -> {}).failures()).isEmpty();
    }
}
