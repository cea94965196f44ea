package dev.tollgate.replica.raft.peers;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rule for which standby keeps a cell's voters spread over sites and regions as they were planned.
 *
 * @param planned the replicas that are not configured as standbys
 */
public record VoterSpread(Map<String, Members.Place> places, List<String> planned) {
    /** Among fewer sites or regions, one of them has most of the voters however they are placed. */
    private static final int FEWEST_WITHOUT_A_MAJORITY = 3;

    private static final List<Function<Members.Place, String>> DOMAINS =
            List.of(Members.Place::site, Members.Place::region);

    /**
     * The best standby to join those voters: at the site with fewest of them, and then in the region that most lacks one.
     * Empty if each would give a site or region a majority that the plan does not give, while that can be avoided.
     *
     * @param living the voters that answer
     */
    public Optional<String> choose(List<String> voters, Collection<String> living, Collection<String> standbys) {
        List<String> usable = Stream.concat(living.stream(), standbys.stream()).toList();
        return standbys.stream()
                .filter(standby -> DOMAINS.stream()
                        .noneMatch(domain -> isUnplannedMajority(domain, beside(standby, voters, domain) + 1)
                                && usable.stream()
                                                .map(this::place)
                                                .map(domain)
                                                .distinct()
                                                .count()
                                        >= FEWEST_WITHOUT_A_MAJORITY))
                .min(Comparator.<String>comparingLong(standby -> beside(standby, voters, Members.Place::site))
                        .thenComparingLong(standby -> beside(standby, voters, Members.Place::region)
                                - beside(standby, planned, Members.Place::region))
                        .thenComparing(standby -> !planned.contains(standby))
                        .thenComparing(Comparator.naturalOrder()));
    }

    /** Whether that voter's site or region has a majority, though none has in the plan. */
    public boolean isCrowded(String voter, List<String> voters) {
        return DOMAINS.stream().anyMatch(domain -> isUnplannedMajority(domain, beside(voter, voters, domain)));
    }

    private boolean isUnplannedMajority(Function<Members.Place, String> domain, long voters) {
        return 2 * voters > planned.size()
                && planned.stream().noneMatch(one -> 2 * beside(one, planned, domain) > planned.size());
    }

    /** How many of those replicas share that one's site or region. */
    private long beside(String replica, List<String> replicas, Function<Members.Place, String> domain) {
        return replicas.stream()
                .map(this::place)
                .map(domain)
                .filter(domain.apply(place(replica))::equals)
                .count();
    }

    private Members.Place place(String replica) {
        return requireNonNull(places.get(replica));
    }
}
