package dev.tollgate.admission.state;

import static dev.tollgate.admission.state.SpareDemand.PREEMPTIBLE;
import static dev.tollgate.admission.state.SpareDemand.RIGID;
import static dev.tollgate.admission.state.SpareDemand.SLOTS;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * In a large estate a cell wants a little spare of most resources, and to tell every cell all of that took megabytes a second.
 * So long {@link SpareDemand#news} is exact only for a resource's owner. Others hear of it in steps, which is enough to plan by.
 */
public final class SpareNews {
    /** Of pairs. */
    static final int MOST_TOLD_EXACTLY = 500;

    /** Of a resource's capacity. Less than a step is added to the next worse class, or is left out after the last. */
    static final double STEP = 0.002;

    /** One resource's pairs end at these places of the two arrays. */
    private record Row(int owner, int exactEnd, int roughEnd) {}

    private final long[] exact;
    private final long[] rough;
    private final List<Row> rows = new ArrayList<>();

    public SpareNews(long[] news, Estate estate) {
        exact = news;
        rough = new long[news.length > 2 * MOST_TOLD_EXACTLY ? news.length : 0];
        int length = 0;
        for (int pair = 0; pair < rough.length; ) {
            int index = (int) news[pair] / SLOTS;
            Resource resource = estate.resource(index);
            long untold = 0;
            long inClasses = 0;
            for (; pair < news.length && news[pair] / SLOTS == index; pair += 2) {
                int slot = (int) news[pair] % SLOTS;
                long amount = slot == PREEMPTIBLE ? Math.min(inClasses, news[pair + 1]) : news[pair + 1];
                if (slot < RIGID) {
                    untold += amount;
                    amount = untold >= STEP * resource.capacity() ? untold : 0;
                    untold -= amount;
                    inClasses += amount;
                }
                if (amount > 0) {
                    rough[length++] = news[pair];
                    rough[length++] = amount;
                }
            }
            rows.add(new Row(resource.owner(), pair, length));
        }
    }

    public long[] forCell(int cell) {
        if (rows.isEmpty()) {
            return exact;
        }
        long[] told = new long[exact.length];
        int length = 0;
        Row before = new Row(cell, 0, 0);
        for (Row row : rows) {
            int from = row.owner == cell ? before.exactEnd : before.roughEnd;
            int count = (row.owner == cell ? row.exactEnd : row.roughEnd) - from;
            System.arraycopy(row.owner == cell ? exact : rough, from, told, length, count);
            length += count;
            before = row;
        }
        return Arrays.copyOf(told, length);
    }
}
