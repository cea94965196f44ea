package dev.tollgate.relay;

import dev.tollgate.relay.hop.ReadRoute;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** What one query has read through this relay from other sites, with any token. */
final class Traffic {
    /** Of the line that begins with this query. */
    final LineSpending line = new LineSpending();

    final EarlierSites earlierSites = new EarlierSites();

    private final Map<String, LongAdder> deliveredByLink = new ConcurrentHashMap<>();
    private final long id = ThreadLocalRandom.current().nextLong();
    private long chargedBytes;
    private int faults;

    LongAdder delivered(String link) {
        return deliveredByLink.computeIfAbsent(link, absent -> new LongAdder());
    }

    /** Those links that have carried any. */
    Map<String, Long> linkBytes() {
        Map<String, Long> bytes = new TreeMap<>();
        deliveredByLink.forEach((link, delivered) -> bytes.put(link, delivered.sum()));
        bytes.values().removeIf(count -> count == 0);
        return bytes;
    }

    synchronized void countFault() {
        faults = Math.max(faults, faults + 1);
    }

    /** Reads that their reader broke and resumed count as one fault in all. */
    synchronized ReadRoute.Tally tally(boolean anyResumed) {
        return new ReadRoute.Tally(id, Math.max(faults, anyResumed ? 1 : 0));
    }

    synchronized long chargedBytes() {
        return chargedBytes;
    }

    synchronized boolean tryCharge(long bytes, long allowedBytes) {
        boolean fits = bytes <= allowedBytes - chargedBytes;
        chargedBytes += fits ? bytes : 0;
        return fits;
    }

    synchronized void refund(long bytes) {
        chargedBytes -= bytes;
    }
}
