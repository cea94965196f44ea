package dev.tollgate.ledger;

import dev.tollgate.model.DateCorrection;
import java.util.ArrayList;
import java.util.List;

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
     * The events from one election on.
     *
     * @param leadMs how far the leader's own machine was ahead of the log's date
     */
    public record Span(long afterSeq, long leadMs) {}

    EventDates known() {
        return spans.isEmpty() ? this : new EventDates(List.of(), corrections);
    }

    /** A leader has been elected after that event. */
    EventDates opened(long seq, long leadMs) {
        List<Span> kept = new ArrayList<>(spans);
        kept.removeIf(span -> span.afterSeq == seq);
        if (kept.isEmpty() || Math.abs(leadMs - kept.get(kept.size() - 1).leadMs) > LEAST_ERROR_MS) {
            kept.add(new Span(seq, leadMs));
        }
        return new EventDates(
                List.copyOf(kept.subList(Math.max(0, kept.size() - MOST_SPANS), kept.size())), corrections);
    }

    /**
     * After that event, a date that was in doubt has moved on. The last span was early by all of that. An earlier one was by
     * some part of it, and only its leader's machine can tell which.
     */
    EventDates movedOn(long seq, long stepMs) {
        if (stepMs <= LEAST_ERROR_MS) {
            return this;
        }
        List<Span> rest = new ArrayList<>(spans);
        List<DateCorrection> more = new ArrayList<>(corrections);
        long lastSeq = seq;
        long byMs = stepMs;
        for (int place = spans.size() - 1; place >= 0; place--) {
            Span span = spans.get(place);
            byMs = place == spans.size() - 1 ? byMs : Math.min(byMs, span.leadMs);
            if (byMs <= LEAST_ERROR_MS) {
                break;
            }
            rest.set(place, new Span(span.afterSeq, span.leadMs - byMs));
            if (span.afterSeq < lastSeq) {
                more.add(new DateCorrection(span.afterSeq, lastSeq, byMs));
            }
            lastSeq = span.afterSeq;
        }
        return new EventDates(List.copyOf(rest), List.copyOf(more));
    }

    /** After that event, a date that was in doubt has been set back. Only a founder's machine can have put it ahead. */
    EventDates setBack(long seq, long stepMs) {
        if (stepMs <= LEAST_ERROR_MS || spans.isEmpty()) {
            return this;
        }
        List<DateCorrection> more = new ArrayList<>(corrections);
        more.add(new DateCorrection(spans.get(0).afterSeq, seq, -stepMs));
        return new EventDates(spans, List.copyOf(more));
    }
}
