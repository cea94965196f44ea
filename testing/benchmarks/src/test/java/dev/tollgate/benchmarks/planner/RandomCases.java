package dev.tollgate.benchmarks.planner;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Small, tight and awkward cases: every field of a query, and every way in which a resource can be out of use. */
final class RandomCases {
    private final Random random;
    private final List<String> names;

    /** Now and then a size is up to this many times smaller than usual, or its square root times larger. */
    private final double stretch;

    /** That two sites are linked, if they are not next in line. */
    private final double linkChance;

    private RandomCases(long seed, double stretch) {
        this(seed, stretch, 2, 6);
    }

    private RandomCases(long seed, double stretch, int fewestSites, int choices) {
        this.stretch = stretch;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        names = IntStream.range(0, fewestSites + random.nextInt(choices))
                .mapToObj(site -> "s" + site)
                .toList();
        linkChance = names.size() < 10 ? 0.4 : between(0.3, 6) / names.size();
    }

    static Situation of(long seed) {
        return new RandomCases(seed, 1).situation();
    }

    static Situation extreme(long seed) {
        return new RandomCases(seed, 1e8).situation();
    }

    /** With memory and scratch space, and with whole GPUs if so asked. Some sites lack one. */
    static Situation withResources(long seed, boolean gpus, double stretch) {
        return withResources(new RandomCases(seed, stretch), gpus);
    }

    /** On enough sites for a query to have a subgraph. Every fourth has named resources, and every fifth extreme sizes. */
    static Situation wide(long seed) {
        RandomCases cases = new RandomCases(seed, seed % 5 == 0 ? 1e4 : 1, 64, 64);
        return seed % 4 == 0 ? withResources(cases, seed % 8 == 0) : cases.situation();
    }

    /** One that has nothing to do with any situation's. */
    static EstateSnapshot otherRoom(long seed, Estate estate) {
        return new RandomCases(~seed, 1).room(estate);
    }

    private static Situation withResources(RandomCases cases, boolean gpus) {
        Topology plain = cases.topology();
        Estate estate = Estate.of(plain.withSites(plain.sites().stream()
                        .map(site -> site.withResources(cases.stock(site.name().equals("s0"))))
                        .toList())
                .withWholeResources(List.of("gpus")));
        Query query = cases.query();
        query = query.withInputs(query.inputs().stream()
                .map(input -> input.withResources(cases.asked(gpus)))
                .toList());
        EstateSnapshot room = cases.room(estate);
        for (int resource = 0; resource < estate.resourceCount(); resource++) {
            room.reach()[resource] |= estate.resource(resource).kind() == Resource.Kind.NAMED;
            if (estate.resource(resource).name().endsWith("/gpus") && room.capacity(resource) > 0) {
                room.fill(resource, Math.rint(room.used(resource) / 1e3) * 1e3 / (double) room.capacity(resource));
            }
        }
        return new Situation(estate, query, room);
    }

    private Map<String, Double> stock(boolean namesAll) {
        Map<String, Double> stock = new TreeMap<>(Map.of(
                "memory_gb",
                rarelyZero(400, 2500),
                "scratch_tb",
                rarelyZero(4, 40),
                "gpus",
                Math.rint(rarelyZero(4, 32))));
        stock.keySet().removeIf(name -> !namesAll && chance(0.1));
        return stock;
    }

    private Map<String, Double> asked(boolean gpus) {
        return Map.of(
                "memory_gb",
                chance(0.8) ? between(20, 1200) : 0,
                "scratch_tb",
                chance(0.4) ? between(0.1, 10) : 0,
                "gpus",
                gpus && chance(0.4) ? Math.rint(between(1, 16)) : 0);
    }

    private Situation situation() {
        Estate estate = Estate.of(topology());
        return new Situation(estate, query(), room(estate));
    }

    private Topology topology() {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (String name : names) {
            for (Site earlier : sites) {
                if (earlier.equals(sites.get(sites.size() - 1)) || chance(linkChance)) {
                    links.add(new Link(earlier.name(), name, rarelyZero(2, 20), usdPerGb(), usdPerGb(), 10));
                }
            }
            Site.State state = sites.isEmpty() || chance(0.93)
                    ? Site.State.ACTIVE
                    : chance(0.5) ? Site.State.DRAINING : Site.State.RETIRED;
            sites.add(new Site(name, "region", (int) rarelyZero(4, 20), 32, state));
        }
        return new Topology(sites, links);
    }

    private EstateSnapshot room(Estate estate) {
        EstateSnapshot room = EstateSnapshot.idle(estate);
        double busy = random.nextDouble();
        for (int resource = 0; resource < estate.resourceCount(); resource++) {
            room.fill(resource, chance(0.1 * busy) ? 1 : busy * Math.sqrt(random.nextDouble()));
            room.reach()[resource] = chance(0.98);
        }
        return room;
    }

    private Query query() {
        List<Input> inputs = IntStream.range(0, 1 + random.nextInt(6))
                .mapToObj(index -> input())
                .toList();
        return Query.builder("q", Math.max(0.001, between(20, 100)), inputs)
                .resultSite(someSites(1).get(0))
                .maxUsd(chance(0.2) ? rarelyZero(0.05, 5) : null)
                .computeSites(
                        chance(0.15)
                                ? someSites(
                                        names.size() < 10
                                                ? names.size() / 2 + 1
                                                : 1 + random.nextInt(1 + random.nextInt(30)))
                                : null)
                .singleSite(chance(0.1))
                .build();
    }

    private Input input() {
        List<String> copies = someSites(1 + random.nextInt(2));
        List<String> allowed = new ArrayList<>(someSites(names.size() / 2 + 1));
        if (chance(0.9) && !allowed.contains(copies.get(0))) {
            allowed.add(copies.get(0));
        }
        return new Input(
                "",
                copies,
                rarelyZero(0.5, 80),
                rarelyZero(5, 300),
                chance(0.4) ? 0 : between(0.01, 10),
                chance(0.7),
                chance(0.3) ? "join" + random.nextInt(2) : null,
                chance(0.15) ? allowed : null);
    }

    private List<String> someSites(int count) {
        List<String> shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    private double usdPerGb() {
        return 0.01 * random.nextInt(6);
    }

    private double rarelyZero(double least, double most) {
        return chance(0.04) ? 0 : between(least, most);
    }

    private double between(double least, double most) {
        double usual = least * Math.pow(most / least, random.nextDouble());
        return stretch > 1 && chance(0.25) ? usual * Math.pow(stretch, 1.5 * random.nextDouble() - 1) : usual;
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }
}
