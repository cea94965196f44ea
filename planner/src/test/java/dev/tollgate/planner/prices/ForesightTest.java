package dev.tollgate.planner.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Bursts of several times what fits have come at 0, 100 and 200 s. */
class ForesightTest {
    private final List<Ask> asks = new ArrayList<>();
    private final Foresight foresight;

    ForesightTest() {
        RecentQueries recent = new RecentQueries();
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            asks.add(new Ask(10 * Math.exp(random.nextGaussian()), 20 * Math.exp(0.7 * random.nextGaussian()), 1));
        }
        asks.forEach(ask -> recent.add(ask, false));
        foresight = new Foresight(recent);
        Burst first = new Burst(0, 1, 1000, 1);
        BurstSchedule schedule = BurstSchedule.of(List.of(first, first.later(100), first.later(200)));
        foresight.update(schedule, new Cores(2000, 1000, 0, 0), 3, 210);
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
    void littleWorkIsGivenUp() {
        double work = 0;
        double lost = 0;
        for (Ask ask : asks) {
            for (double nowS = 202; nowS < 300; nowS++) {
                double toll = foresight.exposure(ask.durationS(), nowS, false) * foresight.perCore() * ask.cores();
                work += ask.cores() * ask.durationS();
                lost += toll > ask.value() ? ask.cores() * ask.durationS() : 0;
            }
        }
        assertThat(lost / work).isBetween(0.08, 0.14);
    }
}
