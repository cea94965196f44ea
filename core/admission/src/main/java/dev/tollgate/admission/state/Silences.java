package dev.tollgate.admission.state;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.RoundTrips;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** When a site, link or cell counts as silent, and for how long the last one to fall silent may be expected back. */
public final class Silences {
    /** Lets a hiccup pass before anything is refused as unreachable. */
    public static final long GRACE = Timeline.SECOND;

    /** A silent cell is most likely electing, and is back within this time. */
    private static final long ELECTION = 2500 * Timeline.MILLISECOND;

    private static final long SHORTEST = 500 * Timeline.MILLISECOND;

    private final Timeline time;
    /** By silent site, when it is no longer expected back. */
    private final Map<String, Long> siteHopes = new HashMap<>();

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

    /** A query that cannot do without a dead site gains nothing by the return of whatever fell silent since. */
    public long hopeEndsAt(Query query) {
        return Math.min(hopeEndsAt, ownHopeOf(query));
    }

    /** Whether it cannot do without a site that is silent. */
    public boolean cutsOff(Query query) {
        return ownHopeOf(query) != Timeline.NEVER;
    }

    private long ownHopeOf(Query query) {
        return firstLossOf(query, site -> siteHopes.getOrDefault(site, Timeline.NEVER));
    }

    /** Given when each site is lost: when the query has lost its result's site, or all that hold one of its inputs. */
    public static long firstLossOf(Query query, ToLongFunction<String> lostAt) {
        String resultSite = query.resultSite();
        long first = Timeline.NEVER;
        for (Input input : query.inputs()) {
            first = Math.min(
                    first, input.sites().stream().mapToLong(lostAt).max().orElse(Timeline.NEVER));
            if (resultSite != null && input.outputGb() > 0) {
                first = Math.min(first, lostAt.applyAsLong(resultSite));
            }
        }
        return first;
    }

    public void siteFellSilent(String site) {
        siteHopes.put(site, time.now() + GRACE);
        hopeEndsAt = Math.max(hopeEndsAt, time.now() + GRACE);
    }

    public void siteAnswered(String site) {
        siteHopes.remove(site);
    }

    /** A dead site's links are found silent one by one, over many seconds, and that is no news. */
    public void linkFellSilent(String from, String to) {
        if (!siteHopes.containsKey(from) && !siteHopes.containsKey(to)) {
            hopeEndsAt = Math.max(hopeEndsAt, time.now() + GRACE);
        }
    }

    public void cellFellSilent() {
        hopeEndsAt = time.now() + ELECTION;
    }
}
