package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.sizing.Sizes;
import org.junit.jupiter.api.Test;

class SiteSpeedsTest {
    private final SiteSpeeds speeds = new SiteSpeeds(new Sizes(null));

    @Test
    void aShapeHasATimeOfItsOwnAtEachSite() {
        run("scan", "fra", 1, 5);
        run("scan", "sin", 4, 5);

        assertThat(slotS("scan", "fra")).isEqualTo(1);
        assertThat(slotS("scan", "sin")).isEqualTo(4);
    }

    @Test
    void aNewShapeIsTakenToBeAsSlowAsItsSiteHasBeen() {
        run("scan", "sin", 4, 40);

        assertThat(slotS("join", "sin")).isCloseTo(4, withinPercentage(5));
        assertThat(slotS("join", "fra")).isEqualTo(1);
    }

    @Test
    void aSiteThatSlowsRaisesTheTimesOfShapesThatHaveNotRunSince() {
        run("scan", "sin", 1, 5);
        run("join", "sin", 10, 5);
        run("scan", "sin", 3, 3);

        assertThat(slotS("join", "sin")).isGreaterThan(15);
    }

    @Test
    void aSlowFirstRunIsSoonForgotten() {
        run("scan", "sin", 100, 1);
        run("scan", "sin", 1, 1);

        assertThat(slotS("scan", "sin")).isEqualTo(1);
        assertThat(slotS("join", "sin")).isLessThan(1.5);
    }

    private void run(String shape, String site, double slotS, int times) {
        for (int i = 0; i < times; i++) {
            speeds.learn(new SiteSpeeds.Job(shape, site, 1, 1), slotS);
        }
    }

    private double slotS(String shape, String site) {
        return speeds.slotS(new SiteSpeeds.Job(shape, site, 1, 1));
    }
}
