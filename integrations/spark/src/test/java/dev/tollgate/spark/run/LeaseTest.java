package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private static final Placement FIRM = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 0);
    private static final Placement RIGID = FIRM.withPreemptible(new Placement.Preemptible(1, false));

    /** A grant lasts 2 s, and is asked for every 0.5 s. An executor asks the driver at least every 0.6 s. */
    @Test
    void rigidTasksRunOnThoughOneRequestForTheirGrantIsLost() {
        assertThat(Lease.timeLeft(Duration.ofSeconds(1), RIGID)).isGreaterThan(Duration.ofMillis(600));
    }

    @Test
    void rigidTasksAreStoppedOneLookBeforeTheirGrantEnds() {
        assertThat(Lease.timeLeft(Duration.ofMillis(Lease.WATCH_MS), RIGID)).isNegative();
    }

    @Test
    void otherTasksAreStoppedASecondBeforeTheirLeaseEnds() {
        assertThat(List.of(FIRM, FIRM.withPreemptible(new Placement.Preemptible(1, true))))
                .allMatch(placement ->
                        Lease.timeLeft(Duration.ofSeconds(1), placement).isZero());
    }
}
