package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstCalendarTest {
    private final Random random = new Random(1);

    @Test
    void twoBurstsSuggestAThird() {
        assertThat(scheduleOf(600, 1800).periodS()).isEqualTo(1200);
    }

    @Test
    void aCycleMayHoldUnevenGaps() {
        BurstSchedule schedule = scheduleOf(0, 100, 600, 700, 1200, 1300);
        assertThat(schedule.periodS()).isEqualTo(600);
        assertThat(schedule.cycle()).extracting(Burst::startS).containsExactly(1200.0, 1300.0);
    }

    @Test
    void lateBurstsKeepTheirPeriod() {
        BurstSchedule schedule = scheduleOf(IntStream.range(0, 12)
                .mapToDouble(i -> 300 * i + 40 * random.nextDouble())
                .toArray());
        assertThat(schedule.periodS()).isCloseTo(300, within(4.0));
        assertThat(schedule.slackS()).isGreaterThan(5);
        assertThat(schedule.trust()).isGreaterThan(0.99);
    }

    @Test
    void aLargeBurstAmongSmallOnesHasItsOwnPlaceInTheCycle() {
        BurstSchedule schedule = BurstSchedule.of(IntStream.range(0, 24)
                .mapToObj(i -> new Burst(60 * i, 1, i % 5 == 0 ? 2000 : 300, 1))
                .toList());
        assertThat(schedule.periodS()).isEqualTo(300);
        assertThat(schedule.cycle()).extracting(Burst::queries).containsExactly(300.0, 2000.0, 300.0, 300.0, 300.0);
    }

    @Test
    void burstsAtRandomTimesSeldomSeemToHaveASchedule() {
        long fooled = IntStream.range(0, 200)
                .mapToObj(i -> scheduleOf(random.doubles(12, 0, 3600).sorted().toArray()))
                .filter(schedule -> schedule.trust() > 0)
                .count();
        assertThat(fooled).isLessThan(20);
    }

    @Test
    void aBurstIsExpectedToEndLikeThoseOfItsRateButMayOutlastThem() {
        List<Burst> past = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            past.add(new Burst(200 * i, 8, 800, 1));
            past.add(new Burst(200 * i + 70, 0.5, 5000, 1));
        }
        BurstCalendar calendar = new BurstCalendar();
        calendar.addAll(past);
        assertThat(calendar.restS(0.1, 10_000)).isBetween(0.3, 0.6);
        assertThat(calendar.restS(2, 100)).isBetween(5.0, 7.0);
        assertThat(calendar.restS(20, 100)).isBetween(1.0, 5.0);
    }

    private static BurstSchedule scheduleOf(double... startsS) {
        return BurstSchedule.of(Arrays.stream(startsS)
                .mapToObj(startS -> new Burst(startS, 1, 1000, 1))
                .toList());
    }
}
