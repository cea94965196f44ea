package dev.tollgate.replica.activity;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.WaitingQuery;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Makes one page of a cell's queries. It reads the disk, but only so much for one page. */
public final class QueryLister {
    private static final int MOST_LOOKUPS = 20_000;
    private static final int MOST_EVENTS = 100_000;
    private static final int EVENTS_AT_ONCE = 1000;

    /** The cell's history. A page may be shorter than its limit, but is empty only at the end. */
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

    /** The oldest first. A position is a place in the line, so pages may overlap or skip as the line moves. */
    public static Answer.Listed waiting(List<WaitingQuery> line, Instant now, Request.ListQueries request) {
        Function<WaitingQuery, Instant> since = waiting -> now.minusMillis(Math.round(1000 * waiting.waitedS()));
        List<WaitingQuery> matches = line.stream()
                .filter(waiting ->
                        request.filter().matches(waiting.query(), waiting.lastRefusal(), since.apply(waiting)))
                .sorted(Comparator.comparingDouble(WaitingQuery::waitedS).reversed())
                .toList();
        List<Answer.Listed.Item> items = new ArrayList<>();
        long position = request.after() == null ? 0 : Math.max(0, request.after());
        while (position < matches.size() && items.size() < request.limit()) {
            WaitingQuery waiting = matches.get((int) position++);
            items.add(new Answer.Listed.Item(
                    position, QueryList.Row.of(waiting.query(), waiting.lastRefusal(), since.apply(waiting))));
        }
        return new Answer.Listed(items, position < matches.size() ? position : null);
    }

    /** The latest first. A position is the seq of the rejection. */
    public static Answer.Listed refused(Activity activity, Events history, Request.ListQueries request) {
        List<Answer.Listed.Item> items = new ArrayList<>();
        long position = request.after() == null ? Long.MAX_VALUE : request.after();
        long read = 0;
        for (Activity.Span span : activity.refusalSpans(request.filter())) {
            while (position > span.firstSeq()) {
                if (items.size() == request.limit() || read >= MOST_EVENTS) {
                    return new Answer.Listed(items, position);
                }
                long last = Math.min(position - 1, span.lastSeq());
                long first = Math.max(span.firstSeq(), last - EVENTS_AT_ONCE + 1);
                List<Answer.Listed.Item> found = refusedAmong(history, first, last, request.filter());
                read += last - first + 1;
                position = first;
                for (int index = found.size() - 1; index >= 0 && items.size() < request.limit(); index--) {
                    items.add(found.get(index));
                    position =
                            items.size() == request.limit() ? found.get(index).position() : first;
                }
            }
        }
        return new Answer.Listed(items, null);
    }

    private static List<Answer.Listed.Item> refusedAmong(Events history, long first, long last, QueryFilter filter) {
        List<Answer.Listed.Item> found = new ArrayList<>();
        for (long after = first - 1; after < last; ) {
            List<Event> page = history.read(after, (int) (last - after));
            for (Event event : page) {
                if (event instanceof Event.Reject reject
                        && reject.query() != null
                        && filter.matches(reject.query(), reject.decision(), reject.time())) {
                    found.add(new Answer.Listed.Item(
                            reject.seq(), QueryList.Row.of(reject.query(), reject.decision(), reject.time())));
                }
            }
            after = page.isEmpty() ? last : after + page.size();
        }
        return found;
    }
}
