package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecisionTimesTest {
    @Test
    void eachQueryCountsInTheFirstBandThatHoldsItsWholeTime() {
        DecisionTimes times = new DecisionTimes();
        times.add(100_000, 300_000, 0, 100_000);
        times.add(1_000, 400_000, 0, 5_000);
        times.add(0, 0, 3_600_000_000L, 1);
        int half = DecisionTimes.BANDS_S.indexOf(0.5);
        int last = DecisionTimes.BANDS_S.size() - 1;

        assertThat(IntStream.rangeClosed(0, last).filter(band -> times.decisions(band) > 0))
                .containsExactly(half, last);
        assertThat(times.decisions(half)).isEqualTo(2);
        assertThat(times.seconds(half, DecisionTimes.Phase.SECURING)).isEqualTo(0.7);
        assertThat(times.seconds(last, DecisionTimes.Phase.WAITING)).isEqualTo(3600);
    }
}
