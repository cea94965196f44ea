package dev.tollgate.analysis.advice;

import dev.tollgate.analysis.advice.Selection.Chosen;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the copies that save most, in refused value and dollars. The prices tell where data is wanted, but copies change
 * the prices, so it goes in rounds: replay with the copies so far, and choose them all again at the prices seen so far.
 */
public final class Advisor {
    private static final int ROUNDS = 3;

    /** The check cuts the trace into so many. Fewer leave too little to learn from, and more hide a drift in the traffic. */
    private static final int PARTS = 4;

    /** The first round's prices are those of an estate that lacks the copies, and so count for little afterwards. */
    private static final double FIRST_ROUND_WEIGHT = 0.1;

    /** These bound a selection's memory and time, which grow with the tasks times the sites. */
    private static final int MOST_TASKS = 250_000;

    private static final int MOST_TASKS_BY_SITES = 12_000_000;

    private final Topology topology;
    private final Catalog catalog;
    private final double diskGb;
    private final ReplayOptions options;
    private final Consumer<String> progress;
    private final Graph graph;
    private final Excerpt excerpt;
    private final List<TraceLine> trace;
    private final double spanS;
    private final double usdWeight;
    private final List<CopiesTrial> rounds = new ArrayList<>();

    /** The disk is that for copies, at each site. */
    public Advisor(
            Topology topology,
            Catalog catalog,
            Excerpt given,
            double diskGb,
            ReplayOptions options,
            Consumer<String> progress) {
        this.topology = topology;
        this.catalog = catalog;
        this.diskGb = diskGb;
        this.options = options;
        this.progress = progress;
        graph = new Graph(Estate.of(topology));
        excerpt = given.orWholeIfUnlike();
        trace = excerpt.lines().stream()
                .map(line -> Copying.applyTo(line, catalog))
                .toList();
        spanS = excerpt.cycleS();
        usdWeight = 1 / options.policy().start(graph.estate, 0).usdPerValue();
    }

    public Advice advise() {
        Copying.checkFeeds(graph.estate, catalog);
        Map<String, Dataset> datasets = Dataset.readBy(trace, catalog, diskGb);
        if (datasets.isEmpty()) {
            throw new InvalidInputException(
                    "catalog",
                    "gives gb_per_day for no table that the trace reads. Add it, and check the inputs' names.");
        }
        List<Task> tasks = Task.of(trace, datasets);
        List<PricedTask> priced = List.of();
        List<Chosen> chosen = List.of();
        for (int round = 1; round <= ROUNDS; round++) {
            CopiesTrial trial = trial(List.of(round == 1 ? catalog : with(chosen)));
            rounds.add(trial);
            progress.accept("Round %d of %d: %.3f%% of the value %s with %,d copies"
                    .formatted(
                            round,
                            ROUNDS,
                            trial.summary.missedPercent(),
                            trial.summary.missWord(),
                            round == 1 ? catalog.copies().size() : chosen.size()));
            priced = price(tasks, new Random(round));
            chosen = select(priced, spanS);
        }

        progress.accept("Checking on traffic that the copies were not chosen for");
        List<List<Chosen>> byOtherParts = new ArrayList<>();
        for (int part = 0; part < PARTS; part++) {
            byOtherParts.add(selectWithout(priced, part));
        }
        AdviceFindings findings = new AdviceFindings(graph, catalog, excerpt, trace, spanS, usdWeight, diskGb);
        List<CopiesTrial> checks = check(chosen, byOtherParts, List.of());
        Catalog advised = with(chosen);
        List<Copy> spared = new SparedCopies(graph.estate, catalog, advised, diskGb, excerpt.missedTables())
                .choose(
                        rounds.get(0),
                        more -> findings.isWorse(checks.get(0), trial(List.of(SparedCopies.with(advised, more)))));
        List<CopiesTrial> last = spared.isEmpty() ? checks : check(chosen, byOtherParts, spared);
        return findings.advice(
                chosen.stream()
                        .filter(one -> !SparedCopies.displace(spared, one.copy()))
                        .toList(),
                spared,
                rounds.get(0),
                last.get(0),
                last.get(1));
    }

    /** The fitted trial, and then the predicted one. */
    private List<CopiesTrial> check(List<Chosen> chosen, List<List<Chosen>> byOtherParts, List<Copy> spared) {
        return Stream.of(List.of(chosen), byOtherParts)
                .parallel()
                .map(parts -> trial(parts.stream()
                        .map(part -> SparedCopies.with(with(part), spared))
                        .toList()))
                .toList();
    }

    /** Each task meets the prices of one of the rounds, and the later ones more often. */
    private List<PricedTask> price(List<Task> tasks, Random random) {
        record Draw(Task task, CopiesTrial round) {}
        List<Draw> draws = new ArrayList<>();
        for (Task task : Task.sample(tasks, Math.min(MOST_TASKS, MOST_TASKS_BY_SITES / graph.sites), random)) {
            int round = 0;
            for (double left = random.nextDouble() - weight(0); left > 0 && round + 1 < rounds.size(); ) {
                left -= weight(++round);
            }
            draws.add(new Draw(task, rounds.get(round)));
        }
        return draws.parallelStream()
                .map(draw -> new PricedTask(
                        draw.task(),
                        graph,
                        draw.round().prices,
                        draw.round().pricedAtS(draw.task().line()),
                        usdWeight))
                .toList();
    }

    private List<Chosen> selectWithout(List<PricedTask> priced, int part) {
        double fromS = trace.get(part * trace.size() / PARTS).atS();
        double toS = trace.get(Math.min(trace.size() - 1, (part + 1) * trace.size() / PARTS))
                .atS();
        List<PricedTask> others = priced.stream()
                .filter(one -> one.task.line().atS() < fromS || one.task.line().atS() > toS)
                .toList();
        return select(others, spanS * (PARTS - 1) / PARTS);
    }

    private List<Chosen> select(List<PricedTask> priced, double overS) {
        double[] meanPrices = new double[graph.estate.resourceCount()];
        for (int round = 0; round < rounds.size(); round++) {
            double[] prices = rounds.get(round).prices.meanPrices();
            for (int resource = 0; resource < prices.length; resource++) {
                meanPrices[resource] += weight(round) * prices[resource];
            }
        }
        return Selection.of(priced, graph, new Feeds(graph, meanPrices, usdWeight, overS), catalog, diskGb);
    }

    /** They add up to 1. */
    private double weight(int round) {
        double total = FIRST_ROUND_WEIGHT + rounds.size() * (rounds.size() - 1) / 2.0;
        return (round == 0 ? FIRST_ROUND_WEIGHT : round) / total;
    }

    private CopiesTrial trial(List<Catalog> catalogs) {
        return new CopiesTrial(topology, trace, options, catalogs);
    }

    private Catalog with(List<Chosen> chosen) {
        return catalog.withCopies(Stream.concat(chosen.stream().map(Chosen::copy), Copying.unsized(catalog).stream())
                .toList());
    }
}
