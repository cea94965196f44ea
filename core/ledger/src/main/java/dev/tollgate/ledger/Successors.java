package dev.tollgate.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Which query has lately replaced which, since a site tells of a query's spare up to a minute after it has ended. */
public final class Successors {
    private static final long KEPT_MS = 180_000;
    private static final int MOST = 100_000;

    /** A stored format. {@code atMs} is lease time. */
    public record Step(String old, String next, long atMs) {
        private long digest() {
            return Digests.of(old.hashCode(), next.hashCode(), atMs);
        }
    }

    /** The oldest first. */
    private final Map<String, Step> byOld = new LinkedHashMap<>();

    private long sumOfDigests;

    void add(Step step) {
        byOld.put(step.old, step);
        sumOfDigests += step.digest();
    }

    /** The ID itself, if it is not known to have been replaced. */
    String latestOf(String id) {
        String latest = id;
        for (Step step; (step = byOld.get(latest)) != null; ) {
            latest = step.next;
        }
        return latest;
    }

    void forgetOld(long clockMs) {
        while (!byOld.isEmpty()) {
            Step oldest = byOld.values().iterator().next();
            if (byOld.size() <= MOST && clockMs - oldest.atMs <= KEPT_MS) {
                return;
            }
            byOld.remove(oldest.old);
            sumOfDigests -= oldest.digest();
        }
    }

    List<Step> stored() {
        return List.copyOf(byOld.values());
    }

    long digest() {
        return sumOfDigests;
    }
}
