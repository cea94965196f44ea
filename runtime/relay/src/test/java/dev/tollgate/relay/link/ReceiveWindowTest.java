package dev.tollgate.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiveWindowTest {
    private static final int BEAT_MS = 25;
    private static final int END_MS = 6000;

    /** A millisecond at a time. The sender knows the limit of the last beat that is a round trip old. */
    @ParameterizedTest
    @CsvSource({"1.5e6, 300, 0", "5e6, 20, 0", "1.25e8, 20, 400", "1.25e8, 300, 2500", "1.25e9, 300, 4000"})
    void aReadReachesItsRateAndOnlyAFastOneGoesPastItsRoom(double rate, int roundTripMs, int withinMs) {
        ReceiveWindow window = new ReceiveWindow();
        double lagS = (roundTripMs + BEAT_MS) / 1e3;
        long[] limits = new long[END_MS];
        long taken = 0;
        for (int ms = 0; ms < END_MS; ms++) {
            int beatMs = Math.floorDiv(ms - roundTripMs, BEAT_MS) * BEAT_MS;
            int bytes = (int)
                    Math.min((long) rate / 1000, (beatMs < 0 ? ReceiveWindow.ROOM_BYTES : limits[beatMs]) - taken);
            window.take(bytes, lagS, ms / 1e3);
            taken += bytes;
            limits[ms] = window.limitBytes();
            assertThat(limits[ms] - taken).isLessThan((long) Math.max(ReceiveWindow.ROOM_BYTES + 1, 2.1 * rate * lagS));
            if (ms >= withinMs) {
                assertThat(bytes).as("at %d ms", ms).isEqualTo((int) (rate / 1000));
            }
        }
    }
}
