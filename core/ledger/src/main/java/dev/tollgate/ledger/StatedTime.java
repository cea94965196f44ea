package dev.tollgate.ledger;

import dev.tollgate.model.Chronology;
import dev.tollgate.model.Chronology.Period;
import dev.tollgate.model.DateCorrection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what leaders have stated of the time. Between two breaks, the log's date has kept step with a monotonic clock. So once
 * the date is known, it reaches back over each break that was measured. What lies before any other break is undated. A stored format.
 *
 * <pre>
 *     known     |  undated  |    dated    |  dated  | known
 *  -------------+-----------+-------------+---------+------->
 *            election    election      election    step
 *                      not measured    measured
 * </pre>
 *
 * @param settled up to the last time that the date was known
 * @param breaks those since then
 * @param marks by which the next leader can measure its break
 * @param stoppedMs the last date before an election, or 0 once a leader has resumed
 */
public record StatedTime(
        long revision, Chronology settled, List<Break> breaks, List<ProvenDate.Anchor> marks, long stoppedMs) {
    /** Two right clocks may differ by this, and even an idle leader logs its date far more often. */
    public static final long LEAST_ERROR_MS = 60_000;

    /** After that event, the log went from one date to the other. {@code passedMs} is null if no clock has measured that time. */
    public record Break(
            long afterSeq,
            long beforeMs,
            long afterMs,
            @Nullable Long passedMs) {
        /** Without a measure, the earlier events are put as late as they can have been. */
        long stepMs() {
            return afterMs - beforeMs - (passedMs == null ? 1 : passedMs);
        }
    }

    /** Its revision is above any count of earlier corrections. */
    static StatedTime after(List<DateCorrection> guessed) {
        Chronology settled = new Chronology(guessed, List.of(), List.of(), guessed);
        return new StatedTime(Integer.MAX_VALUE, settled, List.of(), List.of(), 0);
    }

    StatedTime stoppedAt(long dateMs) {
        return stoppedMs == 0 ? new StatedTime(revision, settled, breaks, marks, dateMs) : this;
    }

    StatedTime with(Entry.TimeStated statement, long seq, long lastBatchMs, long nowMs) {
        List<Break> all = new ArrayList<>(breaks);
        if (statement.resumes()) {
            all.add(new Break(seq, stoppedMs == 0 ? lastBatchMs : stoppedMs, nowMs, null));
        } else if (statement.stepMs() != 0) {
            all.add(new Break(seq, lastBatchMs, nowMs, nowMs - lastBatchMs - statement.stepMs()));
        }
        for (int place = all.size() - 1; place >= 0 && statement.resumedAtMs() != null; place--) {
            Break last = all.get(place);
            if (last.passedMs == null) {
                long passedMs = Math.max(0, statement.resumedAtMs() - last.beforeMs);
                all.set(place, new Break(last.afterSeq, last.beforeMs, last.afterMs, passedMs));
                break;
            }
        }
        return statement.knowsDate()
                ? new StatedTime(revision + 1, settledWith(all, true), List.of(), List.of(), 0)
                : new StatedTime(revision + (all.equals(breaks) ? 0 : 1), settled, all, statement.marks(), 0);
    }

    Chronology chronology() {
        return settledWith(breaks, false);
    }

    private Chronology settledWith(List<Break> all, boolean knowsDate) {
        if (all.isEmpty()) {
            return settled;
        }
        // What the events after each break lack of the present dates. A few seconds are not worth a correction.
        long[] byMs = new long[all.size()];
        boolean worthIt = false;
        for (int place = all.size() - 2; place >= 0; place--) {
            byMs[place] = byMs[place + 1] + all.get(place + 1).stepMs();
            worthIt |= !isSmall(byMs[place]);
        }
        byMs = worthIt ? byMs : new long[all.size()];

        List<DateCorrection> corrections = new ArrayList<>(settled.dateCorrections());
        List<Period> outages = new ArrayList<>(settled.outages());
        long undatedUntilMs = 0;
        for (int place = 0; place < all.size(); place++) {
            Break one = all.get(place);
            Period gap = new Period(one.beforeMs + (place == 0 ? 0 : byMs[place - 1]), one.afterMs + byMs[place]);
            if (gap.toMs() - gap.fromMs() > LEAST_ERROR_MS) {
                outages.add(gap);
            }
            if (byMs[place] != 0 && one.afterSeq < all.get(place + 1).afterSeq) {
                corrections.add(new DateCorrection(one.afterSeq, all.get(place + 1).afterSeq, byMs[place]));
            }
            undatedUntilMs = place > 0 && one.passedMs == null ? gap.fromMs() + 1 : undatedUntilMs;
        }

        List<Period> undated = new ArrayList<>(settled.undated());
        long fromMs = all.get(0).afterMs + byMs[0];
        // If the dates on both sides leave no room for an outage, the breaks between them need no measure.
        if (!knowsDate || (undatedUntilMs != 0 && !isSmall(fromMs - all.get(0).beforeMs))) {
            undated.add(new Period(fromMs, knowsDate ? undatedUntilMs : Chronology.NO_END_MS));
        }
        return new Chronology(corrections, outages, undated, settled.guessed());
    }

    /** Replicas compare it often, so the lists count by their lengths. */
    long digest() {
        return Digests.of(
                revision,
                stoppedMs,
                marks.size(),
                breaks.size(),
                breaks.isEmpty() ? 0 : breaks.get(breaks.size() - 1).stepMs(),
                settled.dateCorrections().size(),
                settled.outages().size(),
                settled.undated().size(),
                settled.guessed().size());
    }

    public static boolean isSmall(long ms) {
        return -LEAST_ERROR_MS <= ms && ms <= LEAST_ERROR_MS;
    }
}
