package dev.tollgate.replica.store;

import java.util.ArrayList;
import java.util.List;

/**
 * The terms of a cell's applied entries, which outlast the purging of its log. A cell whose disks all go back in time uses
 * its terms again, so each is also known by a stamp: a random number of the process that led it.
 *
 * @param origin the stamp of the first batch that left the ledger at feature level 2. It tells this cell from any other
 *     that was founded alike.
 */
public record Terms(List<Span> spans, long origin) {

    /** That of a term in which only Raft's own entries are known. */
    public static final long NO_STAMP = 0;

    /** Replicas tell each other of no more. An older backup is not known for the cell's own. */
    private static final int MOST_TOLD = 64;

    public static final Terms NONE = new Terms(List.of(), NO_STAMP);

    public record Span(long term, long firstIndex, long stamp) {}

    /** After one more applied entry. */
    public Terms with(Position entry, long stamp) {
        Span last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
        if (last != null && last.term == entry.term() && (last.stamp != NO_STAMP || stamp == NO_STAMP)) {
            return this;
        }
        List<Span> next = new ArrayList<>(spans);
        if (last != null && last.term == entry.term()) {
            next.set(next.size() - 1, new Span(last.term, last.firstIndex, stamp));
        } else {
            next.add(new Span(entry.term(), entry.index(), stamp));
        }
        return new Terms(List.copyOf(next), origin);
    }

    public Terms withOrigin(long stamp) {
        return origin == NO_STAMP ? new Terms(spans, stamp) : this;
    }

    public long stampOf(long term) {
        for (int at = spans.size() - 1; at >= 0 && spans.get(at).term >= term; at--) {
            if (spans.get(at).term == term) {
                return spans.get(at).stamp;
            }
        }
        return NO_STAMP;
    }

    public Terms latest() {
        return spans.size() <= MOST_TOLD
                ? this
                : new Terms(spans.subList(spans.size() - MOST_TOLD, spans.size()), origin);
    }

    /** Whether the same process led the last of these terms there. All up to it is then of one history. */
    public boolean endIn(Terms other) {
        Span last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
        return last != null && last.stamp != NO_STAMP && last.stamp == other.stampOf(last.term);
    }

    /** Whether two processes have led one term, which never happens in one history. */
    public boolean conflictWith(Terms other) {
        return spans.stream().anyMatch(span -> differ(span.stamp, other.stampOf(span.term)));
    }

    private static boolean differ(long stamp, long other) {
        return stamp != NO_STAMP && other != NO_STAMP && stamp != other;
    }

    /** Whether another process led that term here, or another term has that index. */
    public boolean contradict(Position entry, long stamp) {
        if (differ(stamp, stampOf(entry.term()))) {
            return true;
        }
        for (int at = spans.size() - 1; at >= 0; at--) {
            Span span = spans.get(at);
            if (span.firstIndex <= entry.index()) {
                // The last span has no known end.
                return at == spans.size() - 1 ? span.term > entry.term() : span.term != entry.term();
            }
        }
        return false;
    }
}
