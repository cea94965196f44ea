package dev.tollgate.admission.state;

import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.ProvenDate.Anchor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Each site's latest reading of its clocks, and the two proofs of the present date that follow from them. */
final class DateReports {
    private static final long REPORT_LASTS = 10 * Timeline.SECOND;

    /** The nearest few are enough to outlast the loss of a leader's site, and of some more. */
    private static final int MOST_ANCHORS = 8;

    /** The agent read its clocks between the sending of a probe and the coming of its echo. */
    private record Report(ClockReading reading, long sentAt, long heardAt) {
        /** The bounds now, given those at the reading. */
        DateBounds carry(DateBounds then, long now) {
            return then.after(now - heardAt, now - sentAt);
        }
    }

    private final Timeline time;
    private final Map<Integer, Report> bySite = new HashMap<>();

    DateReports(Timeline time) {
        this.time = time;
    }

    /** How much more the site's agent has counted since its last report than this machine can have. Call it before {@link #add}. */
    long missedTime(int site, ClockReading reading) {
        Report last = bySite.get(site);
        return last == null || last.reading.clock() != reading.clock()
                ? 0
                : reading.micros() - last.reading.micros() - (time.now() - last.sentAt);
    }

    /** Returns whether it is the site's first. */
    boolean add(int site, ClockReading reading, long sentAt) {
        return bySite.put(site, new Report(reading, sentAt, time.now())) == null;
    }

    void clear() {
        bySite.clear();
    }

    void dropOld() {
        bySite.values().removeIf(report -> time.now() - report.heardAt > REPORT_LASTS);
    }

    /**
     * From the date that most sites have reached, to the date that most have not passed. Any majority has a site whose
     * date is right, so this holds however wrong the others are. Null while most are silent.
     *
     * @param ownMs this machine's date. In an estate of one site it is a second report, so that no one clock moves the date.
     * @param isWrong each date that is known to be wrong leaves one fewer that may be wrong among the rest
     */
    @Nullable
    DateBounds byMostSites(int sites, long ownMs, Predicate<DateBounds> isWrong) {
        List<DateBounds> dates = new ArrayList<>();
        for (Report report : bySite.values()) {
            Long dateMs = report.reading.dateMs();
            if (dateMs != null) {
                dates.add(report.carry(DateBounds.ofMs(dateMs), time.now()));
            }
        }
        if (sites <= 1) {
            dates.add(DateBounds.ofMs(ownMs));
        }
        int most = Math.max(2, Math.max(sites, dates.size()) / 2 + 1);
        if (dates.size() < most) {
            return null;
        }
        int wrong = (int) dates.stream().filter(isWrong).count();
        if (wrong < most) {
            dates.removeIf(isWrong);
            most = Math.max(most - wrong, dates.size() / 2 + 1);
        }
        long[] earliest =
                dates.stream().mapToLong(DateBounds::earliestMicros).sorted().toArray();
        long[] latest =
                dates.stream().mapToLong(DateBounds::latestMicros).sorted().toArray();
        return new DateBounds(earliest[dates.size() - most], latest[most - 1]);
    }

    /** By the time that the agents' monotonic clocks have counted since the anchors. Null if none of those agents answers. */
    @Nullable
    DateBounds byElapsedTime(List<Anchor> anchors) {
        DateBounds all = null;
        for (Report report : bySite.values()) {
            for (Anchor anchor : anchors) {
                if (anchor.clock() == report.reading.clock()) {
                    long elapsed = report.reading.micros() - anchor.micros();
                    DateBounds one = report.carry(anchor.bounds().after(elapsed, elapsed), time.now());
                    all = all == null ? one : all.span(one);
                }
            }
        }
        return all;
    }

    /** Anchors on the nearest agents that answer, given the bounds at that time. An agent that has one among {@code kept} keeps it. */
    List<Anchor> anchors(DateBounds bounds, long at, List<Anchor> kept) {
        Map<Long, Anchor> byClock =
                kept.stream().collect(Collectors.toMap(Anchor::clock, one -> one, (one, same) -> one));
        return bySite.values().stream()
                .sorted(Comparator.<Report>comparingLong(report -> report.heardAt - report.sentAt)
                        .thenComparingLong(report -> report.reading.clock()))
                .limit(MOST_ANCHORS)
                .map(report -> byClock.getOrDefault(
                        report.reading.clock(),
                        new Anchor(
                                report.reading.clock(),
                                report.reading.micros(),
                                bounds.after(report.sentAt - at, report.heardAt - at))))
                .toList();
    }
}
