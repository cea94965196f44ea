package dev.tollgate.deploy.layout;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Picks the sites of replicas that must outlive a region, and of standbys. A cell's first replica is its leader. */
final class SitePicker {
    private static final int FEWEST_REGIONS = 3;

    private final Topology topology;
    private final List<String> names;
    private final List<String> usable;

    /** It picks no site that is retired or {@code lost}. */
    SitePicker(Topology topology, List<String> lost) {
        this.topology = topology;
        names = topology.sites().stream().map(Site::name).toList();
        usable = topology.sites().stream()
                .filter(site -> site.state() != Site.State.RETIRED && !lost.contains(site.name()))
                .map(Site::name)
                .toList();
    }

    boolean isUsable(String site) {
        return usable.contains(site);
    }

    boolean givesARegionMost(List<String> replicas) {
        return replicas.stream().anyMatch(site -> 2 * inRegionOf(site, replicas) > replicas.size());
    }

    /** Moves as few as it can, each to the free site nearest to the leader, until no region has a majority. */
    List<String> overRegions(List<String> replicas) {
        if (!givesARegionMost(replicas)) {
            return replicas;
        }
        List<String> regions = usable.stream().map(this::region).distinct().toList();
        if (regions.size() < FEWEST_REGIONS) {
            throw new InvalidInputException(
                    "--survive",
                    "is region, which needs sites in three regions, and there are only " + regions
                            + ". Add a region, or use --survive site.");
        }
        int mostInARegion = replicas.size() / 2;
        List<String> spread = new ArrayList<>();
        for (String site : replicas) {
            if (inRegionOf(site, spread) < mostInARegion) {
                spread.add(site);
            }
        }
        Comparator<String> best = emptiestFirst(spread).thenComparing(nearestTo(replicas.get(0)));
        while (spread.size() < replicas.size()) {
            spread.add(usable.stream()
                    .filter(site -> inRegionOf(site, spread) < mostInARegion)
                    .min(best)
                    .orElseThrow());
        }
        return spread;
    }

    /**
     * Keeps the standbys that are placed, but for up to {@code mostMoves} whose sites are gone, and places the rest. Where commits stay within the
     * leader's region, they stand close to it. Otherwise each region gets one in turn, the one with fewest voters first,
     * since a standby there can replace any voter.
     */
    List<String> standbys(List<String> voters, List<String> placed, int count, int mostMoves) {
        List<String> standbys = new ArrayList<>();
        int movesLeft = mostMoves;
        for (int next = 0; next < count; next++) {
            boolean stays = next < placed.size() && (isUsable(placed.get(next)) || movesLeft-- <= 0);
            standbys.add(stays ? placed.get(next) : nextStandby(voters, standbys));
        }
        return standbys;
    }

    private String nextStandby(List<String> voters, List<String> standbys) {
        List<String> all = new ArrayList<>(voters);
        all.addAll(standbys);
        String leader = voters.get(0);
        Comparator<String> homeFirst =
                Comparator.comparing(site -> !region(site).equals(region(leader)));
        Comparator<String> best = givesARegionMost(voters)
                ? emptiestFirst(all).thenComparing(homeFirst)
                : Comparator.<String>comparingLong(site -> inRegionOf(site, standbys))
                        .thenComparingLong(site -> inRegionOf(site, voters))
                        .thenComparing(homeFirst.reversed())
                        .thenComparing(emptiestFirst(all));
        return Collections.min(usable, best.thenComparing(nearestTo(leader)));
    }

    private static Comparator<String> emptiestFirst(List<String> taken) {
        return Comparator.comparingInt(site -> Collections.frequency(taken, site));
    }

    private Comparator<String> nearestTo(String leader) {
        RoundTrips trips = new RoundTrips(topology);
        return Comparator.comparingDouble(site -> trips.millis(names.indexOf(leader), names.indexOf(site)));
    }

    private long inRegionOf(String site, List<String> sites) {
        return sites.stream().map(this::region).filter(region(site)::equals).count();
    }

    private String region(String site) {
        return topology.sites().get(names.indexOf(site)).region();
    }
}
