package dev.tollgate.ledger;

import dev.tollgate.model.DateCorrection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the dates of events that were logged while the cell could not know the date. That is so from its founding until
 * most sites answer, and after an outage that no clock which it hears has spanned. When it learns the date, its log's date
 * jumps by the error. A stored format.
 *
 * @param spans those of a doubt that has lasted since an election. An outage may lie between any two.
 */
public record EventDates(List<Span> spans, List<DateCorrection> corrections) {
    static final EventDates NONE = new EventDates(List.of(), List.of());

    /** Two right clocks may differ by this, and even an idle leader logs its date far more often. */
    static final long LEAST_ERROR_MS = 60_000;

    private static final int MOST_SPANS = 64;

    /**
     * The events from one election, or one jump of the log's date, on.
     *
     * @param leadMs how far the leader's own machine was ahead of their dates
     * @param jumpMs the jump with which it began, or 0
     */
    public record Span(long afterSeq, long leadMs, long jumpMs) {}

    EventDates known() {
        return spans.isEmpty() ? this : new EventDates(List.of(), corrections);
    }

    /** A leader has been elected after that event. If the last had heard other clocks, its machine's date counts for nothing. */
    EventDates opened(long seq, long leadMs, boolean lastHadProof) {
        List<Span> kept = lastHadProof && !spans.isEmpty() ? List.of(new Span(spans.get(0).afterSeq, 0, 0)) : spans;
        return new EventDates(with(kept, new Span(seq, leadMs, 0)), corrections);
    }

    /**
     * After that event, the log's date has moved by that much. A step as wide as the doubt has gone from one site's date to
     * another's, and so is no pause.
     */
    EventDates movedWithin(long seq, long stepMs, @Nullable ProvenDate proven) {
        boolean crossesTheDoubt = proven == null
                || (proven.bounds().hasLatest()
                        && isSmall(proven.bounds().latestMs() - proven.bounds().earliestMs() - stepMs));
        return moved(seq, stepMs, !crossesTheDoubt);
    }

    EventDates moved(long seq, long stepMs, boolean mayBeAPause) {
        if (spans.isEmpty() || isSmall(stepMs)) {
            return this;
        }
        long leadMs = spans.get(spans.size() - 1).leadMs;
        if (stepMs < 0 || (!mayBeAPause && isSmall(leadMs))) {
            // No outage explains it, so the founder's date was wrong.
            return new EventDates(spans, plus(List.of(new DateCorrection(spans.get(0).afterSeq, seq, stepMs))));
        }
        List<Span> all = with(spans, new Span(seq, leadMs - stepMs, stepMs));
        return isSmall(leadMs - stepMs)
                ? new EventDates(List.of(), plus(byLeads(all)))
                : new EventDates(all, corrections);
    }

    /**
     * The date has come to where the leader's machine had it, so the error dates from its election, and not from a later pause.
     * Before that, only earlier leaders' machines can tell how much of it there was. They count as far as the jumps allow.
     */
    private static List<DateCorrection> byLeads(List<Span> spans) {
        List<DateCorrection> found = new ArrayList<>();
        long byMs = 0;
        for (int place = spans.size() - 2; place >= 0; place--) {
            Span span = spans.get(place);
            Span next = spans.get(place + 1);
            long mostMs = byMs + next.jumpMs;
            if (span.leadMs <= LEAST_ERROR_MS || span.leadMs > mostMs + LEAST_ERROR_MS) {
                break;
            }
            byMs = Math.min(span.leadMs, mostMs);
            if (span.afterSeq < next.afterSeq) {
                found.add(new DateCorrection(span.afterSeq, next.afterSeq, byMs));
            }
        }
        return found;
    }

    /** The first stays, since it says where the doubt began. */
    private static List<Span> with(List<Span> spans, Span last) {
        List<Span> all = new ArrayList<>(spans);
        all.add(last);
        if (all.size() > MOST_SPANS) {
            all.remove(1);
        }
        return List.copyOf(all);
    }

    private List<DateCorrection> plus(List<DateCorrection> more) {
        return Stream.concat(corrections.stream(), more.stream()).toList();
    }

    private static boolean isSmall(long ms) {
        return -LEAST_ERROR_MS <= ms && ms <= LEAST_ERROR_MS;
    }
}
