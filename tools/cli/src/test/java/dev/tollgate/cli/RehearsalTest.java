package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.pricing.Policies;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
    /** A node survives a failed rehearsal, so nothing else would show that it has stopped reaching the leader's code. */
    @ParameterizedTest
    @ValueSource(ints = {3, 300})
    void itAdmitsRefusesAndRenewsAndOutlivesItsFirstLeader(int sites) {
        Rehearsal.Tally tally = Rehearsal.play(Policies.named(Policies.DEFAULT), sites, () -> {});

        assertThat(tally.admitted()).isGreaterThan(1000);
        assertThat(tally.refused()).isGreaterThan(100);
        assertThat(tally.groupRenewals()).isGreaterThan(100);
        assertThat(tally.admittedBySuccessor()).isGreaterThan(500);
    }
}
