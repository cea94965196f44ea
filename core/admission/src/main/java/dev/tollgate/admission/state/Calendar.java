package dev.tollgate.admission.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The date that goes on this leader's batches, by which bills and reports fall into days. It is the machine's own, unless
 * that is outvoted by the agents' dates and by the last one in the log, carried on with the monotonic clock.
 */
public final class Calendar {
    /** Any two cells then agree within the minute that budgets assume. */
    private static final long MOST_ERROR_MS = 30_000;

    /** An idle cell's last date is old, so a new leader that differs from it waits this long for agents to settle that. */
    private static final long PATIENCE = 500 * Timeline.MILLISECOND;

    /** The first echo is from the leader's own machine. It takes two more, and the log, to outvote both. */
    private static final int ENOUGH_AGENTS = 3;

    private final Timeline time;
    private final AgentClocks agents;
    private final long patientUntil;
    private final int quorum;

    /** How far the agreed date is ahead of the monotonic clock, and the machine's own ahead of that. */
    private long offsetMs;

    private long errorMs;
    private long latestMs;
    private boolean votedOn;
    private boolean known;

    Calendar(long loggedMs, Timeline time, AgentClocks agents, int sites) {
        quorum = Math.min(ENOUGH_AGENTS, sites);
        this.time = time;
        this.agents = agents;
        latestMs = loggedMs;
        offsetMs = loggedMs - monotonicMs();
        patientUntil = time.now() + PATIENCE;
    }

    /** Takes the machine's date. */
    public void read(long wallMs) {
        long ownOffsetMs = wallMs - monotonicMs();
        if (!votedOn || Math.abs(ownOffsetMs - errorMs - offsetMs) > MOST_ERROR_MS) {
            vote(ownOffsetMs);
        }
        if (known) {
            offsetMs = ownOffsetMs - errorMs;
            long dateMs = wallMs - errorMs;
            // A cell that has told the others that a day is over must not bill that day again.
            latestMs = latestMs - dateMs <= 2 * MOST_ERROR_MS ? Math.max(latestMs, dateMs) : dateMs;
        }
    }

    /** Has the next reading compared with the agents' latest. */
    public void review() {
        votedOn = false;
    }

    /** Nothing may be logged before this. */
    public long knownFrom() {
        return known ? Timeline.LONG_AGO : patientUntil;
    }

    public long dateMs() {
        return latestMs;
    }

    /** How far the machine's date is ahead, or 0 if it is not outvoted. */
    public long errorMs() {
        return errorMs;
    }

    private void vote(long ownOffsetMs) {
        List<Long> votes = new ArrayList<>(agents.dateOffsetsMs());
        known |= votes.size() >= quorum
                || Math.abs(ownOffsetMs - offsetMs) <= MOST_ERROR_MS
                || time.now() >= patientUntil;
        votedOn = known;
        Collections.addAll(votes, ownOffsetMs, offsetMs);
        Collections.sort(votes);
        long median = Stream.of(votes.get((votes.size() - 1) / 2), votes.get(votes.size() / 2))
                .min(Comparator.comparingLong(vote -> Math.abs(vote - ownOffsetMs)))
                .orElseThrow();
        errorMs = Math.abs(ownOffsetMs - median) <= MOST_ERROR_MS ? 0 : ownOffsetMs - median;
    }

    private long monotonicMs() {
        return time.now() / Timeline.MILLISECOND;
    }
}
