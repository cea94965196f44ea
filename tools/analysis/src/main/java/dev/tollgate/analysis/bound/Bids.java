package dev.tollgate.analysis.bound;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Timeliness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns queries into bids, and lists the routes that they need. */
final class Bids {
    private static final double KBIT_PER_GB = 8e6;

    private record SiteRule(@Nullable List<String> computeSites, long leastMillicores) {}

    private final Estate estate;
    private final double delayS;
    private final TreeSet<Long> siteSizes = new TreeSet<>();
    private final Map<Routes.Key, Integer> routes = new LinkedHashMap<>();
    private final Map<SiteRule, int[]> siteLists = new HashMap<>();

    Bids(Estate estate, double delayS) {
        this.estate = estate;
        this.delayS = delayS;
        estate.topology().sites().forEach(site -> siteSizes.add(site.millicores()));
        siteSizes.add(Long.MAX_VALUE);
    }

    Bid of(TraceLine line) {
        Query query = line.query();
        estate.checkSites(query);
        TenantLimit rules = estate.rulesOf(query.tenant());
        Double finishWithinS = rules.finishWithinS(query);
        boolean mayPause = finishWithinS != null && query.mayBeSlowed();
        double slackS = finishWithinS == null
                ? Double.POSITIVE_INFINITY
                : Math.max(0, finishWithinS - line.runsS()) + Timeliness.GRACE_S;
        double waitS = mayPause ? slackS : Math.min(slackS, rules.longestWaitS(query) + delayS);
        // It may pause until the estate is idle, so it competes with nobody.
        boolean hasForever = finishWithinS == null && query.mayBeSlowed() && estate.isPreemptible(query);
        Bid.Work[] works = together(query).stream()
                .filter(inputs -> !hasForever)
                .map(inputs -> work(query, inputs, mayPause))
                .toArray(Bid.Work[]::new);
        int resultRoutes = query.resultSite() == null ? -1 : routes(query.resultSite(), false, null);
        return new Bid(query.value(), line.atS(), waitS, mayPause, line.runsS(), resultRoutes, works);
    }

    /** In the order of their indexes. */
    List<Routes.Key> routes() {
        return List.copyOf(routes.keySet());
    }

    private static Collection<List<Input>> together(Query query) {
        if (query.singleSite()) {
            return List.of(query.inputs());
        }
        Map<Object, List<Input>> sets = new LinkedHashMap<>();
        for (Input input : query.inputs()) {
            Object key = input.group() == null ? new Object() : input.group();
            sets.computeIfAbsent(key, unused -> new ArrayList<>()).add(input);
        }
        return sets.values();
    }

    private Bid.Work work(Query query, List<Input> inputs, boolean maySlow) {
        double kbpsPerGb = KBIT_PER_GB / query.durationS();
        double millicores = 0;
        double outputGb = 0;
        List<Bid.Read> reads = new ArrayList<>();
        for (Input input : inputs) {
            millicores += 1000 * input.cores();
            outputGb += input.outputGb();
            if (input.gb() > 0) {
                int[] fromCopies = input.sites().stream()
                        .mapToInt(copy -> routes(copy, true, input.allowedSites()))
                        .toArray();
                reads.add(new Bid.Read(input.gb() * kbpsPerGb, fromCopies));
            }
        }
        boolean whole = query.singleSite() || !inputs.get(0).splittable();
        long least = whole && !maySlow ? (long) millicores : millicores > 0 ? 1 : 0;
        int[] sites =
                siteLists.computeIfAbsent(new SiteRule(query.computeSites(), siteSizes.ceiling(least)), this::sites);
        return new Bid.Work(millicores, outputGb * kbpsPerGb, sites, reads.toArray(Bid.Read[]::new));
    }

    private int[] sites(SiteRule rule) {
        boolean[] permitted = Sites.mask(estate, rule.computeSites());
        return IntStream.range(0, estate.siteCount())
                .filter(site -> permitted[site] && estate.site(site).millicores() >= rule.leastMillicores())
                .toArray();
    }

    private int routes(String root, boolean fromRoot, @Nullable List<String> allowedSites) {
        return routes.computeIfAbsent(
                new Routes.Key(estate.siteIndex(root), fromRoot, allowedSites), unused -> routes.size());
    }
}
