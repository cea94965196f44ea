package dev.tollgate.analysis.report;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Why queries were refused, and which sites, links and quotas their rejections name. */
final class Obstacles {
    /** @param example the message of the first */
    record Reason(String name, long refused, double value, String example) {
        Reason plus(Reason other) {
            return new Reason(name, refused + other.refused, value + other.value, example);
        }
    }

    /**
     * A site, a quota, or both directions of a link, which is then named {@code a<>b}. Amounts are millicores or kbit/s.
     *
     * @param blame the refused value, shared equally among the resources that each rejection names
     * @param needed the most that a query asked of it and could never have had, or else 0
     */
    record Obstacle(String name, Resource.Kind kind, long capacity, long refused, double blame, long needed) {
        Obstacle plus(Obstacle other) {
            return new Obstacle(
                    name, kind, capacity, refused + other.refused, blame + other.blame, Math.max(needed, other.needed));
        }
    }

    static final String BOTH_WAYS = "<>";

    private final Estate estate;
    private final Map<String, Reason> reasons = new TreeMap<>();
    private final Map<String, Obstacle> obstacles = new TreeMap<>();

    Obstacles(Estate estate) {
        this.estate = estate;
    }

    void add(Decision.Rejection rejection, double value) {
        reasons.merge(rejection.reason(), new Reason(rejection.reason(), 1, value, rejection.message()), Reason::plus);
        Set<String> named = new HashSet<>();
        for (Decision.Blocker blocker : rejection.blockedBy()) {
            int index = estate.resourceIndex(blocker.resource());
            if (index != Estate.NONE) {
                Resource resource = estate.resource(index);
                String name = name(resource);
                Obstacle obstacle = new Obstacle(
                        name,
                        resource.kind(),
                        resource.capacity(),
                        named.add(name) ? 1 : 0,
                        value / rejection.blockedBy().size(),
                        rejection.retryable() ? 0 : blocker.needed());
                obstacles.merge(name, obstacle, Obstacle::plus);
            }
        }
    }

    /** The commonest first. */
    List<Reason> reasons() {
        return reasons.values().stream()
                .sorted(Comparator.comparingLong(Reason::refused).reversed())
                .toList();
    }

    /** The worst first. */
    List<Obstacle> obstacles() {
        return obstacles.values().stream()
                .sorted(Comparator.comparingDouble(Obstacle::blame).reversed())
                .toList();
    }

    private String name(Resource resource) {
        return resource.kind() != Resource.Kind.LINK
                ? resource.name()
                : estate.site(Math.min(resource.from(), resource.to())).name()
                        + BOTH_WAYS
                        + estate.site(Math.max(resource.from(), resource.to())).name();
    }
}
