package dev.tollgate.replica.raft.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FalteringTest {
    private final Faltering faltering = new Faltering();

    @Test
    void aLeaderWithRegularHeartbeatsGetsNoLonger() {
        faltering.heardAfter(200, 200);
        faltering.heardAfter(520, 720);
        assertThat(faltering.allowanceMs(1000)).isZero();
    }

    @Test
    void oneThatHasComeBackFromASilenceMayBeSilentForTwiceAsLongAndNoMoreThanItsOwnLimit() {
        faltering.heardAfter(800, 1000);
        faltering.heardAfter(600, 1600);
        assertThat(faltering.allowanceMs(2000)).isEqualTo(1000);
        faltering.heardAfter(60_000, 61_600);
        assertThat(faltering.allowanceMs(62_000)).isEqualTo(1300);
    }

    @Test
    void aSilenceIsForgottenAfterTenSeconds() {
        faltering.heardAfter(1000, 1000);
        assertThat(faltering.allowanceMs(10_999)).isPositive();
        assertThat(faltering.allowanceMs(11_000)).isZero();
    }
}
