package dev.tollgate.admission.state;

import static dev.tollgate.admission.state.Timeline.MILLISECOND;
import static dev.tollgate.admission.state.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.ProvenDate;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What this leader can prove of the date. Any machine's wall clock may be wrong, and a new leader cannot tell a wrong
 * clock from a long outage. So it keeps bounds on the true date, and never guesses between them:
 *
 * <ol>
 *   <li>It starts from the log's earliest date, with no latest.
 *   <li>Its own monotonic clock carries the bounds on, and they widen by that clock's possible error.
 *   <li>The monotonic clocks of agents that the log has anchored narrow them.
 *   <li>The dates of most sites narrow them, and overrule the clocks. A date that then lies far outside them has no further say.
 *   <li>While that leaves doubt, a day that another cell has proven has begun here too.
 * </ol>
 *
 * Budgets go by the bounds. The one date that labels events lies between them.
 */
public final class Calendar {
    /** A machine's date that is further out is reported as wrong. */
    private static final long MOST_ERROR = 30 * SECOND;

    /** This machine's date may move the label forward, to no further than this past the earliest date. */
    private static final long MOST_OWN_LEAD = 25 * SECOND;

    /** A leader reads the time ten times a second. A longer gap than this is a pause, or a jump of its monotonic clock. */
    private static final long LONGEST_GAP = SECOND;

    /** How long a new leader waits for its first proof before it plans. */
    private static final long PATIENCE = 500 * MILLISECOND;

    /** The same before it logs, if its date is not the log's. A process that has just started must first connect. */
    private static final long TIME_TO_CONNECT = 3 * SECOND;

    private final Timeline time;
    private final IntSupplier sites;
    private final DateReports reports;
    private List<ProvenDate.Anchor> anchors;

    /** As they were at {@code boundsAt}. */
    private DateBounds bounds;

    private long boundsAt;

    /** How far the label is ahead of the monotonic clock. */
    private long labelOffset;

    private long labelMs;
    private long reachedElsewhereMs = Long.MIN_VALUE;
    private long ownMicros;
    private long readAt;

    /** Since an election or a pause. */
    private long unprovenSince;

    private boolean proven;
    private boolean agreesWithLog;
    private boolean mostAnswer;
    private boolean reviewDue;
    private long pauses;
    private boolean stoodStill;

    /**
     * Starts from what the log says.
     *
     * @param sites counts those that are not retired
     */
    Calendar(long loggedMs, @Nullable ProvenDate logged, Timeline time, IntSupplier sites) {
        this.time = time;
        this.sites = sites;
        reports = new DateReports(time);
        bounds = logged == null ? DateBounds.UNKNOWN : logged.bounds().withoutLatest();
        anchors = logged == null ? List.of() : logged.anchors();
        boundsAt = time.now();
        readAt = time.now();
        unprovenSince = time.now();
        labelMs = loggedMs;
        ownMicros = loggedMs * MILLISECOND;
        labelOffset = ownMicros - time.now();
    }

    /** Takes an agent's answer to a probe that was sent then. */
    public void heard(int site, ClockReading reading, long sentAt) {
        long missed = reports.missedTime(site, reading);
        if (missed > LONGEST_GAP) {
            // This machine's clock may have stood still, as under a hypervisor.
            bounds = bounds.after(0, missed);
            notePause(missed, true);
            reviewDue = true;
        }
        reviewDue |= reports.add(site, reading, sentAt);
    }

    /** Takes another cell's word that it has proven this date to have come. */
    public void reachedElsewhere(long dateMs) {
        reviewDue |= dateMs != reachedElsewhereMs;
        reachedElsewhereMs = dateMs;
    }

    /** Has the next {@link #read} take in the sites' latest reports. */
    public void review() {
        reviewDue = true;
    }

    /** Whether {@link #read} has something new to take in. */
    public boolean isReviewDue() {
        return reviewDue;
    }

    /** Takes this machine's date. Call it before anything else, each time that the time has moved. */
    public void read(long wallMs) {
        if (time.now() - readAt > LONGEST_GAP) {
            skip(time.now() - readAt);
        }
        readAt = time.now();
        ownMicros = DateBounds.ofMs(wallMs).earliestMicros();
        if (reviewDue) {
            narrow(wallMs);
        }
        label();
    }

    public DateBounds bounds() {
        DateBounds carried = bounds.after(readAt - boundsAt, readAt - boundsAt);
        return new DateBounds(carried.earliestMicros(), Math.max(carried.latestMicros(), labelMs * MILLISECOND));
    }

    /** The date for events and reports. It never steps back by under a minute. */
    public long dateMs() {
        return labelMs;
    }

    /** What to log, with anchors on the agents that answer now. */
    public ProvenDate prove() {
        // Each new anchor adds a round trip of doubt, which only the sites' dates can take away again.
        List<ProvenDate.Anchor> fresh =
                reports.anchors(bounds(), readAt, mostAnswer && !isInDoubt() ? List.of() : anchors);
        if (bounds.hasLatest() && !fresh.isEmpty()) {
            anchors = fresh;
        }
        return new ProvenDate(bounds(), anchors);
    }

