package dev.tollgate.relay;

import dev.tollgate.model.Allowances;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** What one query has read through this relay from other sites, with any token. */
final class Traffic {
    final Claim claim = new Claim();
    final PaidBytes paid = new PaidBytes(claim::grant);
    final Payments payments = new Payments(paid);
    final PinnedVersions.Pins pins = new PinnedVersions.Pins();

    private final Map<String, LongAdder> deliveredByLink = new ConcurrentHashMap<>();
    private final long id = ThreadLocalRandom.current().nextLong();
    private final Map<String, Long> chargedByLink = new HashMap<>();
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

    /** Throws, and charges nothing, if the bytes would pass the site's limit or one of the route's links'. */
    synchronized void charge(
            long bytes, String query, String site, Allowances.Limit atSite, Map<String, Allowances.Limit> links) {
        requireRoom(bytes, query, site, atSite, links);
        refund(-bytes, links.keySet());
    }

    synchronized void requireRoom(
            long bytes, String query, String site, Allowances.Limit atSite, Map<String, Allowances.Limit> links) {
        if (bytes > claim.bytesOf(atSite) - chargedBytes) {
            throw ReadRefusal.beyondAllowance(query, claim.bytesOf(atSite), "to " + site);
        }
        links.forEach((link, limit) -> {
            if (bytes > claim.bytesOf(limit) - chargedByLink.getOrDefault(link, 0L)) {
                throw ReadRefusal.beyondAllowance(query, claim.bytesOf(limit), "on " + link);
            }
        });
    }

    synchronized void refund(long bytes, Set<String> links) {
        links.forEach(link -> chargedByLink.merge(link, -bytes, Long::sum));
        chargedBytes -= bytes;
    }
}
