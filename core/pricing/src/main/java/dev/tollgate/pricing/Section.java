package dev.tollgate.pricing;

import java.util.Arrays;

/**
 * A part of the figures that a cell tells the others, or leaves for its next leader. Each follows the {@link
 * PressureReport}, behind a negative mark, and has no negative figure itself. An empty one is left out, so a cluster with
 * no deadlines says only what release 0.3.0 can read.
 */
enum Section {
    PEAKS_BY_VALUE(-2),
    OVERRUNS(-3),
    PEAKS_BY_DEADLINE(-5);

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
        while (end < figures.length && !isMark(figures[end])) {
            end++;
        }
        return Arrays.copyOf(figures, end);
    }

    /** All the sections, with their marks. */
    static double[] tail(double[] figures) {
        return Arrays.copyOfRange(figures, head(figures).length, figures.length);
    }

    static double[] join(double[] head, double[] sections) {
        double[] all = Arrays.copyOf(head, head.length + sections.length);
        System.arraycopy(sections, 0, all, head.length, sections.length);
        return all;
    }

    private static boolean isMark(double figure) {
        return figure == PEAKS_BY_VALUE.mark || figure == OVERRUNS.mark || figure == PEAKS_BY_DEADLINE.mark;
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
