package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Speed;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stage has eight cores at full speed. */
class CoresTest {
    private double speed;

    @ParameterizedTest
    @CsvSource({
        // floor, speed, wanted, granted, whether they last
        "1,    1,    8, 8, true",
        "0.25, 1,    8, 8, false",
        "0.25, 0.25, 8, 2, false",
        "0.25, 0.3,  8, 3, false",
        "0.25, 1,    2, 2, true",
        "0,    0.01, 8, 1, false",
        "0,    1,    1, 1, false"
    })
    void aJobGetsWhatTheSpeedAllows(double floor, double now, int wanted, int granted, boolean lasts)
            throws InterruptedException {
        speed = now;

        Cores.Grant grant = cores(floor).take("fra", wanted);

        assertThat(grant.count).isEqualTo(granted);
        assertThat(grant.lasts).isEqualTo(lasts);
    }

    @Test
    void noJobStartsUntilThoseThatRunAreWithinALowerSpeed() throws InterruptedException {
        speed = 1;
        Cores cores = cores(0);
        Cores.Grant large = cores.take("fra", 6);
        assertThat(cores.take("fra", 1).count).isEqualTo(1);

        speed = 0.5;
        assertWaits(cores);
        large.close();

        assertThat(cores.take("fra", 6).count).isEqualTo(3);
    }

    @Test
    void aPausedStageStartsNothing() {
        assertWaits(cores(0));
    }

    private static void assertWaits(Cores cores) {
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> cores.take("fra", 1)).isInstanceOf(InterruptedException.class);
    }

    private Cores cores(double floor) {
        return new Cores(
                Map.of("fra", (long) (floor * 8000)),
                () -> new Speed("q@fra", speed, floor, Map.of("fra", speed * 8), null, 2));
    }
}
