package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.relay.link.LinkRates;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutgoingLinkTest {
    private final LinkRates rates = new LinkRates();
    private final OutgoingLink link = new OutgoingLink("a>b", rates, 1, null);

    @Test
    void onlyTheFloorsOfOpenReadsThatTheClusterHasCountedAreLent() {
        rates.learn("a>b", new LinkRates.Rate(1, 1000));
        assertThat(spareUpTo()).as("while the reservations are unknown").isZero();

        Flow flow = new Flow(200);
        link.open(flow);
        rates.learn("a>b", new LinkRates.Reserved(500, flow.firstSeenS - 1));
        assertThat(spareUpTo()).isCloseTo(0.43, within(1e-9));
        rates.learn("a>b", new LinkRates.Reserved(700, flow.firstSeenS + 1));
        assertThat(spareUpTo()).isCloseTo(0.43, within(1e-9));
        link.close(flow);
        assertThat(spareUpTo()).isCloseTo(0.23, within(1e-9));
    }

    /** Spare takes all that it may before the floor sends its own window into the cut. */
    @ParameterizedTest
    @CsvSource({"0.1, 0.6", "0.15, 0.5", "0.16, 0.9", "0.3, 0.001", "0.3, 0.5"})
    void spareAndAFloorTogetherSendNoMoreThanTheLinksBoundIntoACut(double roundTripS, double reservedShare) {
        rates.learn("a>b", new LinkRates.Rate(1, 1e7));
        Flow flow = new Flow(reservedShare * 1e7);
        rates.learn("a>b", new LinkRates.Reserved(flow.floorBytesPerS, flow.firstSeenS));
        link.open(flow);

        long spareBytes = sentIntoACut(link.window, roundTripS);
        long floorBytes = sentIntoACut(flow.window, roundTripS);

        assertThat(spareBytes + floorBytes).isBetween(1_990_000L, 2_000_000L + 65_536);
    }

    private static long sentIntoACut(Window window, double roundTripS) {
        Window.Share share = window.new Share();
        share.trySend(1, 0);
        share.hear(1, roundTripS);
        long bytes = 0;
        while (share.trySend(1000, 1)) {
            bytes += 1000;
        }
        return bytes;
    }

    private double spareUpTo() {
        link.hear(new LinkReport("a>b", Map.of(), null, null));
        return link.figures().spareUpTo();
    }
}
