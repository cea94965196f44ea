package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.testing.KnownBug;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads without end share a flow on a simulated link, which holds what meets a cut until it heals. Receipts pass. */
class WindowTest {
    private static final double CUT_S = 5;
    private static final double HEALED_S = 8;
    private static final double END_S = 11;

    private record Event(double atS, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::atS).thenComparingLong(Event::order));
    private final TreeMap<Double, Long> crossedBytes = new TreeMap<>();
    private long scheduled;
    private double nowS;

    @ParameterizedTest
    @CsvSource({"2e4, 0.002, 1", "2e5, 0.002, 8", "2e5, 0.16, 8", "2e5, 0.16, 500", "1e7, 0.04, 1", "1e7, 0.04, 500"})
    void noMoreThanABurstFollowsACut(double bytesPerS, double roundTripS, int reads) {
        run(bytesPerS, roundTripS, reads, 0);
        assertThat(mostAheadBytes(bytesPerS)).isLessThanOrEqualTo(burstBytes(bytesPerS) + reads);
    }

    @Test
    @KnownBug("NEW122")
    void noMoreThanABurstFollowsACutOfALongLink() {
        noMoreThanABurstFollowsACut(1e7, 0.16, 1);
    }

    @ParameterizedTest
    @CsvSource({"1e7, 0.16, 1", "1e7, 0.3, 64"})
    void onALongLinkItIsWhatTheLinkHoldsAndHalfABurst(double bytesPerS, double roundTripS, int reads) {
        run(bytesPerS, roundTripS, reads, 0);
        assertThat(mostAheadBytes(bytesPerS)).isLessThanOrEqualTo(bytesPerS * (roundTripS + 0.051) + reads);
    }

    @ParameterizedTest
    @CsvSource({"2e5, 0.002, 1, 0", "1e7, 0.3, 1, 0", "1e7, 0.3, 64, 0", "2e5, 0.16, 1, 64", "1e7, 0.16, 1, 64"})
    void theRateIsReachedBeforeAndAfterWhateverOtherReadsAreStalled(
            double bytesPerS, double roundTripS, int reads, int stalled) {
        run(bytesPerS, roundTripS, reads, stalled);
        for (double endS : new double[] {CUT_S, END_S}) {
            long bytes = crossedBytes.subMap(endS - 1, endS).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            assertThat((double) bytes).isBetween(0.95 * bytesPerS, 1.05 * bytesPerS);
        }
    }

    /** Another read's receipts vouch for the link, though what the stalled ones wrote still waits to cross it. */
    @Test
    @KnownBug("KN43")
    void readsThatStallOneAfterAnotherLeaveNoMoreThanTheLinksBoundBehind() {
        Window window = new Window(new Pacer(1e6));
        Window.Share sound = window.new Share();
        long leftBytes = 0;
        for (int second = 1; second <= 10; second++) {
            Window.Share stalled = window.new Share();
            while (stalled.trySend(1000, second)) {
                leftBytes += 1000;
            }
            sound.send(1, second);
            sound.hear(second, second + 0.001);
        }

        assertThat(leftBytes).isLessThanOrEqualTo(200_000 + 65_536);
    }

    @ParameterizedTest
    @CsvSource({"0.16, 0.16", "0.9, 0.2"})
    void aWindowFollowsALongerPathUpToTheTopologysRoundTrip(double receiptS, double believedS) {
        Window window = new Window(new Pacer(1e7));
        window.setStatedRoundTrip(0.2);
        Window.Share share = window.new Share();
        share.send(1, 0);
        share.hear(1, 0.001);
        share.send(1, 11);
        share.hear(2, 11 + receiptS);
        assertThat(window.roundTripS()).isCloseTo(believedS, within(1e-9));
    }

    private static double burstBytes(double bytesPerS) {
        return Math.max(65_536, 0.1 * bytesPerS);
    }

    /** Over any stretch of time since the cut. */
    private double mostAheadBytes(double bytesPerS) {
        double ahead = 0;
        double most = 0;
        double lastS = 0;
        for (var crossing : crossedBytes.tailMap(HEALED_S).entrySet()) {
            ahead = Math.max(0, ahead - bytesPerS * (crossing.getKey() - lastS)) + crossing.getValue();
            lastS = crossing.getKey();
            most = Math.max(most, ahead);
        }
        return most - 1e-3;
    }

    private void run(double bytesPerS, double roundTripS, int reads, int stalled) {
        Pacer pacer = new Pacer(bytesPerS);
        Window window = new Window(pacer);
        for (int read = 0; read < stalled + reads; read++) {
            new Sender(pacer, window.new Share(), roundTripS, read < stalled).offer();
        }
        while (nowS < END_S) {
            Event next = events.remove();
            nowS = next.atS;
            next.action.run();
        }
    }

    private void at(double atS, Runnable action) {
        events.add(new Event(atS, scheduled++, action));
    }

    /** It takes {@link Pump}'s steps. */
    private final class Sender {
        private final Pacer pacer;
        private final Window.Share share;
        private final double roundTripS;
        private final boolean stalled;
        private long sentBytes;

        Sender(Pacer pacer, Window.Share share, double roundTripS, boolean stalled) {
            this.pacer = pacer;
            this.share = share;
            this.roundTripS = roundTripS;
            this.stalled = stalled;
        }

        void offer() {
            int bytes = share.room(pacer.chunkBytes(), () -> at(nowS, this::offer));
            if (bytes > 0) {
                at(nowS + pacer.take(bytes, nowS), () -> write(bytes));
            }
        }

        private void write(int bytes) {
            if (share.trySend(bytes, nowS)) {
                long heardBytes = sentBytes += bytes;
                double oneWayS = roundTripS / 2;
                double crossedS = (nowS + oneWayS >= CUT_S ? Math.max(nowS, HEALED_S) : nowS) + oneWayS;
                crossedBytes.merge(crossedS, (long) bytes, Long::sum);
                if (!stalled) {
                    at(crossedS + oneWayS, () -> share.hear(heardBytes, nowS));
                }
            }
            offer();
        }
    }
}
