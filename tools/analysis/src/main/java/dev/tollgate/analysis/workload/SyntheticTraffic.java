package dev.tollgate.analysis.workload;

import dev.tollgate.analysis.workload.SyntheticTables.Pool;
import dev.tollgate.analysis.workload.SyntheticTables.Store;
import dev.tollgate.analysis.workload.SyntheticTables.Table;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes up the queries of a workload, in order of arrival. */
final class SyntheticTraffic implements Iterator<TraceLine> {
    private static final int FEWEST_INPUTS = 2;
    private static final double[] INPUT_COUNTS = Dice.runningSums(8, 6, 3, 2, 1);
    private static final double TOP_NORMAL_RANK = 3;
    private static final double TOP_EXPONENTIAL_RANK = 8;
    private static final double USUAL_SITE_CORES = Estates.USUAL_SERVERS * 32.0;

    private record Read(Store store, double weight) {}

    private final Workload workload;
    private final Shape shape;
    private final Dice dice;
    private final Arrivals arrivals;
    private final SyntheticTables catalog;
    private final Teams teams;
    private final double coreSAtRankZero;
    /** The fastest that one input is read, so that smaller estates get queries that fit their links. */
    private final double mostGbPerS;

    private final Predicate<String> sends;

    private String origin = "";
    private Pool home;
    private BurstSeries.@Nullable Sender sender;
    private double nextAtS;
    private double reshuffleAtS;
    private long number;

    SyntheticTraffic(Workload workload, Predicate<String> sends) {
        this.workload = workload;
        this.sends = sends;
        shape = workload.shape();
        dice = new Dice(workload.seed()).split();
        double perS = workload.perMinute() / 60;
        Dice burstDice = new Dice(~workload.seed());
        List<BurstSeries> series = shape.pace().bursts().stream()
                .map(bursts -> new BurstSeries(bursts, burstDice.split()))
                .toList();
        arrivals = new Arrivals(series, perS, dice.split());
        catalog = new SyntheticTables(workload.topology(), dice.split());
        teams = new Teams(shape.tenants(), dice.split());
        double cores = catalog.everywhere().cores();
        coreSAtRankZero = workload.load() * cores / perS / meanGrowth(shape.sizes());
        mostGbPerS = 4 * cores / workload.topology().sites().size() / USUAL_SITE_CORES;
        reshuffleAtS = shape.reads().reshuffleS();
        home = nextArrival();
    }

    @Override
    public boolean hasNext() {
        return nextAtS < workload.seconds();
    }

    @Override
    public TraceLine next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        double atS = nextAtS;
        if (atS >= reshuffleAtS) {
            catalog.reshuffle();
            reshuffleAtS += shape.reads().reshuffleS();
        }
        int team = sender == null ? teams.pick() : sender.team();
        Query query = query("team" + team);
        home = nextArrival();
        return new TraceLine(rounded(atS, 1e6), rounded(query.durationS() * teams.overrun(team, atS), 1e3), query);
    }

    /** Draws when and where the next query is sent, and returns its region. */
    private Pool nextArrival() {
        Shape.Pace pace = shape.pace();
        Pool region;
        do {
            nextAtS = arrivals.nextS();
            sender = arrivals.sender();
            region = catalog.regions()
                    .get(
                            sender == null
                                    ? dice.weighted(catalog.sun(pace.swing(), nextAtS / pace.dayS()))
                                    : sender.region() % catalog.regions().size());
            origin = dice.oneOf(region.stores()).site.name();
        } while (hasNext() && !sends.test(origin));
        return region;
    }

    private Query query(String tenant) {
        Shape.Sizes sizes = shape.sizes();
        double rank = rank(sizes, dice);
        double durationS = sizes.usualS() * StrictMath.exp(sizes.stretch() * rank) * dice.logNormal(0.4);
        durationS = rounded(Math.min(sizes.longestS(), Math.max(0.08 * sizes.usualS(), durationS)), 100);
        Pool pool = dice.chance(shape.reads().farShare()) ? catalog.everywhere() : home;
        return Query.builder(
                        workload.idPrefix() + number++ + "@" + origin,
                        durationS,
                        inputs(pool, coreSAtRankZero * StrictMath.exp(sizes.spread() * rank), durationS))
                .value(rounded(teams.value(), 1e3))
                .tenant(tenant)
                .resultSite(origin)
                .maxWaitS(workload.maxWaitS())
                .build();
    }

    private List<Input> inputs(Pool pool, double coreS, double durationS) {
        List<Read> reads = new ArrayList<>();
        double weights = 0;
        for (Store store : pool.pick(FEWEST_INPUTS + dice.weighted(INPUT_COUNTS), dice)) {
            double weight = store.heat * dice.exponential() + 0.01;
            reads.add(new Read(store, weight));
            weights += weight;
        }
        reads.sort(Comparator.comparingDouble(Read::weight));
        int joined = dice.chance(shape.reads().joinShare()) ? 2 : 0;
        List<Input> inputs = new ArrayList<>();
        for (Read read : reads) {
            inputs.add(input(read.store(), coreS * read.weight() / weights, durationS, inputs.size() < joined));
        }
        return inputs;
    }

    private Input input(Store store, double coreS, double durationS, boolean joined) {
        Table table = catalog.tableAt(store);
        double mostGb = durationS * mostGbPerS * (joined ? 0.125 : 1);
        double gb = Math.min(mostGb, coreS / shape.reads().coreSPerGb() * dice.logNormal(1));
        return new Input(
                table.name(),
                table.copies(),
                rounded(gb, 1e6),
                rounded(coreS / durationS, 1e3),
                rounded(gb * 0.02 * dice.uniform(), 1e6),
                dice.chance(0.8),
                joined ? "join" : null,
                table.confined() && !joined ? store.region : null);
    }

    private static double rank(Shape.Sizes sizes, Dice dice) {
        return sizes.powerLaw()
                ? Math.min(TOP_EXPONENTIAL_RANK, dice.exponential())
                : Math.min(TOP_NORMAL_RANK, dice.gaussian());
    }

    /** The mean of {@code exp(spread * rank)}, by the midpoint rule. */
    private static double meanGrowth(Shape.Sizes sizes) {
        double top = sizes.powerLaw() ? TOP_EXPONENTIAL_RANK : TOP_NORMAL_RANK;
        double growth = 0;
        double mass = 0;
        for (int step = sizes.powerLaw() ? 0 : -1000; step < 3000; step++) {
            double rank = (step + 0.5) / 100;
            double density = StrictMath.exp(sizes.powerLaw() ? -rank : -rank * rank / 2);
            growth += density * StrictMath.exp(sizes.spread() * Math.min(top, rank));
            mass += density;
        }
        return growth / mass;
    }

    /** To a whole number of parts of a unit, and at least one. */
    private static double rounded(double amount, double parts) {
        return Math.max(1, Math.round(amount * parts)) / parts;
    }
}
