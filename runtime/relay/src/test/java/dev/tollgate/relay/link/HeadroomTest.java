package dev.tollgate.relay.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadroomTest {
    private static final double RATE = 1e9;
    private static final double PERIOD_S = 0.1;

    private final Headroom headroom = new Headroom(1);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a long link is not a full one, 300 300 300 300, 0.93",
        "the relay's own burst, 20 70 70 60 50, 0.93",
        "one pause, 20 900 20 900 20, 0.93",
        "a queue that stays, 20 120 120, 0.651",
        "and stays on, 20 120 120 120, 0.456",
        "one that is draining, 20 200 200 150 100, 0.651",
        "a busy host, 20 50 50 50 50, 0.93",
        "a report lost behind a short queue, 20 50 300 50 50, 0.456",
        "one lost on an empty link, 20 20 300 20 50 50, 0.93",
        "one that has gone, 20 120 120 20 20 20, 0.701"
    })
    void theShareAfterTheseRoundTrips(String name, String roundTripsMs, double share) {
        double nowS = 0;
        for (String ms : roundTripsMs.split(" ", -1)) {
            nowS += PERIOD_S;
            headroom.hear(Double.parseDouble(ms) / 1000, RATE, nowS);
        }
        assertThat(headroom.share(nowS)).isCloseTo(share, within(0.001));
    }

    @Test
    void aLinkWhoseFarEndIsSilentHasNoSpare() {
        assertThat(headroom.share(0)).isZero();
        headroom.hear(0.1, RATE, 10);
        assertThat(headroom.share(11.1)).isEqualTo(Headroom.MOST_SHARE);
        assertThat(headroom.share(11.3)).isZero();
        headroom.hear(20);
        assertThat(headroom.share(20)).isEqualTo(Headroom.MOST_SHARE);
    }

    @Test
    void oneGrantOnASlowLinkIsNoQueue() {
        headroom.hear(0.02, 10_000, 0);
        headroom.hear(0.12, 10_000, 0.1);
        headroom.hear(0.12, 10_000, 0.2);
        assertThat(headroom.share(0.2)).isEqualTo(Headroom.MOST_SHARE);
    }

    @Test
    void aPathThatHasBecomeLongerIsLearnt() {
        headroom.hear(0.02, RATE, 0);
        for (int report = 1; report < 6200; report++) {
            headroom.hear(0.2, RATE, report * PERIOD_S);
            assertThat(headroom.share(report * PERIOD_S)).isPositive();
        }
        assertThat(headroom.share(620)).isEqualTo(Headroom.MOST_SHARE);
    }

    @ParameterizedTest
    @CsvSource({"0.2, 0.93", "0.3, 0.0186"})
    void aLongerPathIsLearntWithinSecondsUpToTheTopologysRoundTrip(double roundTripS, double share) {
        headroom.setStatedRoundTrip(0.2);
        headroom.hear(0.02, RATE, 0);
        for (int report = 1; report <= 150; report++) {
            headroom.hear(roundTripS, RATE, report * PERIOD_S);
        }
        assertThat(headroom.share(15)).isCloseTo(share, within(0.001));
    }

    /** The link is a queue that both fill. It drains at the link's rate, and each report comes a round trip late. */
    @ParameterizedTest
    @CsvSource({"0.2, 0.02", "0.5, 0.02", "0.8, 0.02", "0.5, 0.25"})
    void trafficThatBypassesTheRelayKeepsItsRateAndMostOfTheRestIsUsed(double othersShare, double emptyS) {
        double queueS = 0;
        double longestQueueS = 0;
        double spareS = 0;
        double nowS = 0;
        headroom.hear(emptyS, RATE, nowS);
        while (nowS < 100) {
            double roundTripS = emptyS + queueS;
            double stepS = Math.max(PERIOD_S, roundTripS);
            spareS += headroom.share(nowS) * stepS;
            queueS = Math.max(0, queueS + (othersShare + headroom.share(nowS) - 1) * stepS);
            longestQueueS = Math.max(longestQueueS, queueS);
            nowS += stepS;
            headroom.hear(roundTripS, RATE, nowS);
        }
        assertThat(longestQueueS).isLessThan(1);
        assertThat(spareS / nowS).isBetween(0.75 * (1 - othersShare), 1 - othersShare + 0.01);
    }
}
