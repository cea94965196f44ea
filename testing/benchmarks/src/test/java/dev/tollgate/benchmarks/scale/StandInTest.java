package dev.tollgate.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class StandInTest {
    @Test
    void aSmallEstateDecidesWhatItIsOffered() throws Exception {
        StandInSettings settings = new StandInSettings(
                "sites=15", "cells=3", "tenants=30", "rate=600", "age=5", "slow=0", "seconds=2", "threads=1");
        Tally all = new StandIn(settings).run().all;

        assertThat((double) all.lives.size()).isBetween(0.8 * all.of("offered"), 1.2 * all.of("offered"));
        assertThat(all.of("record: Admit")).isGreaterThan(600);
        assertThat(all.of("leases lost")).isZero();
    }

    @Test
    void theMixIsDecidedToo() throws Exception {
        StandInSettings settings = new StandInSettings(
                "mix", "sites=15", "cells=3", "tenants=300", "rate=600", "age=5", "slow=0", "seconds=2", "threads=1");
        Tally all = new StandIn(settings).run().all;

        assertThat((double) all.lives.size()).isBetween(0.8 * all.of("offered"), 1.2 * all.of("offered"));
        assertThat(all.of("record: Admit")).isGreaterThan(600);
        assertThat(all.of("admitted below full speed")).isPositive();
        assertThat(all.of("replacements")).isPositive();
        assertThat(all.of("record: NoteSpare")).isPositive();
        assertThat(all.of("leases lost")).isZero();
    }

    @Test
    void anUnknownSettingIsNamed() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new StandInSettings("rte=1"))
                .withMessageContaining("rte");
    }
}
