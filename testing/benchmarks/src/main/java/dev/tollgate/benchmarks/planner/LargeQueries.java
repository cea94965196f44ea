package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import dev.tollgate.placement.flow.FlowPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Times the largest queries on 100 sites, and counts the placements missed. No exact solver is quick at this size, so
 * each case is built around a hidden placement: what is free is that placement's needs times a slack.
 */
public final class LargeQueries {
    enum Kind {
        SPLITTABLE,
        MIXED,
        UNSPLITTABLE,
        JOINS
    }

    private static final Estate ESTATE = Estate.of(Estates.synthetic(100, 1));
    private static final double DURATION_S = 60;
    private static final int CASES = 20;

    private final Random random;
    private final double[] needs = new double[ESTATE.resourceCount()];
    private final int resultSite;

    private LargeQueries(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        resultSite = random.nextInt(ESTATE.siteCount());
    }

    public static void main(String[] arguments) {
        Planner planner = new FlowPlanner(ESTATE, new FixedCurve(0.2, 0.1, true));
        IntStream.range(0, CASES).forEach(seed -> time(planner, situation(Kind.MIXED, 64, 1.5, seed)));
        System.out.println("| inputs | kind | slack | placed | mean ms | worst ms |\n" + "| --- ".repeat(6) + "|");
        for (int inputs : new int[] {32, Query.MAX_INPUTS}) {
            for (Kind kind : Kind.values()) {
                for (double slack : new double[] {10, 2, 1.2, 0.9}) {
                    report(planner, inputs, kind, slack);
                }
            }
        }
    }

    static Situation situation(Kind kind, int inputs, double slack, long seed) {
        LargeQueries cases = new LargeQueries(seed);
        return new Situation(ESTATE, cases.query(kind, inputs), cases.room(slack));
    }

    private static void report(Planner planner, int inputs, Kind kind, double slack) {
        LongSummaryStatistics nanos = new LongSummaryStatistics();
        int placed = 0;
        for (int seed = 0; seed < CASES; seed++) {
            Situation situation = situation(kind, inputs, slack, seed);
            placed +=
                    planner.plan(situation.query(), Query.MAX_VALUE, situation.room()) instanceof Verdict.Place ? 1 : 0;
            nanos.accept(Math.min(time(planner, situation), time(planner, situation)));
        }
        System.out.printf(
                "| %d | %s | %s | %d of %d | %.1f | %.1f |%n",
                inputs, kind, slack, placed, CASES, nanos.getAverage() / 1e6, nanos.getMax() / 1e6);
    }

    private static long time(Planner planner, Situation situation) {
        long start = CpuTime.nanos();
        planner.plan(situation.query(), Query.MAX_VALUE, situation.room());
        return CpuTime.nanos() - start;
    }

    private Query query(Kind kind, int count) {
        List<Input> inputs = new ArrayList<>();
        int site = 0;
        for (int index = 0; index < count; index++) {
            if (kind != Kind.JOINS || index % 4 == 0) {
                site = random.nextInt(ESTATE.siteCount());
            }
            boolean splittable = kind == Kind.SPLITTABLE || (kind == Kind.MIXED && random.nextDouble() < 0.7);
            inputs.add(input(site, splittable, kind == Kind.JOINS ? "join" + index / 4 : ""));
        }
        Query plain = Query.of("large", DURATION_S, List.of(Input.of(List.of(name(0)), 0, 0)));
        return Query.builder(plain.id(), DURATION_S, inputs)
                .tenant(plain.tenant())
                .labels(plain.labels())
                .resultSite(name(resultSite))
                .leaseS(plain.leaseS())
                .build();
    }

    /** An input whose hidden placement runs at the site, up to two links from its copy. */
    private Input input(int site, boolean splittable, String group) {
        double cores = 100 * Math.exp(random.nextGaussian());
        double gb = 2 * Math.exp(random.nextGaussian());
        double outputGb = gb * 0.02 * random.nextDouble();
        needs[ESTATE.compute(site)] += cores * 1000;
        int copy = site;
        for (int hops = random.nextInt(3); hops > 0; hops--) {
            List<Resource> links = linksInto(copy);
            Resource link = links.get(random.nextInt(links.size()));
            needs[ESTATE.link(link.from(), link.to())] += gb * 8e6 / DURATION_S;
            copy = link.from();
        }
        sendToResult(site, outputGb * 8e6 / DURATION_S);
        return new Input("", List.of(name(copy)), gb, cores, outputGb, splittable, group, null);
    }

    private void sendToResult(int site, double kbps) {
        int[] next = new int[ESTATE.siteCount()];
        List<Integer> reached = new ArrayList<>(List.of(resultSite));
        for (int index = 0; !reached.contains(site); index++) {
            for (Resource link : linksInto(reached.get(index))) {
                if (!reached.contains(link.from())) {
                    reached.add(link.from());
                    next[link.from()] = link.to();
                }
            }
        }
        for (int at = site; at != resultSite; at = next[at]) {
            needs[ESTATE.link(at, next[at])] += kbps;
        }
    }

    private EstateSnapshot room(double slack) {
        EstateSnapshot room = EstateSnapshot.idle(ESTATE);
        for (int resource = 0; resource < needs.length; resource++) {
            long free = (long) Math.ceil(needs[resource] * slack);
            room.capacities()[resource] = Math.max(room.capacity(resource), free);
            room.frees()[resource] = free;
            room.uses()[resource] = room.capacity(resource) - free;
        }
        return room;
    }

    private static List<Resource> linksInto(int site) {
        return IntStream.range(0, ESTATE.siteCount())
                .filter(other -> other != site && ESTATE.link(other, site) != Estate.NONE)
                .mapToObj(other -> ESTATE.resource(ESTATE.link(other, site)))
                .toList();
    }

    private static String name(int site) {
        return ESTATE.site(site).name();
    }
}