    /** How often this machine has lost count of over a minute. */
    public long pauses() {
        return pauses;
    }

    /** Whether its clock stood still in the last of those. The agents' earlier readings then seem fresher than they are. */
    public boolean hasStoodStill() {
        return stoodStill;
    }

    /** {@link #dateMs}, on the clocks of the nearest agents that answer. */
    public List<ProvenDate.Anchor> marks() {
        return reports.anchors(DateBounds.ofMs(labelMs), readAt, List.of());
    }

    /** What the date of earlier {@link #marks} has come to by now. Null if none of their agents answers. */
    public @Nullable Long dateByMarks(List<ProvenDate.Anchor> marks) {
        DateBounds now = reports.byElapsedTime(marks);
        return now == null ? null : (now.earliestMs() + now.latestMs()) / 2;
    }

    /** Nothing may be logged before this, since after an outage its events would be dated at the outage's start. */
    public long knownFrom() {
        return proven || agreesWithLog ? Timeline.LONG_AGO : unprovenSince + TIME_TO_CONNECT;
    }

    /** Until this, a leader that has no latest date may expect one at any moment. */
    public long boundedFrom() {
        return bounds.hasLatest() ? Timeline.LONG_AGO : unprovenSince + PATIENCE;
    }

    /** Whether the bounds are further apart than two right clocks can be. */
    public boolean isInDoubt() {
        return bounds.latestMicros() - bounds.earliestMicros() > 2 * MOST_ERROR;
    }

    /** How far apart the bounds are, or {@link Long#MAX_VALUE} with no latest. 0 until a new leader has had time to hear. */
    public long doubtMs() {
        if (bounds.hasLatest()) {
            return bounds.latestMs() - bounds.earliestMs();
        }
        return readAt < unprovenSince + TIME_TO_CONNECT ? 0 : Long.MAX_VALUE;
    }

    /** How far this machine's date is ahead of the bounds, or behind them if negative. 0 if it is close enough. */
    public long errorMs() {
        long error = ownMicros - bounds().clamp(ownMicros);
        return proven && Math.abs(error) > MOST_ERROR ? error / MILLISECOND : 0;
    }

    /** The gap may or may not have passed, so it counts only towards the latest date. */
    private void skip(long gap) {
        bounds = bounds.after(readAt - boundsAt, time.now() - boundsAt);
        boundsAt = time.now();
        labelOffset -= gap;
        notePause(gap, false);
        reports.clear();
        unprovenSince = time.now();
        proven = false;
        agreesWithLog = false;
        mostAnswer = false;
    }

    private void notePause(long length, boolean clockStoodStill) {
        if (length > 2 * MOST_ERROR) {
            pauses++;
            stoodStill = clockStoodStill;
        }
    }

    private void narrow(long wallMs) {
        reviewDue = false;
        bounds = bounds.after(readAt - boundsAt, readAt - boundsAt);
        boundsAt = readAt;
        reports.dropOld();
        DateBounds byElapsedTime = reports.byElapsedTime(anchors);
        DateBounds byMostSites = reports.byMostSites(sites.getAsInt(), wallMs, date -> false);
        if (byElapsedTime != null) {
            narrowTo(byElapsedTime);
        }
        if (byMostSites != null) {
            narrowTo(byMostSites);
            // The bounds may rest on a date that is as far out, the other way.
            narrowTo(requireNonNull(
                    reports.byMostSites(sites.getAsInt(), wallMs, date -> apart(date) > 2 * MOST_ERROR)));
        }
        if (isInDoubt() && bounds.earliestMs() < reachedElsewhereMs && reachedElsewhereMs <= bounds.latestMs()) {
            bounds = bounds.within(DateBounds.ofMs(reachedElsewhereMs).withoutLatest());
        }
        mostAnswer = byMostSites != null;
        proven |= mostAnswer || byElapsedTime != null;
    }

    /** Bounds that are far outside the proof were wrong, as after a suspend of this machine, and say nothing any more. */
    private void narrowTo(DateBounds proof) {
        bounds = apart(proof) > MOST_ERROR ? proof : bounds.within(proof);
    }

    private long apart(DateBounds other) {
        return Math.max(other.earliestMicros() - bounds.latestMicros(), bounds.earliestMicros() - other.latestMicros());
    }

    private void label() {
        DateBounds now = bounds.after(readAt - boundsAt, readAt - boundsAt);
        long carried = readAt + labelOffset;
        agreesWithLog |= Math.abs(ownMicros - carried) <= MOST_ERROR;
        boolean ownFits = ownMicros <= now.earliestMicros() + MOST_OWN_LEAD;
        long label = now.clamp(ownFits ? Math.max(carried, ownMicros) : carried);
        labelOffset = label - readAt;
        long dateMs = Math.floorDiv(label, MILLISECOND);
        // A cell that has told the others that a day is over must not bill that day again.
        labelMs = labelMs - dateMs <= 2 * MOST_ERROR / MILLISECOND ? Math.max(labelMs, dateMs) : dateMs;
    }
}
