package dev.tollgate.spark.relay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A file's bytes from {@code from} to before {@code to}. */
record Span(long from, long to) {
    static Span of(long from, long length) {
        return new Span(from, from + length);
    }

    long length() {
        return to - from;
    }

    boolean contains(long position) {
        return from <= position && position < to;
    }

    /** In order, with those that overlap or are at most {@code gap} apart as one. Empty ones are left out. */
    static List<Span> merged(Collection<Span> spans, long gap) {
        List<Span> merged = new ArrayList<>();
        spans.stream()
                .filter(span -> span.length() > 0)
                .sorted(Comparator.comparingLong(Span::from))
                .forEach(span -> {
                    int last = merged.size() - 1;
                    if (last >= 0 && span.from <= merged.get(last).to + gap) {
                        merged.set(last, new Span(merged.get(last).from, Math.max(span.to, merged.get(last).to)));
                    } else {
                        merged.add(span);
                    }
                });
        return merged;
    }

    static long bytes(Collection<Span> spans) {
        return spans.stream().mapToLong(Span::length).sum();
    }

    /** What the others leave of it. */
    List<Span> without(Collection<Span> others) {
        List<Span> left = new ArrayList<>();
        long next = from;
        for (Span other : merged(others, 0)) {
            left.add(new Span(next, Math.min(to, other.from)));
            next = Math.max(next, other.to);
        }
        left.add(new Span(next, to));
        return merged(left, 0);
    }

    List<Span> cutInto(long mostBytes) {
        List<Span> parts = new ArrayList<>();
        for (long next = from; next < to; next += mostBytes) {
            parts.add(new Span(next, Math.min(to, next + mostBytes)));
        }
        return parts;
    }
}
