package dev.tollgate.admission.state;

import dev.tollgate.model.Estate;
import dev.tollgate.model.RoundTrips;

/** When a site, link or cell counts as silent, and for how long the last one to fall silent may be expected back. */
public final class Silences {
    /** Lets a hiccup pass before anything is refused as unreachable. */
    public static final long GRACE = Timeline.SECOND;

    /** A silent cell is most likely electing, and is back within this time. */
    private static final long ELECTION = 2500 * Timeline.MILLISECOND;

    private static final long SHORTEST = 500 * Timeline.MILLISECOND;

    private final Timeline time;
    private long limit;
    private long hopeEndsAt = Timeline.LONG_AGO;

    Silences(Estate estate, Timeline time) {
        this.time = time;
        takeUp(estate);
    }

    /** Twice the longest round trip leaves room for a detour. */
    public void takeUp(Estate estate) {
        double longestMs = new RoundTrips(estate.topology()).longestMillis();
        limit = Math.max(SHORTEST, (long) ((2 * longestMs + 100) * Timeline.MILLISECOND));
    }

    /** Something that has said nothing for this long is planned around. */
    public long limit() {
        return limit;
    }

    public long hopeEndsAt() {
        return hopeEndsAt;
    }

    public void siteOrLinkFellSilent() {
        hopeEndsAt = Math.max(hopeEndsAt, time.now() + GRACE);
    }

    public void cellFellSilent() {
        hopeEndsAt = time.now() + ELECTION;
    }
}
