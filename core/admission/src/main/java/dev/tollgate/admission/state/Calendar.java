package dev.tollgate.admission.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The date that goes on this leader's batches, by which bills and reports fall into days. It is the last one in the log,
 * carried on with the monotonic clock, until most of the sites say otherwise, and at least two. Each site has one vote,
 * and this machine none of its own, since it may run one of their agents. Its date is used while it agrees with the
 * sites. To agree with the log is not enough: it may have put that date there, and could gain again at each election.
 */
public final class Calendar {
    /** Any two cells then agree within the minute that budgets assume. */
    private static final long MOST_ERROR_MS = 30_000;

    /** An idle leader logs the date this often, so that its successor's differs from the last by less than that error. */
    private static final long LOGGING_PERIOD_MS = 10_000;

    /** A new leader whose date differs from the log's waits this long for the sites to settle that. */
    private static final long PATIENCE = 500 * Timeline.MILLISECOND;

    /** And this much longer for the first two, since a process that has just started must connect to them. */
    private static final long TIME_TO_CONNECT = 2500 * Timeline.MILLISECOND;

    private static final long VOTE_LASTS = 10 * Timeline.SECOND;

    /** A longer gap between two readings is a pause, or a jump of the monotonic clock. Only the sites can tell which. */
    private static final long LONGEST_GAP_MS = 5000;

    /** Until the next votes, a jump of the monotonic clock that passed for a pause has moved the earlier votes too. */
    private static final long MOST_OWN_ERROR_MS = MOST_ERROR_MS - LONGEST_GAP_MS;

    /** How far this machine may move the log's date before the sites have voted. An election or a pause takes longer. */
    private static final long MOST_UNVOTED_MS = 250;

    /** How far a site's date is ahead of the monotonic clock. The last release tells none, and so votes with this machine. */
    private record Vote(@Nullable Long offsetMs, long heardAt) {}

    private final Timeline time;
    private final IntSupplier sites;
    private final Map<Integer, Vote> bySite = new HashMap<>();

    /** How far the agreed date is ahead of the monotonic clock, and the machine's own ahead of that. */
    private long offsetMs;

    private long errorMs;

    /** The bounds within which the machine's own offset is used. */
    private long leastOwnMs;

    private long mostOwnMs;

    /** The machine's own offset when most sites last settled the date. Null if they have not since an election or a pause. */
    private @Nullable Long ownWhenSettledMs;

    private long latestMs;
    private long readAtMs;
    private long patientUntil;
    private boolean counted;
    private boolean voted;
    private boolean backed;
    private boolean known;
    private boolean unheardSinceElection = true;

    /** {@code sites} counts those that are not retired. */
    Calendar(long loggedMs, Timeline time, IntSupplier sites) {
        this.time = time;
        this.sites = sites;
        latestMs = loggedMs;
        startFromLatest();
    }

    public void heard(int site, @Nullable Long dateMs) {
        Long offset = dateMs == null ? null : Long.valueOf(dateMs - monotonicMs());
        unheardSinceElection = false;
        Vote last = bySite.put(site, new Vote(offset, time.now()));
        counted &= last != null && (offset == null || (last.offsetMs != null && agree(offset, last.offsetMs)));
    }

    /** Takes the machine's date. */
    public void read(long wallMs) {
        if (monotonicMs() - readAtMs > LONGEST_GAP_MS) {
            unheardSinceElection = false;
            startFromLatest();
        }
        readAtMs = monotonicMs();
        long ownMs = wallMs - readAtMs;
        known |= agree(ownMs, offsetMs);
        if (!counted || !known) {
            count(ownMs);
        }
        if (known || time.now() >= patientUntil) {
            errorMs = agree(ownMs, offsetMs) || !backed ? 0 : ownMs - offsetMs;
            long dateMs = leastOwnMs <= ownMs && ownMs <= mostOwnMs ? wallMs : readAtMs + offsetMs;
            // A cell that has told the others that a day is over must not bill that day again.
            latestMs = latestMs - dateMs <= 2 * MOST_ERROR_MS ? Math.max(latestMs, dateMs) : dateMs;
        }
    }

    /** Has the next reading compared with the sites' latest. */
    public void review() {
        counted = false;
    }

