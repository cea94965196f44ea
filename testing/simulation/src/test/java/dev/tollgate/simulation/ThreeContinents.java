package dev.tollgate.simulation;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;

/** Twelve sites of 320 cores, na0 to ap3: a ring on each continent, and two links between each two continents. */
public final class ThreeContinents {
    public static final Topology TOPOLOGY = build();

    private ThreeContinents() {}

    private static Topology build() {
        List<String> regions = List.of("na", "eu", "ap");
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < regions.size(); index++) {
            String region = regions.get(index);
            String next = regions.get((index + 1) % regions.size());
            for (int site = 0; site < 4; site++) {
                sites.add(new Site(region + site, region, 10, 32));
                links.add(new Link(region + site, region + (site + 1) % 4, 40, 0.02, 20));
            }
            links.add(new Link(region + 0, next + 1, 10, 0.05, 100));
            links.add(new Link(region + 2, next + 3, 10, 0.09, 140));
        }
        return new Topology(sites, links);
    }
}
