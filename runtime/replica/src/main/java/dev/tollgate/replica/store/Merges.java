package dev.tollgate.replica.store;

import java.util.List;
import java.util.function.ToLongFunction;

/** Picks files to merge, so that their number, and how often a byte is written again, grow with the logarithm of their total. */
final class Merges {
    private Merges() {}

    /** The most of the last files that are together {@code growth} times the largest of them. It may be none. */
    static <T> List<T> due(List<T> oldestFirst, ToLongFunction<T> size, int growth) {
        int first = oldestFirst.size();
        long total = 0;
        long largest = 0;
        for (int at = oldestFirst.size() - 1; at >= 0; at--) {
            long one = size.applyAsLong(oldestFirst.get(at));
            total += one;
            largest = Math.max(largest, one);
            first = total >= growth * largest ? at : first;
        }
        return oldestFirst.subList(first, oldestFirst.size());
    }
}
