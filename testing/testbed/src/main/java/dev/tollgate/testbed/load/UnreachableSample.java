package dev.tollgate.testbed.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** When a load's queries were refused as unreachable, and in what words. Its size is bounded. */
final class UnreachableSample {
    static final int MOST_ENTRIES = 500;
    static final int MOST_IN_A_SECOND = 10;
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");

    /** Messages that differ only in their numbers, as in the names of sites, are of one kind. */
    private record Kind(long second, String words) {}

    private final Map<Kind, LoadReport.Unreachable> entries = new LinkedHashMap<>();
    private long second;
    private int inThisSecond;

    void add(long sinceStartUs, long waitUs, String message) {
        if (sinceStartUs / 1_000_000 != second) {
            second = sinceStartUs / 1_000_000;
            inThisSecond = 0;
        }
        Kind kind = new Kind(second, NUMBER.matcher(message).replaceAll(""));
        LoadReport.Unreachable before = entries.get(kind);
        double waitMs = waitUs / 1e3;
        if (before != null) {
            double longestMs = Math.max(before.longestWaitMs(), waitMs);
            entries.put(kind, new LoadReport.Unreachable(second, before.count() + 1, longestMs, before.message()));
        } else if (entries.size() < MOST_ENTRIES && inThisSecond < MOST_IN_A_SECOND) {
            inThisSecond++;
            entries.put(kind, new LoadReport.Unreachable(second, 1, waitMs, message));
        }
    }

    List<LoadReport.Unreachable> entries() {
        return List.copyOf(entries.values());
    }
}
