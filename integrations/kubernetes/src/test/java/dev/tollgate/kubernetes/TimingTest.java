package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TimingTest {
    @Property(seed = "1")
    void anOutageThatBeginsJustBeforeARenewalIsOutlasted(
            @ForAll @IntRange(min = 20, max = 21_600) int outageS,
            @ForAll @IntRange(max = 20_000) int graceS,
            @ForAll @IntRange(max = 10_000) int deletionS) {
        Timing timing = new Timing(outageS, graceS, deletionS);
        double leftS = timing.leaseS() * 2.0 / 3 - outageS;

        assertThat(timing.isRunningOut(leftS + 0.01)).isFalse();
        assertThat(timing.isRunningOut(leftS - 1)).isTrue();
    }

    @Property(seed = "1")
    void theControllerSuspendsBeforeTheDeadlineWhichLeavesThePodsTheirGrace(
            @ForAll @IntRange(min = 20, max = 21_600) int outageS,
            @ForAll @IntRange(max = 20_000) int graceS,
            @ForAll @IntRange(max = 10_000) int deletionS) {
        Timing timing = new Timing(outageS, graceS, deletionS);
        double ranS = 12.7;
        double leftAtDeadlineS = ranS + timing.leaseS() - timing.deadlineS(ranS, (double) timing.leaseS());

        assertThat(leftAtDeadlineS).isGreaterThanOrEqualTo(deletionS + graceS + 4.99);
        assertThat(timing.isRunningOut(leftAtDeadlineS + 2)).isTrue();
    }
}
