package dev.tollgate.relay.link;

/**
 * How much of a link's rate spare bytes may fill. Traffic that nobody has reserved is seen only by the queue that it builds, so
 * spare backs off while round trips are longer than on the empty link, as in LEDBAT (RFC 6817).
 */
public final class Headroom {
    /** With the headers of TLS, TCP, IP and Ethernet, 94% of a link's rate is payload. Below that, no queue stays. */
    static final double MOST_SHARE = 0.93;

    /** A link that always looks full, or a relay that is always slow, still moves some spare bytes. */
    static final double LEAST_SHARE = 0.02;

    /** Above {@link SpareScheduler#BURST_S}, so that the relay's own burst is not taken for others' traffic. */
    static final double TOLERATED_QUEUE_S = 0.06;

    /**
     * A router with a small buffer drops packets before its queue is that long. Once a report seems lost behind a queue, this
     * much is the limit for a while. It is not always, since a busy host delays reports as much.
     */
    private static final double SHALLOW_QUEUE_S = 0.015;

    private static final double SHALLOW_FOR_S = 30;

    /** Linux waits at least this long before it sends a lone packet again. */
    private static final double RESENT_S = 0.2;

    private static final double BACK_OFF = 0.7;
    private static final double RECOVERY_PER_S = 0.25;

    /** A queue that is this much shorter than at the last report is already draining. */
    private static final double DRAINING_S = 0.005;

    /** The empty link's round trip is the least of the last one or two such periods, since a path can change. */
    private static final double BASE_PERIOD_S = 300;

    /** After two round trips and this long with no word, the link may be cut, and its last queue says nothing. */
    private static final double SILENCE_S = 1;

    /** Until one is measured. */
    private static final double FIRST_ROUND_TRIP_S = 1;

    private final double mostShare;
    private final RecentLeast recent = new RecentLeast();
    private double statedRoundTripS;
    private double share;
    private double heardAtS = Double.NEGATIVE_INFINITY;
    private double periodStartS = Double.NEGATIVE_INFINITY;
    private double leastNowS = Double.POSITIVE_INFINITY;
    private double leastBeforeS = Double.POSITIVE_INFINITY;
    private double lastRoundTripS = FIRST_ROUND_TRIP_S;
    private double lastQueueS;
    private double shallowUntilS = Double.NEGATIVE_INFINITY;

    /** The operator may keep spare bytes to less of the link, for traffic that builds no queue to be seen. */
    public Headroom(double spareUpTo) {
        mostShare = Math.min(MOST_SHARE, spareUpTo);
        share = mostShare;
    }

    /** The topology's. */
    public void setStatedRoundTrip(double roundTripS) {
        statedRoundTripS = roundTripS;
    }

    /** The far end is there. */
    public void hear(double nowS) {
        if (isSilent(nowS)) {
            lastQueueS = 0;
        }
        if (lastQueueS <= toleratedQueueS(nowS)) {
            share = Math.min(mostShare, share + RECOVERY_PER_S * (nowS - heardAtS));
        }
        heardAtS = nowS;
    }

    /** One long round trip may be a pause of either relay, so it takes two in a row. */
    public void hear(double roundTripS, double linkBytesPerS, double nowS) {
        hear(nowS);
        if (nowS > periodStartS + BASE_PERIOD_S) {
            periodStartS = nowS;
            leastBeforeS = leastNowS;
            leastNowS = Double.POSITIVE_INFINITY;
        }
        leastNowS = Math.min(leastNowS, roundTripS);
        recent.hear(roundTripS, nowS);
        double emptyS = Math.max(Math.min(leastNowS, leastBeforeS), recent.upTo(statedRoundTripS));
        // On a slow link, a report may wait long behind a single grant.
        double queueS = roundTripS - emptyS - SpareScheduler.LEAST_GRANT_BYTES / linkBytesPerS;
        double standingS = Math.min(queueS, lastQueueS);
        if (standingS > SHALLOW_QUEUE_S && standingS <= TOLERATED_QUEUE_S && Math.max(queueS, lastQueueS) > RESENT_S) {
            shallowUntilS = nowS + SHALLOW_FOR_S;
        }
        if (standingS > toleratedQueueS(nowS) && queueS > lastQueueS - DRAINING_S) {
            share = Math.max(LEAST_SHARE * mostShare, share * BACK_OFF);
        }
        lastQueueS = queueS;
        lastRoundTripS = roundTripS;
    }

    public double share(double nowS) {
        return isSilent(nowS) ? 0 : share;
    }

    /** Beside traffic that has reserved that share. A mere trickle is none, since one grant at its rate would be paid for long. */
    public double share(double nowS, double keptBack) {
        double left = MOST_SHARE - keptBack;
        return left < LEAST_SHARE ? 0 : Math.min(left, share(nowS));
    }

    private boolean isSilent(double nowS) {
        return nowS > heardAtS + SILENCE_S + 2 * lastRoundTripS;
    }

    private double toleratedQueueS(double nowS) {
        return nowS < shallowUntilS ? SHALLOW_QUEUE_S : TOLERATED_QUEUE_S;
    }
}
