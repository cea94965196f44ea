package dev.tollgate.admission.state;

import static dev.tollgate.admission.state.SpareDemand.PREEMPTIBLE;
import static dev.tollgate.admission.state.SpareDemand.RIGID;
import static dev.tollgate.admission.state.SpareDemand.SLOTS;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.Arrays;

/**
 * In a large estate a cell wants a little spare of most resources, and to tell every cell all of that took megabytes a second.
 * So long {@link SpareDemand#news} is exact only for a resource's owner. Others hear of it in steps, which is enough to plan by.
 */
public final class SpareNews {
    /** Of pairs. */
    static final int MOST_TOLD_EXACTLY = 500;

    /** Of a resource's capacity. Less than a step is added to the next worse class, or is left out after the last. */
    static final double STEP = 0.002;

    private SpareNews() {}

    public static long[] forCell(int cell, long[] news, Estate estate) {
        if (news.length <= 2 * MOST_TOLD_EXACTLY) {
            return news;
        }
        long[] told = new long[news.length];
        int length = 0;
        for (int pair = 0; pair < news.length; ) {
            int index = (int) news[pair] / SLOTS;
            Resource resource = estate.resource(index);
            double step = resource.owner() == cell ? 0 : STEP * resource.capacity();
            long untold = 0;
            long inClasses = 0;
            for (; pair < news.length && news[pair] / SLOTS == index; pair += 2) {
                int slot = (int) news[pair] % SLOTS;
                long amount = slot == PREEMPTIBLE ? Math.min(inClasses, news[pair + 1]) : news[pair + 1];
                if (slot < RIGID) {
                    untold += amount;
                    amount = untold >= step ? untold : 0;
                    untold -= amount;
                    inClasses += amount;
                }
                if (amount > 0) {
                    told[length++] = news[pair];
                    told[length++] = amount;
                }
            }
        }
        return Arrays.copyOf(told, length);
    }
}
