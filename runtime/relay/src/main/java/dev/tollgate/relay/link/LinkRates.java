package dev.tollgate.relay.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The newest rate of each link that a relay has heard of, from the cluster or from other relays. Any thread may use it. */
public final class LinkRates {
    /** One direction's rate and round trip in one version of the topology. */
    public record Rate(long version, double bytesPerS, double roundTripS) {}

    private final Map<String, Rate> byLink = new ConcurrentHashMap<>();

    public void learn(String link, Rate rate) {
        byLink.merge(link, rate, (known, told) -> told.version > known.version ? told : known);
    }

    /** It is 0 until one is known. */
    public double bytesPerS(String link) {
        Rate rate = byLink.get(link);
        return rate == null ? 0 : rate.bytesPerS;
    }

    /** As the topology states it. It is 0 until one is known. */
    public double roundTripS(String link) {
        Rate rate = byLink.get(link);
        return rate == null ? 0 : rate.roundTripS;
    }

    /** Those of them that are known. */
    public Map<String, Rate> of(Collection<String> links) {
        Map<String, Rate> known = new HashMap<>();
        links.forEach(link -> known.computeIfAbsent(link, byLink::get));
        return known;
    }
}
