package dev.tollgate.cli;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The smallest estate in which cells lend to each other, and edits of it. Each site has 100 cores. */
final class TwoRegions {
    static final Topology TOPOLOGY = new Topology(
            List.of(new Site("a", "west", 10, 10), new Site("b", "west", 10, 10), new Site("c", "east", 10, 10)),
            Launch.THREE_SITES.links());

    private TwoRegions() {}

    static Topology withSite(Topology topology, Site site, Link link) {
        return new Topology(
                Stream.concat(topology.sites().stream(), Stream.of(site)).toList(),
                Stream.concat(topology.links().stream(), Stream.of(link)).toList(),
                topology.tenants());
    }

    static Topology withChanged(Topology topology, String name, int servers, Site.State state) {
        UnaryOperator<Site> edit = site ->
                site.name().equals(name) ? new Site(name, site.region(), servers, site.coresPerServer(), state) : site;
        return new Topology(topology.sites().stream().map(edit).toList(), topology.links(), topology.tenants());
    }

    /** In place of the link between the same sites, if there is one. */
    static Topology withLink(Topology topology, Link link) {
        Stream<Link> others = topology.links().stream()
                .filter(old -> !(old.a().equals(link.a()) && old.b().equals(link.b())));
        return new Topology(
                topology.sites(), Stream.concat(others, Stream.of(link)).toList(), topology.tenants());
    }

    static Topology withTenants(Topology topology, TenantLimit... limits) {
        return new Topology(topology.sites(), topology.links(), List.of(limits));
    }
}
