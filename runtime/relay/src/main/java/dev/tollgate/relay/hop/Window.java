package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.RecentLeast;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a flow, or a whole link, from running ahead of its {@link Receipts}. What is written into a cut link, or to a stalled reader, waits in
 * buffers that later empty at the link's speed, so it must be no more than a burst. It reads no clock.
 *
 * <p>A receipt for one write vouches for the link up to that write, whichever read it belongs to. So a read that is stalled,
 * or whose connection is dead, holds up no other.
 */
final class Window {
    /** What a read with nothing on its way may always send, to learn whether the link works. */
    static final int PROBE_BYTES = 1;

    /** A first receipt that takes longer has met a fault. */
    private static final double LONGEST_ROUND_TRIP_S = 1;

    /** A place among the bytes that have been sent. {@code limitedBytes} counts only those that had to wait for room. */
    private record Mark(long bytes, long limitedBytes) {}

    /** It takes the flow's bytes from {@code start} to {@code end}, and its read's up to {@code readEnd}. */
    private record Write(Mark start, Mark end, long readEnd, double atS) {}

    /** What holds the bytes to their rate. */
    interface Pace {
        /** So that a small read is not spread over the whole of its query's time. */
        int LEAST_BURST_BYTES = 64 << 10;

        /** Makes up for late timers. */
        double BURST_S = 0.1;

        double bytesPerS();

        /** The last bytes that were taken did not begin to cross the link before that time. */
        void countFrom(double startS, long bytes);

        default double burstBytes() {
            return Math.max(LEAST_BURST_BYTES, BURST_S * bytesPerS());
        }

        /** Of the bytes that wait for room, no more may be unconfirmed, though the rate then be missed. */
        default double mostLimitedBytes(double roundTripS) {
            return Double.POSITIVE_INFINITY;
        }
    }

    private final Pace pacer;
    private final Set<Share> waiting = new LinkedHashSet<>();
    private final RecentLeast recent = new RecentLeast();
    private double statedRoundTripS;
    private Mark sent = new Mark(0, 0);
    private Mark confirmed = sent;
    private double quickestReceiptS = Double.POSITIVE_INFINITY;

    Window(Pace pacer) {
        this.pacer = pacer;
    }

    /** The topology's. */
    synchronized void setStatedRoundTrip(double roundTripS) {
        statedRoundTripS = roundTripS;
    }

    /** One read's part. */
    final class Share {
        private final Queue<Write> unheard = new ArrayDeque<>();
        private long readBytes;
        private int wantedBytes;
        private @Nullable Runnable wake;

        /** How many of those bytes may go now, which may be only a probe. After a 0, some thread runs {@code onRoom} once there is more. */
        int room(int bytes, Runnable onRoom) {
            synchronized (Window.this) {
                int room = room(bytes);
                if (room == 0) {
                    wantedBytes = bytes;
                    wake = onRoom;
                    waiting.add(this);
                }
                return room;
            }
        }

        /** False if other reads have taken the room meanwhile. */
        boolean trySend(int bytes, double nowS) {
            synchronized (Window.this) {
                if (room(bytes) < bytes) {
                    return false;
                }
                add(bytes, bytes, nowS);
                return true;
            }
        }

        /** Counts bytes that go whether or not there is room. */
        void send(int bytes, double nowS) {
            synchronized (Window.this) {
                add(bytes, 0, nowS);
            }
        }

        private void add(int bytes, int limitedBytes, double nowS) {
            Mark end = new Mark(sent.bytes + bytes, sent.limitedBytes + limitedBytes);
            readBytes += bytes;
            unheard.add(new Write(sent, end, readBytes, nowS));
            sent = end;
        }

        /** The read sends bytes that its receipts count, and this window does not. */
        void skip(int bytes) {
            synchronized (Window.this) {
                readBytes += bytes;
            }
        }

        /** The next stop has had that many of this read's bytes. */
        void hear(long heardBytes, double nowS) {
            synchronized (Window.this) {
                while (!unheard.isEmpty() && unheard.element().readEnd <= heardBytes) {
                    confirm(unheard.remove(), nowS);
                }
                waiting.removeIf(Share::tryWake);
            }
        }

        /** Receipts for its last writes may still come. */
        void close() {
            synchronized (Window.this) {
                waiting.remove(this);
            }
        }

        private int room(int bytes) {
            Write oldest = unheard.peek();
            Mark from = oldest == null || confirmed.bytes < oldest.start.bytes ? confirmed : oldest.start;
            double mostLimitedBytes = pacer.mostLimitedBytes(roundTripS());
            int part = (int) Math.min(bytes, Math.min(pacer.burstBytes() / 2, stepOf(mostLimitedBytes)));
            boolean fits = part > 0
                    && sent.bytes + part - from.bytes <= sizeBytes()
                    && sent.limitedBytes + part - from.limitedBytes <= mostLimitedBytes;
            return fits ? part : oldest == null ? PROBE_BYTES : 0;
        }

        private boolean tryWake() {
            if (wake == null || room(wantedBytes) == 0) {
                return false;
            }
            wake.run();
            return true;
        }
    }

    /** Small, so that nearly all of the limit can be used, but not so small that headers fill a slow link. */
    private static double stepOf(double limitBytes) {
        return Math.min(limitBytes / 2, Math.max(1 << 10, limitBytes / 16));
    }

    private void confirm(Write write, double nowS) {
        quickestReceiptS = Math.min(quickestReceiptS, nowS - write.atS);
        recent.hear(nowS - write.atS, nowS);
        if (write.end.bytes > confirmed.bytes) {
            // If they were held up, they have only just crossed, and no second burst may follow them.
            pacer.countFrom(nowS - roundTripS(), sent.bytes - confirmed.bytes);
            confirmed = write.end;
        }
    }

    /** One burst. A long link needs more to carry its rate: what it holds, and some for late receipts. */
    static double sizeBytes(double bytesPerS, double burstBytes, double roundTripS) {
        return Math.max(burstBytes, bytesPerS * roundTripS + burstBytes / 2);
    }

    private double sizeBytes() {
        return sizeBytes(pacer.bytesPerS(), pacer.burstBytes(), roundTripS());
    }

    /** The least that has been seen, since the others include waits in the buffers. */
    synchronized double roundTripS() {
        return quickestReceiptS <= LONGEST_ROUND_TRIP_S ? Math.max(quickestReceiptS, recent.upTo(statedRoundTripS)) : 0;
    }
}
