package dev.tollgate.analysis.querylog;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import java.util.List;
import java.util.stream.Stream;

/**
 * For how much longer than its {@code runs_s} a replay holds a query's room: while it secures and commits the admission,
 * and then sends and commits the completion. The times of a cluster's events have the like in them already.
 */
final class ReplayLag {
    /** For the disks, the hops within a site, and events' whole milliseconds. */
    private static final double LEAST_MS = 5;

    private final Estate estate;
    private final RoundTrips trips;

    ReplayLag(Estate estate) {
        this.estate = estate;
        trips = new RoundTrips(estate.topology());
    }

    double secondsFor(Query query, Placement placement) {
        return seconds(
                query,
                placement.parts().stream()
                        .flatMap(part -> Stream.concat(part.route().stream(), part.resultRoute().stream())));
    }

    /** A refusal may come after asking any site. */
    double mostSecondsToRefuse(Query query) {
        return seconds(query, estate.topology().sites().stream().map(Site::name));
    }

    private double seconds(Query query, Stream<String> sitesAsked) {
        if (!estate.knowsHomeOf(query.id())) {
            return 0;
        }
        List<String> replicas = estate.cells().get(estate.homeOf(query.id())).replicaSites();
        String leader = replicas.get(0);
        String client = requireNonNullElse(QueryId.siteOf(query.id()), requireNonNullElse(query.resultSite(), leader));
        double commitMs = replicas.stream()
                .mapToDouble(site -> millis(leader, site))
                .sorted()
                .toArray()[replicas.size() / 2];
        double securingMs =
                sitesAsked.mapToDouble(site -> millis(leader, site)).max().orElse(0);
        return (LEAST_MS + securingMs + 2 * commitMs + millis(leader, client) / 2) / 1e3;
    }

    /** A site may have lost its links since. */
    private double millis(String from, String to) {
        int site = estate.siteIndex(to);
        double millis = site == Estate.NONE ? 0 : trips.millis(estate.siteIndex(from), site);
        return Double.isFinite(millis) ? millis : 0;
    }
}
