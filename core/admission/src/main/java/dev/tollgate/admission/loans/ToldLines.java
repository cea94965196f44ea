package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.Receipts;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The figures that one end of a loan has told the other, by line, and when each line last changed. An estate has many
 * more resources than are in use, so a message costs only the lines that have changed.
 */
final class ToldLines {
    /** The lines that go into one message. Null stands for all. */
    final class Selection {
        final int @Nullable [] lines;

        private Selection(int @Nullable [] lines) {
            this.lines = lines;
        }

        long[] column(int column) {
            if (lines == null) {
                return columns[column].clone();
            }
            long[] figures = new long[lines.length];
            for (int place = 0; place < lines.length; place++) {
                figures[place] = columns[column][lines[place]];
            }
            return figures;
        }
    }

    private final long[][] columns;
    private final BitSet stale = new BitSet();
    private final BitSet unconfirmed = new BitSet();
    private long[] changedAt = {};
    private long stamp;

    ToldLines(int columnCount) {
        columns = new long[columnCount][0];
    }

    void resize(int lines) {
        Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], lines));
        changedAt = Arrays.copyOf(changedAt, lines);
        stale.set(0, lines);
    }

    /** Its figures are worked out again for the next message. */
    void mayHaveChanged(int line) {
        stale.set(line);
    }

    void mayHaveChanged(BitSet lines) {
        stale.or(lines);
    }

    long get(int line, int column) {
        return columns[column][line];
    }

    void set(int line, int column, long figure) {
        if (columns[column][line] != figure) {
            columns[column][line] = figure;
            changedAt[line] = stamp;
            unconfirmed.set(line);
        }
    }

    /** First has {@code refresh} {@link #set} each line that may have changed. */
    Selection select(Receipts.Span span, IntConsumer refresh) {
        stamp = span.stamp();
        for (int line = stale.nextSetBit(0); line >= 0; line = stale.nextSetBit(line + 1)) {
            refresh.accept(line);
        }
        stale.clear();
        Long since = span.since();
        if (since == null) {
            return new Selection(null);
        }
        int[] lines = new int[unconfirmed.cardinality()];
        int count = 0;
        for (int line = unconfirmed.nextSetBit(0); line >= 0; line = unconfirmed.nextSetBit(line + 1)) {
            if (changedAt[line] > since) {
                lines[count++] = line;
            } else if (changedAt[line] <= span.horizon()) {
                unconfirmed.clear(line);
            }
        }
        return new Selection(Arrays.copyOf(lines, count));
    }
}
