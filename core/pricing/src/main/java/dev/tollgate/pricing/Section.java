package dev.tollgate.pricing;

import java.util.Arrays;

/**
 * A part of the figures that a cell tells the others, or leaves for its next leader. Each follows the {@link
 * PressureReport}, behind a negative mark, and has no negative figure itself. An empty one is left out, so a cluster with
 * no deadlines says only what release 0.3.0 can read.
 */
enum Section {
    PROTECTION(-2),
    OVERRUNS(-3);

    /** Above any real figure, and far below where a sum or product could overflow. */
    private static final double LARGEST = 1e16;

    private static final double[] NOTHING = {};

    private final double mark;

    Section(double mark) {
        this.mark = mark;
    }

    /** What comes before the first section. */
    static double[] head(double[] figures) {
        int end = 0;
        while (end < figures.length && figures[end] != PROTECTION.mark && figures[end] != OVERRUNS.mark) {
            end++;
        }
        return Arrays.copyOf(figures, end);
    }

    double[] appendTo(double[] figures, double[] own) {
        if (own.length == 0) {
            return figures;
        }
        double[] all = Arrays.copyOf(figures, figures.length + 1 + own.length);
        all[figures.length] = mark;
        System.arraycopy(own, 0, all, figures.length + 1, own.length);
        return all;
    }

    /** Empty if it is missing, or not sound. */
    double[] in(double[] figures) {
        int start = 0;
        while (start < figures.length && figures[start] != mark) {
            start++;
        }
        double[] own = Arrays.stream(figures)
                .skip(start + 1L)
                .takeWhile(figure -> figure >= 0)
                .toArray();
        return Arrays.stream(own).allMatch(figure -> figure <= LARGEST) ? own : NOTHING;
    }
}
