package dev.tollgate.testbed.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * The waits around a fault, by the quarter of a second in which each query was due. A quarter is slow if its p99 is over
 * twice that of the time before the fault, and at least 50 ms over it. Waits are normal again from the first two seconds
 * with no slow quarter.
 */
final class WaitCurve {
    private static final long SLICE_US = 250_000;
    private static final int NORMAL_SLICES = 8;
    private static final long LEAST_RISE_US = 50_000;

    private static final long LONGEST_CALM_US = 1_000_000;

    private final NavigableMap<Long, Histogram> waitsUsBySlice = new TreeMap<>();

    synchronized void add(long dueUs, long waitUs) {
        waitsUsBySlice.computeIfAbsent(slice(dueUs), slice -> new Histogram(2)).recordValue(waitUs);
    }

    /** Against a cell that was already behind, any wait would look normal. */
    synchronized boolean calmBefore(long faultUs) {
        return sum(before(faultUs)).getValueAtPercentile(99) < LONGEST_CALM_US;
    }

    /** If waits never became normal, {@code normal_after_s} is all the time that followed the fault. */
    synchronized Map<String, Double> figures(long faultUs) {
        Map<Long, Histogram> before = before(faultUs);
        Histogram usual = sum(before);
        long usualUs = usual.getValueAtPercentile(99);
        long limitUs = Math.max(2 * usualUs, usualUs + LEAST_RISE_US);
        long normal = firstNormalSlice(slice(faultUs), limitUs);
        NavigableMap<Long, Histogram> later = waitsUsBySlice.tailMap(normal, true);
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("before_p50_ms", usual.getValueAtPercentile(50) / 1e3);
        figures.put("before_p99_ms", usualUs / 1e3);
        figures.put("before_slow_s", slowS(before, limitUs));
        figures.put("normal_after_s", Math.max(0, normal * SLICE_US - faultUs) / 1e6);
        figures.put("later_slow_s", slowS(later, limitUs));
        figures.put("later_p99_ms", sum(later).getValueAtPercentile(99) / 1e3);
        figures.put("later_max_ms", sum(later).getMaxValue() / 1e3);
        return figures;
    }

    /** Queries that were due just before the fault may have met it. */
    private Map<Long, Histogram> before(long faultUs) {
        return waitsUsBySlice.headMap(slice(faultUs) - 1, false);
    }

    private long firstNormalSlice(long from, long limitUs) {
        long first = from;
        for (Map.Entry<Long, Histogram> slice :
                waitsUsBySlice.tailMap(from, true).entrySet()) {
            if (slow(slice.getValue(), limitUs)) {
                first = slice.getKey() + 1;
            } else if (slice.getKey() + 1 - first >= NORMAL_SLICES) {
                return first;
            }
        }
        return waitsUsBySlice.isEmpty() ? from : waitsUsBySlice.lastKey() + 1;
    }

    private static double slowS(Map<Long, Histogram> slices, long limitUs) {
        return slices.values().stream().filter(waits -> slow(waits, limitUs)).count() * SLICE_US / 1e6;
    }

    private static boolean slow(Histogram waitsUs, long limitUs) {
        return waitsUs.getValueAtPercentile(99) > limitUs;
    }

    private static Histogram sum(Map<Long, Histogram> slices) {
        Histogram all = new Histogram(2);
        slices.values().forEach(all::add);
        return all;
    }

    private static long slice(long atUs) {
        return Math.floorDiv(atUs, SLICE_US);
    }
}
