package dev.tollgate.relay.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The newest rate of each link that a relay has heard of, from the cluster or from other relays. Any thread may use it. */
public final class LinkRates {
    /**
     * One direction's rate in one version of the topology.
     *
     * @param peakBytesPerS the highest in any version, under which floors that still run may have been reserved
     */
    public record Rate(long version, double bytesPerS, double peakBytesPerS) {
        private Rate and(Rate other) {
            Rate newer = other.version > version ? other : this;
            return new Rate(newer.version, newer.bytesPerS, Math.max(peakBytesPerS, other.peakBytesPerS));
        }
    }

    private final Map<String, Rate> byLink = new ConcurrentHashMap<>();

    public void learn(String link, Rate rate) {
        byLink.merge(link, rate, Rate::and);
    }

    public @Nullable Rate of(String link) {
        return byLink.get(link);
    }

    /** Those of them that are known. */
    public Map<String, Rate> of(Collection<String> links) {
        Map<String, Rate> known = new HashMap<>();
        links.forEach(link -> known.computeIfAbsent(link, byLink::get));
        return known;
    }
}
