package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.pricing.Policies;
import dev.tollgate.transport.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JitWarmupTest {
    private static final long STEP_NANOS = 1_000_000;

    private long nowNanos;
    private long cpuNanos;
    private int steps;

    @ParameterizedTest
    @CsvSource({"1, 0.99, 1", "1.3, 0.76, 0.77", "2, 0.01, 0.07", "4, 0.005, 0.02"})
    void itTakesAFreeCoreWholeAndLittleOfOneThatOthersWant(double stretch, double leastShare, double mostShare) {
        IdleTime idle = new IdleTime(() -> nowNanos, () -> cpuNanos, restNanos -> nowNanos += restNanos);
        for (int step = 0; step < 10_000; step++) {
            cpuNanos += STEP_NANOS;
            nowNanos += (long) (stretch * STEP_NANOS);
            idle.giveWay();
        }
        assertThat((double) cpuNanos / nowNanos).isBetween(leastShare, mostShare);
    }

    @Test
    void aRehearsalGivesWayAsItGoesAndEndsOnceItsReplicaHasLedRealTraffic() {
        JitWarmup.rehearse(
                NodeConfig.Role.REPLICA,
                Policies.named(Policies.DEFAULT),
                12,
                () -> steps++,
                () -> steps < 2000 ? 0 : JitWarmup.WARM_AFTER_DECISIONS);
        assertThat(steps).isEqualTo(2000);
    }
}
