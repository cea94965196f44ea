package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The estate's graph in flat arrays, without the links that carry nothing. */
final class FlowNetwork {
    final Estate estate;
    final int sites;
    /** One past the estate's resources: the query's {@code max_usd}, which the solver treats as one more. */
    final int budget;

    /** Nobody may change it. */
    final Scope whole;

    final int[][] linksFrom;
    final int[][] linksInto;
    final int[] from;
    final int[] to;
    final double[] usdPerGb;
    final double dearestUsdPerGb;
    final int[] compute;

    /** By site, and in the order of the estate's named resources: the site's stock, or {@link Estate#NONE}. */
    final int[][] named;

    /** By resource: its place among the estate's named resources, or {@link Estate#NONE} if it is no stock of one. */
    final int[] kindOf;

    /** In the same order: the sites that have a stock, or null if all have. */
    final @Nullable BitSet[] sitesWith;

    final String[] siteNames;
    final Site.State[] states;

    /** By resource: the names of the sites at its ends. Most routes are one site or one link, and share these. */
    private final List<List<String>> ends;

    FlowNetwork(Estate estate) {
        this.estate = estate;
        sites = estate.siteCount();
        whole = Scope.whole(sites);
        budget = estate.resourceCount();
        from = new int[budget];
        to = new int[budget];
        usdPerGb = new double[budget];
        double dearest = 0;
        for (int index = 0; index < budget; index++) {
            Resource resource = estate.resource(index);
            from[index] = resource.from();
            to[index] = resource.to();
            usdPerGb[index] = resource.usdPerGb();
            dearest = Math.max(dearest, resource.usdPerGb());
        }
        dearestUsdPerGb = dearest;
        linksFrom = new int[sites][];
        linksInto = new int[sites][];
        compute = new int[sites];
        named = new int[sites][estate.stockedNames().size()];
        kindOf = new int[budget];
        Arrays.fill(kindOf, Estate.NONE);
        siteNames = new String[sites];
        states = new Site.State[sites];
        IntStream.range(0, sites).forEach(this::describe);
        sitesWith = new BitSet[estate.stockedNames().size()];
        Arrays.setAll(sitesWith, this::sitesWith);
        ends = IntStream.range(0, budget).mapToObj(this::endsOf).toList();
    }

    boolean takesWork(int site, AvailableCapacity room) {
        return states[site] == Site.State.ACTIVE || (states[site] == Site.State.DRAINING && room.drainsAreOver());
    }

    private @Nullable BitSet sitesWith(int kind) {
        BitSet found = new BitSet();
        IntStream.range(0, sites)
                .filter(site -> named[site][kind] != Estate.NONE)
                .forEach(found::set);
        return found.cardinality() == sites ? null : found;
    }

    boolean isLink(int resource) {
        return resource != budget && from[resource] != to[resource];
    }

    /** The sites along so many links, or the one site if there are none. */
    List<String> route(int site, int[] links, int start, int count) {
        if (count <= 1) {
            return ends.get(count == 0 ? compute[site] : links[start]);
        }
        String[] names = new String[count + 1];
        names[0] = siteNames[from[links[start]]];
        for (int hop = 0; hop < count; hop++) {
            names[hop + 1] = siteNames[to[links[start + hop]]];
        }
        return List.of(names);
    }

    private List<String> endsOf(int resource) {
        return IntStream.of(from[resource], to[resource])
                .filter(site -> site != Estate.NONE)
                .distinct()
                .mapToObj(site -> siteNames[site])
                .toList();
    }

    private void describe(int site) {
        linksFrom[site] = links(IntStream.range(0, sites).map(other -> estate.link(site, other)));
        linksInto[site] = links(IntStream.range(0, sites).map(other -> estate.link(other, site)));
        compute[site] = estate.compute(site);
        siteNames[site] = estate.site(site).name();
        states[site] = estate.site(site).state();
        for (int kind = 0; kind < named[site].length; kind++) {
            String name = estate.stockedNames().get(kind);
            named[site][kind] = estate.named(site, name);
            if (named[site][kind] != Estate.NONE) {
                kindOf[named[site][kind]] = kind;
            }
        }
    }

    private int[] links(IntStream resources) {
        return resources
                .filter(index -> index != Estate.NONE
                        && isLink(index)
                        && estate.resource(index).capacity() > 0)
                .toArray();
    }
}
