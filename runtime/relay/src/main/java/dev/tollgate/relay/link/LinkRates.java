package dev.tollgate.relay.link;

import dev.tollgate.model.Amendment;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The newest figures of each link that a relay has heard of, from the cluster or from other relays. Any thread may use it. */
public final class LinkRates {
    /**
     * One direction's rate in one version of the topology. A fenced cell may have made higher versions than its successor
     * ever heard of, so the successor's word comes first.
     *
     * @param amender the latest cell that is known to have had the version in force while it changed the topology. A relay
     *     of 0.4.0 sends none.
     * @param roundTripS as the topology states it. A relay of 0.5.0 neither sends it nor passes it on.
     */
    public record Rate(
            long version,
            double bytesPerS,
            @Nullable Integer amender,
            @Nullable Double roundTripS) {
        private static final Comparator<Rate> BY_AGE = Comparator.<Rate>comparingInt(
                        rate -> Math.max(rate.author(), Objects.requireNonNullElse(rate.amender, 0)))
                .thenComparingInt(Rate::author)
                .thenComparingLong(Rate::version);

        public Rate(long version, double bytesPerS) {
            this(version, bytesPerS, null, null);
        }

        public boolean supersedes(Rate other) {
            return BY_AGE.compare(this, other) > 0;
        }

        private Rate completedBy(Rate other) {
            return roundTripS == null && version == other.version
                    ? new Rate(version, bytesPerS, amender, other.roundTripS)
                    : this;
        }

        private int author() {
            return Amendment.authorOf(version);
        }
    }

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
        byLink.merge(
                link,
                rate,
                (known, told) -> told.supersedes(known) ? told.completedBy(known) : known.completedBy(told));
    }

    /** It is 0 until one is known. */
    public double bytesPerS(String link) {
        Rate rate = byLink.get(link);
        return rate == null ? 0 : rate.bytesPerS;
    }

    /** As the topology states it. It is 0 until one is known. */
    public double roundTripS(String link) {
        Rate rate = byLink.get(link);
        return rate == null || rate.roundTripS == null ? 0 : rate.roundTripS;
    }

    /** Those of them that are known. */
    public Map<String, Rate> of(Collection<String> links) {
        Map<String, Rate> known = new HashMap<>();
        links.forEach(link -> known.computeIfAbsent(link, byLink::get));
        return known;
    }
}
