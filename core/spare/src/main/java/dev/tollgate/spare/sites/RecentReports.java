package dev.tollgate.spare.sites;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.ToLongFunction;

/** One cell's reports at a site: those of the last {@link SpareTimes#LONGEST_DOUBT} or so, and the one before them. */
final class RecentReports {
    /** A leader sends at most 40 a second. */
    private static final int MOST_KEPT = 100;

    private record Heard(CellReservations report, long at) {}

    /** The latest is first. */
    private final Deque<Heard> heard = new ArrayDeque<>();

    private long unbrokenSince;
    private boolean steady;

    RecentReports(CellReservations first, long at) {
        add(first, at);
    }

    void add(CellReservations report, long at) {
        if (heard.isEmpty() || at - heardAt() > SpareTimes.SILENCE) {
            unbrokenSince = at;
        }
        steady |= at - unbrokenSince >= SpareTimes.LISTENING;
        while (heard.size() >= MOST_KEPT || isSecondOldestBefore(at - 2 * SpareTimes.LONGEST_DOUBT)) {
            heard.removeLast();
        }
        heard.addFirst(new Heard(report, at));
    }

    /** Whether they have ever come, each newer than the last, for as long as a new agent listens. */
    boolean haveComeSteadily() {
        return steady;
    }

    CellReservations latest() {
        return heard.element().report;
    }

    long heardAt() {
        return heard.element().at;
    }

    /**
     * The most that the cell can still hold of what it had admitted by that time. Each report since has all of that among
     * what is made, and the last one before has it among what is made or booked.
     */
    long heldSince(String resource, long time) {
        long least = leastSince(time, report -> report.reserved(resource));
        for (Heard one : heard) {
            least = one.at - one.report.lag() >= time ? Math.min(least, one.report.made(resource)) : least;
        }
        return least;
    }

    /** Over the report that was the latest at that time, and all after it. */
    long leastSince(long time, ToLongFunction<CellReservations> figure) {
        long least = Long.MAX_VALUE;
        for (Heard one : heard) {
            least = Math.min(least, figure.applyAsLong(one.report));
            if (one.at <= time) {
                break;
            }
        }
        return least;
    }

    private boolean isSecondOldestBefore(long time) {
        if (heard.size() < 2) {
            return false;
        }
        Iterator<Heard> fromOldest = heard.descendingIterator();
        fromOldest.next();
        return fromOldest.next().at < time;
    }
}
