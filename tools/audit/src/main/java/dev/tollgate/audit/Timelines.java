package dev.tollgate.audit;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Ties each cell's history to each client's clock, without event times. A reply that shows event n proves that the
 * history had reached n by then. That must square with every reply or promise that says an event had not yet happened.
 */
final class Timelines implements AutoCloseable {
    private static final int MOST_SLOTS = 1 << 22;
    private static final long FINEST_SLOT_US = 1000;

    /** What a mark says about its time and event. */
    enum Kind {
        REACHED,
        /** Also, the cell was committing promptly. */
        REACHED_PROMPTLY,
        SHOWN_UNDECIDED,
        SHOWN_HELD,
        PROMISED,
        /** The admission has not been renewed since the time, and was still held at {@code untilUs}. */
        UNRENEWED,
        /** The admission has a {@code max_run_s}, and was held from the time to {@code untilUs}. */
        RUNNING
    }

    record Mark(String clock, String cell, Kind kind, String id, long seq, long atUs, long untilUs, double allowedS) {
        List<String> line() {
            return List.of(clock, cell);
        }

        boolean reached() {
            return kind == Kind.REACHED || kind == Kind.REACHED_PROMPTLY;
        }
    }

    private final Buckets<Mark> marks = new Buckets<>(Mark[]::new);
    private final Map<List<String>, LongSummaryStatistics> spans = new HashMap<>();
    private final Findings findings;

    Timelines(Findings findings) {
        this.findings = findings;
    }

    void add(Mark mark) {
        marks.add(mark.line(), mark);
        if (mark.reached()) {
            spans.computeIfAbsent(mark.line(), line -> new LongSummaryStatistics())
                    .accept(mark.atUs());
        }
    }

    void check() {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            Map<List<String>, Line> lines = new HashMap<>();
            marks.read(bucket, mark -> {
                LongSummaryStatistics span = spans.get(mark.line());
                if (span != null && mark.reached()) {
                    lines.computeIfAbsent(mark.line(), key -> new Line(span)).learn(mark);
                }
            });
            lines.values().forEach(Line::accumulate);
            marks.read(bucket, mark -> {
                Line line = lines.get(mark.line());
                if (line != null && !mark.reached()) {
                    check(mark, line);
                }
            });
        }
    }

    @Override
    public void close() throws IOException {
        marks.close();
    }

    private void check(Mark mark, Line line) {
        if (mark.kind() == Kind.UNRENEWED || mark.kind() == Kind.RUNNING) {
            long workedS = line.promptSeconds(Math.max(mark.atUs(), line.whenReached(mark.seq())), mark.untilUs());
            if (workedS > mark.allowedS()) {
                String since = mark.kind() == Kind.RUNNING ? "admission, past its max_run_s" : "last renewal";
                findings.add(Promise.RELEASE, mark.id() + " is still held " + workedS + " s after its " + since);
            }
        } else if (line.reachedBefore(mark.atUs()) >= mark.seq()) {
            String event = "event " + mark.seq() + " of cell " + mark.cell();
            switch (mark.kind()) {
                case SHOWN_UNDECIDED ->
                    findings.add(Promise.DURABILITY, mark.id() + " read as undecided after its decision, " + event);
                case SHOWN_HELD ->
                    findings.add(Promise.RELEASE, mark.id() + " read as held after its release, " + event);
                default ->
                    findings.add(
                            Promise.RELEASE,
                            mark.id() + " expired within the remaining_s that it was promised, in " + event);
            }
        }
    }

    /** How far one cell's history is known to have come, in slots of one client's time. */
    private static final class Line {
        private final long startUs;
        private final long slotUs;
        private final long[] reachedBySlotEnd;
        private final BitSet promptSeconds = new BitSet();

        Line(LongSummaryStatistics span) {
            startUs = span.getMin();
            slotUs = Math.max(FINEST_SLOT_US, (span.getMax() - startUs) / MOST_SLOTS);
            reachedBySlotEnd = new long[(int) ((span.getMax() - startUs) / slotUs) + 1];
        }

        void learn(Mark mark) {
            int slot = (int) ((mark.atUs() - startUs) / slotUs);
            reachedBySlotEnd[slot] = Math.max(reachedBySlotEnd[slot], mark.seq());
            if (mark.kind() == Kind.REACHED_PROMPTLY) {
                promptSeconds.set(second(mark.atUs()));
            }
        }

        void accumulate() {
            for (int slot = 1; slot < reachedBySlotEnd.length; slot++) {
                reachedBySlotEnd[slot] = Math.max(reachedBySlotEnd[slot], reachedBySlotEnd[slot - 1]);
            }
        }

        long reachedBefore(long atUs) {
            long slotsEnded = Math.min(Math.floorDiv(atUs - startUs, slotUs), reachedBySlotEnd.length);
            return slotsEnded <= 0 ? 0 : reachedBySlotEnd[(int) slotsEnded - 1];
        }

        /** A time by which the event had happened, or the end of the line. */
        long whenReached(long seq) {
            int low = 0;
            int high = reachedBySlotEnd.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (reachedBySlotEnd[middle] >= seq) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            return startUs + (low + 1) * slotUs;
        }

        long promptSeconds(long fromUs, long untilUs) {
            int first = second(fromUs) + 1;
            int end = second(Math.min(untilUs, startUs + reachedBySlotEnd.length * slotUs));
            return first >= end ? 0 : promptSeconds.get(first, end).cardinality();
        }

        private int second(long atUs) {
            return (int) Math.min(Integer.MAX_VALUE - 1, (atUs - startUs) / 1_000_000);
        }
    }
}
