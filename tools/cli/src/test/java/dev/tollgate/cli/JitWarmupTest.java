package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.pricing.Policies;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
    /** A node survives a failed rehearsal, so nothing else would show that it has stopped reaching the leader's code. */
    @Test
    void itBothAdmitsAndRefuses() {
        JitWarmup.Tally tally = JitWarmup.lead(Policies.named(Policies.DEFAULT));

        assertThat(tally.admitted()).isGreaterThan(1000);
        assertThat(tally.refused()).isGreaterThan(100);
    }
}
