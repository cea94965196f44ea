package dev.tollgate.relay.hop;

import dev.tollgate.formats.Binary;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The way that a read's bytes take, from where they lie to the reader.
 *
 * @param flow reads of one flow share its rate on each link
 * @param at the stop that is asked now
 */
public record ReadRoute(String flow, List<Stop> stops, int at) {
    /**
     * One site of a route.
     *
     * @param node null for the site's relay
     * @param bytesPerS the flow's rate on the link to the next stop
     */
    public record Stop(String site, @Nullable String node, double bytesPerS) {}

    /** As its last stop sees it. */
    public static ReadRoute of(String flow, List<Stop> stops) {
        return new ReadRoute(flow, stops, stops.size() - 1);
    }

    public List<String> sites() {
        return stops.stream().map(Stop::site).toList();
    }

    Stop here() {
        return stops.get(at);
    }

    ReadRoute upstream() {
        return new ReadRoute(flow, stops, at - 1);
    }

    String encode() {
        return Base64.getUrlEncoder().encodeToString(Binary.encode(this));
    }

    static ReadRoute decode(String header) {
        return Binary.decode(Base64.getUrlDecoder().decode(header), ReadRoute.class);
    }
}
