package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Bursts of several times what fits have come at 0, 100 and 200 s. */
class ForesightTest {
    private static final Cores CORES = new Cores(2000, 1000, 0, 0);

    private final List<Ask> asks = new ArrayList<>();
    private final BurstCalendar calendar = new BurstCalendar();
    private final Foresight foresight;

    ForesightTest() {
        RecentQueries recent = new RecentQueries();
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            asks.add(new Ask(10 * Math.exp(random.nextGaussian()), 20 * Math.exp(0.7 * random.nextGaussian()), 1));
        }
        asks.forEach(ask -> recent.add(ask, false));
        foresight = new Foresight(calendar, recent);
        burstsCameAt(0, 100, 200);
    }

    @Test
    void onlyAQueryThatWouldOverlapTheNextPays() {
        assertThat(foresight.perCore()).isPositive();
        assertThat(foresight.exposure(10, 295, false)).isGreaterThan(0.5);
        assertThat(foresight.exposure(10, 250, false)).isZero();
        assertThat(foresight.exposure(10, 300, true)).as("once it has begun").isZero();
    }

    @Test
    void aBurstThatDoesNotComeIsGivenUpAndThenTheSchedule() {
        assertThat(foresight.exposure(10, 310, false)).isZero();
        assertThat(foresight.exposure(10, 395, false)).isPositive();
        assertThat(foresight.exposure(10, 595, false)).isZero();
    }

    @Test
    void burstsAtRandomTimesChargeByTheSecondUntilTheyStop() {
        burstsCameAt(213, 370, 411, 440, 655, 690);
        assertThat(foresight.exposure(10, 700, false)).isPositive().isEqualTo(foresight.exposure(10, 760, false));
        assertThat(foresight.exposure(20, 700, false)).isEqualTo(2 * foresight.exposure(10, 700, false));
        foresight.update(CORES, 3, 1200);
        assertThat(foresight.exposure(10, 1200, false)).isZero();
    }

    @Test
    void littleWorkIsGivenUpAndLessWhereTheRentRefusesMuch() {
        assertThat(shareOfWorkLost(0)).isBetween(0.08, 0.14);
        foresight.update(new Cores(2000, 1000, 1e-3, 0), 3, 250);
        assertThat(shareOfWorkLost(1e-3)).isBetween(0.01, 0.06);
    }

    private double shareOfWorkLost(double rentPerCoreS) {
        double work = 0;
        double lost = 0;
        for (Ask ask : asks) {
            double surplus = ask.surplusPerCore(rentPerCoreS);
            for (double nowS = 202; nowS < 300 && surplus > 0; nowS++) {
                work += ask.work();
                lost += foresight.exposure(ask.durationS(), nowS, false) * foresight.perCore() > surplus
                        ? ask.work()
                        : 0;
            }
        }
        return lost / work;
    }

    private void burstsCameAt(double... startsS) {
        calendar.addAll(Arrays.stream(startsS)
                .mapToObj(startS -> new Burst(startS, 1, 1000, 1))
                .toList());
        foresight.update(CORES, 3, startsS[startsS.length - 1] + 10);
    }
}
