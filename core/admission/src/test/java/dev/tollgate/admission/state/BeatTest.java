package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BeatTest {
    private final Timeline time = new Timeline(0);
    private final Beat beat = new Beat(time);

    @ParameterizedTest
    @CsvSource({"50000, 300, 0", "100, 80000, 0", "2000, 20000, 2000", "2000, 80000, 4000"})
    void onlyABusyLeaderWithFarSitesRestsAndOnlyWhileItIsBusy(int perSecond, long roundTrip, long length) {
        for (int booked = 0; booked < perSecond; booked++) {
            beat.booked(roundTrip);
        }
        time.moveTo(Timeline.SECOND);
        assertThat(beat.length()).isEqualTo(length);

        time.moveTo(2 * Timeline.SECOND);
        assertThat(beat.length()).isZero();
    }
}
