package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitingRoomTest {
    @Test
    void aQueryGetsSeveralLooksAsItsWaitEndsButFewInAll() {
        assertThat(looks(300, 285, 1)).isGreaterThanOrEqualTo(2);
        assertThat(looks(300, 0, 1)).isLessThan(25);
        assertThat(looks(3600, 0, 50_000)).isLessThan(30);
    }

    private static int looks(long maxWaitS, long countedFromS, int crowd) {
        long until = maxWaitS * Timeline.SECOND;
        int looks = 0;
        for (long now = 0; now < until; now += WaitingRoom.nap(now, until - now, crowd)) {
            looks += now >= countedFromS * Timeline.SECOND ? 1 : 0;
        }
        return looks;
    }
}
