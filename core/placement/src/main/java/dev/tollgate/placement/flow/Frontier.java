package dev.tollgate.placement.flow;

import java.util.Arrays;

/** The state of one of Dijkstra's searches: the sites that it has settled, and a heap of those that it has only seen. */
final class Frontier {
    static final int END = -1;
    private static final int UNSEEN = -1;
    private static final int SETTLED = -2;

    final double[] distance;
    /** By site, the link by which it was reached, or {@link #END} for a root. */
    final int[] via;
    /** In order of distance. */
    final int[] settled;

    /** A site's place in the heap, or one of the two marks. */
    private final int[] place;

    private final int[] heap;
    /** The distances of the heap's sites, in its order. */
    private final double[] keys;

    private int heapSize;
    private int settledCount;

    Frontier(int sites) {
        distance = new double[sites];
        via = new int[sites];
        settled = new int[sites];
        place = new int[sites];
        heap = new int[sites];
        keys = new double[sites];
        Arrays.fill(place, UNSEEN);
    }

    /** It takes time only for the sites that were seen. */
    void clear() {
        while (heapSize > 0) {
            place[heap[--heapSize]] = UNSEEN;
        }
        while (settledCount > 0) {
            place[settled[--settledCount]] = UNSEEN;
        }
    }

    int settledCount() {
        return settledCount;
    }

    boolean isSettled(int site) {
        return place[site] == SETTLED;
    }

    /** Whether a route of that length would be the best so far to a site that is not settled. */
    boolean improves(int site, double length) {
        return place[site] == UNSEEN || (place[site] != SETTLED && length < distance[site]);
    }

    /** The least distance in the heap. */
    double nextDistance() {
        return heapSize == 0 ? Double.POSITIVE_INFINITY : keys[0];
    }

    /** Returns the nearest site of the heap, or {@link #END} if it is empty. */
    int settleNext() {
        if (heapSize == 0) {
            return END;
        }
        int site = heap[0];
        if (--heapSize > 0) {
            sink(heap[heapSize], keys[heapSize]);
        }
        place[site] = SETTLED;
        settled[settledCount++] = site;
        return site;
    }

    void offer(int site, double length, int link) {
        if (!improves(site, length)) {
            return;
        }
        distance[site] = length;
        via[site] = link;
        int at = place[site] == UNSEEN ? heapSize++ : place[site];
        while (at > 0 && keys[(at - 1) >> 1] > length) {
            int parent = (at - 1) >> 1;
            put(heap[parent], keys[parent], at);
            at = parent;
        }
        put(site, length, at);
    }

    private void sink(int site, double key) {
        int at = 0;
        for (int child = 1; child < heapSize; child = 2 * at + 1) {
            // Past the end lies the sinking site's own key, and choosing that ends the loop.
            child += keys[child + 1] < keys[child] ? 1 : 0;
            if (keys[child] >= key) {
                break;
            }
            put(heap[child], keys[child], at);
            at = child;
        }
        put(site, key, at);
    }

    private void put(int site, double key, int at) {
        heap[at] = site;
        keys[at] = key;
        place[site] = at;
    }
}
