package dev.tollgate.relay.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The newest figures of each link that a relay has heard of, from the cluster or from other relays. Any thread may use it. */
public final class LinkRates {
    /** One direction's rate in one version of the topology. */
    public record Rate(long version, double bytesPerS) {}

    private final Map<String, Rate> byLink = new ConcurrentHashMap<>();
    private final Map<String, Reserved> reservedByLink = new ConcurrentHashMap<>();

    /**
     * What all queries together have reserved on a link, whether or not their bytes pass a relay.
     *
     * @param asOfS when the cluster was asked, by the holder's clock. In a message it counts from the sending.
     */
    public record Reserved(double bytesPerS, double asOfS) {
        public Reserved shifted(double byS) {
            return new Reserved(bytesPerS, asOfS + byS);
        }
    }

    public void learn(String link, Reserved reserved) {
        reservedByLink.merge(link, reserved, (known, told) -> told.asOfS > known.asOfS ? told : known);
    }

    public @Nullable Reserved reserved(String link) {
        return reservedByLink.get(link);
    }

    /** Those that are known, for a message that is sent now. */
    public Map<String, Reserved> reservedOn(Collection<String> links, double nowS) {
        Map<String, Reserved> known = new HashMap<>();
        links.forEach(link -> known.computeIfAbsent(link, reservedByLink::get));
        known.replaceAll((link, reserved) -> reserved.shifted(-nowS));
        return known;
    }

    public void learn(String link, Rate rate) {
        byLink.merge(link, rate, (known, told) -> told.version > known.version ? told : known);
    }

    /** It is 0 until one is known. */
    public double bytesPerS(String link) {
        Rate rate = byLink.get(link);
        return rate == null ? 0 : rate.bytesPerS;
    }

    /** Those of them that are known. */
    public Map<String, Rate> of(Collection<String> links) {
        Map<String, Rate> known = new HashMap<>();
        links.forEach(link -> known.computeIfAbsent(link, byLink::get));
        return known;
    }
}
