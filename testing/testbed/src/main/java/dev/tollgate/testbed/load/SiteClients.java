package dev.tollgate.testbed.load;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A client for each site. It calls that site's nodes, and fails over to the nearest others. */
public final class SiteClients implements AutoCloseable {
    private final List<String> sites;
    private final List<TollgateClient> bySite = new ArrayList<>();

    public SiteClients(Topology topology, List<Target> targets, ClientOptions options) {
        sites = topology.sites().stream().map(Site::name).toList();
        RoundTrips trips = new RoundTrips(topology);
        List<Target> rotated = new ArrayList<>(targets);
        for (int site = 0; site < sites.size(); site++) {
            int from = site;
            List<Target> nearestFirst = rotated.stream()
                    .sorted(Comparator.comparingDouble(target -> distance(trips, from, target)))
                    .toList();
            bySite.add(TollgateClient.connect(options.withUrls(Target.urls(nearestFirst))));
            // Spreads the clients over nodes whose sites are not known.
            Collections.rotate(rotated, targets.stream().anyMatch(target -> target.site() == null) ? -1 : 0);
        }
    }

    /** An ID that names no known site is given to one by its hash. */
    public TollgateClient of(String id) {
        String name = QueryId.siteOf(id);
        int site = name == null ? -1 : sites.indexOf(name);
        return bySite.get(site != -1 ? site : Math.floorMod(id.hashCode(), bySite.size()));
    }

    List<TollgateClient> all() {
        return bySite;
    }

    @Override
    public void close() {
        bySite.forEach(TollgateClient::close);
    }

    private double distance(RoundTrips trips, int from, Target target) {
        int to = target.site() == null ? -1 : sites.indexOf(target.site());
        return to == -1 ? Double.MAX_VALUE : to == from ? -1 : trips.millis(from, to);
    }
}
