package dev.tollgate.replica.activity;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.WaitingQuery;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.QueryList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Makes one page of a cell's queries. It reads the disk, but only so much for one page. */
public final class QueryLister {
    private static final int MOST_LOOKUPS = 20_000;
    private static final long MOST_BYTES_READ = 128 << 20;
    private static final int EVENTS_AT_ONCE = 1000;

    /** The cell's history. Large events end a page early. */
    public interface Events {
        List<Event> read(long after, int limit);
    }

    private QueryLister() {}

    /** The oldest first. A position is the seq of the admission. */
    public static Answer.Listed running(Activity activity, Request.ListQueries request) {
        long position = request.after() == null ? Long.MIN_VALUE : request.after();
        List<Answer.Listed.Item> items = new ArrayList<>();
        int lookups = 0;
        for (Activity.Running candidate : activity.runningAfter(position)) {
            if (!request.filter().mayMatch(candidate.id(), candidate.tenant(), candidate.time())) {
                continue;
            }
            if (items.size() == request.limit() || lookups++ == MOST_LOOKUPS) {
                return new Answer.Listed(items, position);
            }
            position = candidate.seq();
            Decided decided = activity.find(candidate.id());
            if (decided != null
                    && decided.query() != null
                    && request.filter().matches(decided.query(), decided.decision(), candidate.time())) {
                items.add(new Answer.Listed.Item(
                        position, QueryList.Row.of(decided.query(), decided.decision(), candidate.time())));
            }
        }
        return new Answer.Listed(items, null);
    }

    /**
     * The oldest first, as the line is. A position is the date of a query's arrival in microseconds, so it keeps its
     * meaning as the line moves, and at a later leader. {@code originMicros} is the date at which the leader's clock began.
     */
    public static Answer.Listed waiting(
            List<WaitingQuery> line, Instant now, long originMicros, Request.ListQueries request) {
        List<Answer.Listed.Item> items = new ArrayList<>();
        for (WaitingQuery waiting : line) {
            long position = originMicros + waiting.arrivedAt();
            Instant since = now.minusMillis(Math.round(1000 * waiting.waitedS()));
            if ((request.after() == null || position > request.after())
                    && request.filter().matches(waiting.query(), waiting.lastRefusal(), since)) {
                if (items.size() == request.limit()) {
                    return new Answer.Listed(items, items.get(items.size() - 1).position());
                }
                items.add(new Answer.Listed.Item(
                        position, QueryList.Row.of(waiting.query(), waiting.lastRefusal(), since)));
            }
        }
        return new Answer.Listed(items, null);
    }

    /** The latest first. A position is the seq of the rejection. */
    public static Answer.Listed refused(Activity activity, Events history, Request.ListQueries request) {
        List<Answer.Listed.Item> items = new ArrayList<>();
        long start = request.after() == null ? Long.MAX_VALUE : request.after();
        long position = start;
        long bytesRead = 0;
        int atOnce = EVENTS_AT_ONCE;
        for (Activity.Span span : activity.refusalSpans(request.filter())) {
            while (position > span.firstSeq()) {
                if (items.size() == request.limit() || (bytesRead >= MOST_BYTES_READ && position != start)) {
                    return new Answer.Listed(items, position);
                }
                long last = Math.min(position - 1, span.lastSeq());
                long first = Math.max(span.firstSeq(), last - atOnce + 1);
                List<Event> page = history.read(first - 1, (int) (last - first + 1));
                bytesRead += page.stream().mapToLong(Footprint::of).sum();
                if (!page.isEmpty() && page.size() <= last - first) {
                    // The latest are wanted first, and they are the ones that were cut off.
                    atOnce = page.size();
                    continue;
                }
                atOnce = Math.min(EVENTS_AT_ONCE, 2 * atOnce);
                position = first;
                for (int index = page.size() - 1; index >= 0 && items.size() < request.limit(); index--) {
                    if (activity.corrected(page.get(index)) instanceof Event.Reject reject
                            && reject.query() != null
                            && request.filter().matches(reject.query(), reject.decision(), reject.time())) {
                        items.add(new Answer.Listed.Item(
                                reject.seq(), QueryList.Row.of(reject.query(), reject.decision(), reject.time())));
                        position = items.size() == request.limit() ? reject.seq() : first;
                    }
                }
            }
        }
        return new Answer.Listed(items, null);
    }
}
