package dev.tollgate.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the replicas that a region has too few sites for. They count towards a commit only once a site of the region is
 * lost, along with the routes through it. So the best is not the nearest, but the one that is then of most use.
 */
final class OutsideReplicas {
    /** Only the nearest sites are weighed, which keeps a large estate quick to lay out. */
    private static final int NEIGHBOURHOOD = 40;

    private OutsideReplicas() {}

    /**
     * Returns that many sites: those inside the region, and then the chosen ones.
     *
     * @param nearestFirst every site, beginning with the {@code inside} ones of the region
     */
    static List<Site> choose(List<Site> nearestFirst, List<Link> links, int inside, int replicas) {
        List<Site> near = nearestFirst.subList(0, Math.min(NEIGHBOURHOOD, nearestFirst.size()));
        Set<String> names = near.stream().map(Site::name).collect(Collectors.toSet());
        List<Link> nearLinks = links.stream()
                .filter(link -> names.contains(link.a()) && names.contains(link.b()))
                .toList();
        List<RoundTrips> without = near.subList(0, inside).stream()
                .map(lost -> nearLinks.stream()
                        .filter(link ->
                                !link.a().equals(lost.name()) && !link.b().equals(lost.name()))
                        .toList())
                .map(left -> new RoundTrips(new Topology(near, left)))
                .toList();
        Stream<Integer> best = IntStream.range(inside, near.size())
                .boxed()
                .sorted(Comparator.comparingDouble(candidate -> IntStream.range(0, inside)
                        .mapToDouble(lost -> commitMs(without.get(lost), inside, candidate, replicas / 2))
                        .max()
                        .orElseThrow()));
        List<Site> chosen = new ArrayList<>(near.subList(0, inside));
        best.limit(replicas - inside).map(near::get).forEach(chosen::add);
        return chosen;
    }

    /** Under the best leader in the region. A lost site has no links, so it is never that leader or one of its followers. */
    private static double commitMs(RoundTrips trips, int inside, int candidate, int followersNeeded) {
        return IntStream.range(0, inside)
                .mapToDouble(leader -> IntStream.concat(IntStream.range(0, inside), IntStream.of(candidate))
                        .mapToDouble(other -> trips.millis(leader, other))
                        .sorted()
                        .toArray()[followersNeeded])
                .min()
                .orElseThrow();
    }
}
