package dev.tollgate.replay.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * When Linux's TCP sends a lost packet again, for one direction of one connection. The caller delivers in order, so one
 * loss holds up all that follows. It leaves out the congestion window. Times are in microseconds.
 */
public final class LossyTcp {
    private static final int PACKET_BYTES = 1448;

    /** A packet that nothing follows is sent again after a round trip and this. */
    private static final long LEAST_TIMEOUT = 200 * Scheduler.MILLISECOND;

    /** With so many later packets acknowledged, the sender no longer suspects that they only overtook. */
    private static final int ENOUGH_FOLLOWERS = 3;

    private static final int MOST_LOSSES = 6;

    /** A packet whose last sending was lost. */
    private static final class Lost {
        final long roundTrip;
        int lossesLeft;
        int timeouts;
        int followers;
        long sentAt;
        long resendAt;

        Lost(long now, long roundTrip, int losses) {
            this.roundTrip = roundTrip;
            lossesLeft = losses;
            sentAt = now;
            resendAt = now + timeout(0);
        }

        /** The first is the tail loss probe, which does not back off. */
        long timeout(int earlier) {
            return (roundTrip + LEAST_TIMEOUT) << Math.max(0, earlier - 1);
        }

        /** Makes the repeats that were due. Returns whether the next one gets through, and has left. */
        boolean recoveredBy(long now) {
            while (lossesLeft > 1 && resendAt <= now) {
                lossesLeft--;
                timeouts += resendAt - sentAt >= timeout(timeouts) ? 1 : 0;
                followers = 0;
                sentAt = resendAt;
                resendAt += timeout(timeouts);
            }
            return resendAt <= now;
        }

        /** A later packet's acknowledgement shows the gap. */
        void followed(long now) {
            long reordering = ++followers < ENOUGH_FOLLOWERS ? roundTrip / 4 : 0;
            resendAt = Math.min(resendAt, Math.max(now, sentAt + reordering) + roundTrip);
        }

        long getsThroughAt() {
            long at = resendAt;
            for (int loss = 1; loss < lossesLeft; loss++) {
                at += timeout(timeouts + loss);
            }
            return at;
        }
    }

    private final List<Lost> unrecovered = new ArrayList<>();

    /**
     * Returns when the last of these bytes leave for the time that gets through. Later writes may bring that forward, but
     * never to less than a round trip after them.
     *
     * @param loses asked once for each sending of each packet
     */
    public LongSupplier write(long now, int bytes, long roundTrip, BooleanSupplier loses) {
        unrecovered.removeIf(lost -> lost.recoveredBy(now));
        List<Lost> own = new ArrayList<>(0);
        for (int left = bytes; left > 0; left -= PACKET_BYTES) {
            int losses = 0;
            while (losses < MOST_LOSSES && loses.getAsBoolean()) {
                losses++;
            }
            if (losses == 0) {
                unrecovered.forEach(lost -> lost.followed(now));
            } else {
                Lost lost = new Lost(now, roundTrip, losses);
                own.add(lost);
                unrecovered.add(lost);
            }
        }
        return () -> own.stream().mapToLong(Lost::getsThroughAt).max().orElse(now);
    }
}
