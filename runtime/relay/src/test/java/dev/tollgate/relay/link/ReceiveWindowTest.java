package dev.tollgate.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiveWindowTest {
    private final ReceiveWindow window = new ReceiveWindow();

    @Test
    void aSlowReadIsSentOnlyWhatItsReceiverHolds() {
        for (int step = 1; step < 100; step++) {
            window.hearTaken(step * 100_000L, 0.1, step * 0.1);
            assertThat(window.limitBytes()).isEqualTo(step * 100_000L + ReceiveWindow.ROOM_BYTES);
        }
    }

    /** In each round trip the receiver passes on all that was allowed, evenly. */
    @ParameterizedTest
    @CsvSource({"0.02, 1.25e8, 0.4", "0.3, 1.25e9, 8"})
    void aFastReadSoonFillsALongLink(double roundTripS, double bytesPerS, double withinS) {
        long taken = 0;
        for (double nowS = 0; window.limitBytes() - taken < bytesPerS * roundTripS; nowS += roundTripS) {
            assertThat(nowS).isLessThan(withinS);
            long step = (window.limitBytes() - taken) / 8;
            for (int part = 0; part < 8; part++) {
                taken += step;
                window.hearTaken(taken, roundTripS, nowS + part * roundTripS / 8);
            }
        }
    }
}
