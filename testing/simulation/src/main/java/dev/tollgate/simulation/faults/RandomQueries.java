package dev.tollgate.simulation.faults;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import java.util.List;
import java.util.stream.Stream;

/** Queries of every kind, each large enough that a few of them fill a site or a link. */
final class RandomQueries {
    static final int LONGEST_LEASE_S = 75;

    private final FaultDice dice;
    /** The share of numbers that are drawn from the whole of their valid range. */
    private final double oddShare;

    RandomQueries(FaultDice dice) {
        this.dice = dice;
        oddShare = dice.chance(0.2) ? dice.scale(0.01, 0.5) : 0;
    }

    /** Needs those cores at that site, and nothing else. */
    static Query pinned(String id, String site, double cores) {
        return Query.of(id, 8, List.of(new Input("", List.of(site), 0, cores, 0, false, null, List.of(site))));
    }

    /** That part of each input's cores and data. */
    static Query smaller(Query query, double part) {
        return query.withInputs(query.inputs().stream()
                .map(input -> new Input(
                                input.name(),
                                input.sites(),
                                input.gb() * part,
                                input.cores() * part,
                                input.outputGb() * part,
                                input.splittable(),
                                input.group(),
                                input.allowedSites())
                        .withResources(RandomResources.partOf(input.resources(), part)))
                .toList());
    }

    Query next(String id, Estate estate) {
        List<String> sites = estate.topology().sites().stream().map(Site::name).toList();
        List<String> hot = dice.chance(0.5) ? sites.subList(0, Math.min(2, sites.size())) : sites;
        double durationS = dice.scale(1, 20);
        return Query.builder(id, orOdd(durationS, 0.001, 31_536_000), List.of())
                .value(orOdd(dice.chance(0.6) ? 1000 : dice.scale(0.1, 10), 0, Query.MAX_VALUE))
                .tenant(dice.pick(RandomEstate.TENANTS))
                .resultSite(dice.pick(sites))
                .maxWaitS(dice.chance(0.3) ? dice.scale(0.2, 8) : 0)
                .maxUsd(dice.chance(0.05) ? orOdd(dice.scale(0.001, 0.1), 0, 1e15) : null)
                .leaseS(dice.chance(0.03) ? dice.between(61, LONGEST_LEASE_S) : dice.between(1, 6))
                .computeSites(dice.chance(0.3) ? dice.some(sites, 2) : null)
                .singleSite(dice.chance(0.1))
                .inputs(Stream.generate(
                                () -> input(hot, sites, durationS).withResources(RandomResources.asked(dice, estate)))
                        .limit(dice.between(1, 3))
                        .toList())
                .build();
    }

    private Input input(List<String> hot, List<String> sites, double durationS) {
        double gb = dice.scale(0.05, 2) * durationS / 8;
        List<String> copies = dice.some(hot, 2);
        List<String> allowed = Stream.concat(copies.stream(), dice.some(sites, 3).stream())
                .distinct()
                .toList();
        return new Input(
                "",
                copies,
                orOdd(gb, 0, 1e7),
                orOdd(dice.scale(0.3, 10), 0, 1e9),
                orOdd(dice.chance(0.4) ? gb / 10 : 0, 0, 1e7),
                dice.chance(0.6),
                dice.chance(0.2) ? "join" : null,
                dice.chance(0.15) ? allowed : null);
    }

    private double orOdd(double usual, double least, double most) {
        return dice.chance(oddShare) ? dice.extreme(least, most) : usual;
    }
}