    /** Whether the log's date is getting too old for the next leader. Agents that tell no date would not outvote that one's. */
    public boolean isDueAfter(long loggedMs) {
        return Math.abs(latestMs - loggedMs) >= LOGGING_PERIOD_MS
                && (bySite.isEmpty() || bySite.values().stream().anyMatch(vote -> vote.offsetMs != null));
    }

    /** Nothing may be logged before this. */
    public long knownFrom() {
        return known ? Timeline.LONG_AGO : patientUntil + (voted ? 0 : TIME_TO_CONNECT);
    }

    public long dateMs() {
        return latestMs;
    }

    /** How far the machine's date is ahead, or 0 if it is not outvoted. */
    public long errorMs() {
        return errorMs;
    }

    private void startFromLatest() {
        readAtMs = monotonicMs();
        offsetMs = latestMs - readAtMs;
        leastOwnMs = offsetMs;
        mostOwnMs = offsetMs + MOST_UNVOTED_MS;
        patientUntil = time.now() + PATIENCE;
        known = false;
        voted = false;
        backed = false;
        ownWhenSettledMs = null;
        bySite.clear();
    }

    private void count(long ownMs) {
        counted = true;
        bySite.values().removeIf(vote -> time.now() - vote.heardAt > VOTE_LASTS);
        List<Long> votes = new ArrayList<>();
        bySite.values().forEach(vote -> votes.add(vote.offsetMs == null ? ownMs : vote.offsetMs));
        int all = sites.getAsInt();
        if (all <= 1) {
            votes.add(ownMs);
        }
        voted = votes.size() >= 2;
        backed = voted;
        if (!voted) {
            known |= time.now() >= knownFrom();
            if (unheardSinceElection && time.now() >= patientUntil) {
                // Nothing is admitted while no site answers, and an idle log's date is up to a period old.
                mostOwnMs = offsetMs + LOGGING_PERIOD_MS + LONGEST_GAP_MS;
            }
            return;
        }
        Collections.sort(votes);
        long earlier = votes.get((votes.size() - 1) / 2);
        long later = votes.get(votes.size() / 2);
        long medianMs = chosenOf(earlier, later);
        long backers = votes.stream().filter(vote -> agree(vote, medianMs)).count();
        boolean settled = votes.size() >= all || 2 * backers > all;
        known |= time.now() >= patientUntil || settled;
        if (settled) {
            ownWhenSettledMs = ownMs;
        }
        backed = settled || agree(medianMs, offsetMs) || mayFollowAFew(medianMs, ownMs);
        // Of two dates after the log's the earlier is taken, as in a tie.
        long chosenMs = settled || agree(medianMs, offsetMs) || agree(medianMs, ownMs) || ownMs < offsetMs
                ? medianMs
                : Math.min(medianMs, ownMs);
        if (known && backed) {
            offsetMs = chosenMs;
            // Either middle vote may be the right one, unless it is far from the chosen date.
            leastOwnMs = (agree(later, chosenMs) ? later : chosenMs) - MOST_OWN_ERROR_MS;
            mostOwnMs = (agree(earlier, chosenMs) ? earlier : chosenMs) + MOST_OWN_ERROR_MS;
        }
    }

    /**
     * Whether a minority may move the date. The nearest sites answer first, stay in reach through a cut, and may share a
     * fault. So they move it only forward, and only if this machine too has reason to find it old.
     */
    private boolean mayFollowAFew(long theirsMs, long ownMs) {
        if (theirsMs < offsetMs) {
            return false;
        }
        if (ownWhenSettledMs != null) {
            return agree(ownMs, theirsMs) && !agree(ownMs, ownWhenSettledMs);
        }
        return agree(ownMs, offsetMs) ? agree(ownMs, theirsMs) : time.now() >= patientUntil;
    }

    /**
     * The median. In a tie the log decides, whose date is right or else old. So a date before it is wrong, and of two after
     * it the earlier is taken, which gives out no budget early.
     */
    private long chosenOf(long earlier, long later) {
        if (earlier >= offsetMs) {
            return earlier;
        }
        return agree(earlier, offsetMs) || agree(later, offsetMs) ? Math.min(offsetMs, later) : later;
    }

    private static boolean agree(long oneMs, long otherMs) {
        return Math.abs(oneMs - otherMs) <= MOST_ERROR_MS;
    }

    private long monotonicMs() {
        return time.now() / Timeline.MILLISECOND;
    }
}
