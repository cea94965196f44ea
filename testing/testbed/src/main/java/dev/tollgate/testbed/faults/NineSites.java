package dev.tollgate.testbed.faults;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The estate of the scripts that name their sites: the regions na, eu and ap, with three sites of 320 cores each. */
final class NineSites {
    static final double CORES = 320;
    static final double USD_PER_GB = 0.02;
    static final double FAR_MS = 400;

    private static final List<String> REGIONS = List.of("na", "eu", "ap");
    private static final double USUAL_MS = 80;

    private NineSites() {}

    static UnaryOperator<Conditions> with(TenantLimit... tenants) {
        return apart(USUAL_MS, tenants);
    }

    /** With that round trip between any two regions. */
    static UnaryOperator<Conditions> apart(double rttMs, TenantLimit... tenants) {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < REGIONS.size(); index++) {
            String region = REGIONS.get(index);
            String next = REGIONS.get((index + 1) % REGIONS.size());
            for (int site = 1; site <= 3; site++) {
                sites.add(new Site(region + site, region, 10, 32));
                links.add(new Link(region + site, region + (site % 3 + 1), 40, USD_PER_GB, 10));
                links.add(new Link(region + site, next + site, 10, 0.05, rttMs));
            }
        }
        Topology topology = new Topology(sites, links, List.of(tenants));
        return asked -> asked.withTopology(topology).withPlainValues();
    }

    /** Ends the traffic, and waits until the estate is idle. */
    static Steps idle(Stage stage) throws IOException, InterruptedException {
        stage.drain();
        Poll.await(Stage.EVENTUALLY, () -> stage.capacity().cells().stream().allMatch(cell -> cell.live() == 0));
        stage.pass(2);
        return new Steps(stage);
    }

    static List<String> sitesOf(String region) {
        return List.of(region + 1, region + 2, region + 3);
    }
}
