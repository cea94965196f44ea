package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.sizing.Usage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.spark.sql.execution.LocalLimitExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.window.WindowGroupLimitExec;
import org.jspecify.annotations.Nullable;

/** What the rest of a query asks of Tollgate: the inputs of each work that is not done, and a planned time. */
final class Demand {
    /** For a shape that has not run: a core works through 50 MB a second. */
    private static final double DEFAULT_CORE_S_PER_GB = 20;

    /** Anything smaller is declared as this, so that a few more rows need no resize. */
    private static final double LEAST_GB = 8e-6;

    /** What a new shape is taken to make if it ends in a summary. */
    private static final double SUMMARY_GB = 64e-6;

    private static final double LEAST_DURATION_S = 0.5;
    private static final String HOME_GROUP = "home";

    /** Sizes vary a little from file to file, and from run to run. */
    private static final double MARGIN = 1.05;

    /**
     * One work's inputs, by their places in the query.
     *
     * @param first that of its first shard, which has its cores and its output. The other shards follow it.
     * @param broadcasts those that bring each feed's rows from the driver's site
     * @param outputs for a work that has run, the one that fetches its output from each site
     */
    record Inputs(int first, Map<Fragment, Integer> broadcasts, Map<String, Integer> outputs) {}

    final List<Input> inputs = new ArrayList<>();
    final double durationS;
    final double expectedCoreS;

    private final Application application;
    private final String home;
    private final Set<String> lost;
    private final Map<Work, Inputs> byWork = new HashMap<>();

    /** Nothing can be read from the {@code lost} sites. */
    Demand(Application application, List<Fragment> fragments, Set<String> lost) {
        this.application = application;
        home = application.settings.home();
        this.lost = lost;
        double computeS = 0;
        double total = 0;
        for (Fragment fragment : fragments) {
            double slowestS = 0;
            for (Work work : fragment.works) {
                if (work.made == null) {
                    double expected = expect(work).coreS();
                    slowestS = Math.max(slowestS, expected / addToRun(work));
                    total += expected;
                } else if (!work.fetched) {
                    addToFetch(work);
                }
            }
            computeS += slowestS;
        }
        expectedCoreS = total;
        durationS = Math.max(LEAST_DURATION_S, Math.max(computeS, transferS()));
    }

    Inputs of(Work work) {
        return requireNonNull(byWork.get(work));
    }

    /** Whether a size that is known by now is beyond what was admitted, or an output would cross a lost site. */
    boolean isOutgrown(Placement placement) {
        return byWork.entrySet().stream().anyMatch(entry -> {
            Work work = entry.getKey();
            Inputs own = entry.getValue();
            if (work.made == null) {
                return own.broadcasts().entrySet().stream()
                        .anyMatch(feed -> feed.getKey().isDone()
                                && madeGb(feed.getKey())
                                        > inputs.get(feed.getValue()).gb());
            }
            return !work.fetched && own.outputs().isEmpty() && exceedsOutput(work, own.first(), placement);
        });
    }

    /** The input's share at each site. */
    static Map<String, Double> shares(Placement placement, int input) {
        Map<String, Double> shares = new TreeMap<>();
        placement.parts().stream()
                .filter(part -> part.input() == input)
                .forEach(part -> shares.merge(part.site(), part.share(), Double::sum));
        return shares;
    }

    private boolean exceedsOutput(Work work, int input, Placement placement) {
        Map<String, Double> shares = shares(placement, input);
        boolean blocked = placement.parts().stream()
                .anyMatch(part -> part.input() == input && !Collections.disjoint(part.resultRoute(), lost));
        return blocked
                || gbBySite(work).entrySet().stream()
                        .anyMatch(made -> !made.getKey().equals(home)
                                && made.getValue()
                                        > shares.getOrDefault(made.getKey(), 0.0)
                                                * inputs.get(input).outputGb());
    }

    /** Returns its cores. */
    private int addToRun(Work work) {
        Usage expected = expect(work);
        // Each link has the whole planned time for its bytes, so a join must read from all its folders at once.
        long folders = work.shards.stream()
                .collect(Collectors.groupingBy(shard -> shard.scan().id(), Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(1L);
        double wanted = Math.max((double) folders, Math.ceil(expected.coreS() / application.settings.targetS()));
        int cores = (int) Math.max(1, Math.min(application.mostCores(), wanted));
        int first = inputs.size();
        Map<Fragment, Integer> broadcasts = new HashMap<>();
        byWork.put(work, new Inputs(first, broadcasts, Map.of()));
        if (work.shards.isEmpty()) {
            add("final steps", List.of(home), 0, cores, null, List.of(home));
            return cores;
        }
        Collection<Fragment> feeds = work.fragment.feeds.values();
        String group = work.shards.size() + feeds.size() > 1 ? "join-" + first : null;
        for (Shard shard : work.shards) {
            boolean leads = inputs.size() == first;
            inputs.add(new Input(
                    shard.folder().name() + "#" + inputs.size(),
                    copies(shard.folder()),
                    declared(application.columnShares.bytesRead(shard) / 1e9),
                    leads ? cores : 0,
                    leads ? declared(expected.movedGb()) : 0,
                    work.fragment.kind == Fragment.Kind.SPLIT && cores > 1 && shard.canSplit(),
                    group,
                    living(shard.folder().allowedSites())));
        }
        for (Fragment feed : feeds) {
            broadcasts.put(feed, add("broadcast", List.of(home), declared(madeGb(feed)), 0, group, living(null)));
        }
        return cores;
    }

    /** They are inputs that must go home, since a result's route cannot be kept away from a lost relay. */
    private void addToFetch(Work work) {
        Map<String, Integer> outputs = new HashMap<>();
        if (inputs.stream().noneMatch(input -> HOME_GROUP.equals(input.group()))) {
            add("gathering", List.of(home), 0, 0, HOME_GROUP, List.of(home));
        }
        gbBySite(work)
                .forEach((site, gb) ->
                        outputs.put(site, add("output", List.of(site), declared(gb), 0, HOME_GROUP, living(null))));
        byWork.put(work, new Inputs(-1, Map.of(), outputs));
    }

    /** Tollgate does not know of a site that has lost only its relay. */
    private @Nullable List<String> living(@Nullable List<String> allowed) {
        Collection<String> sites =
                allowed == null ? application.settings.sites().keySet() : allowed;
        return lost.isEmpty()
                ? allowed
                : sites.stream().filter(site -> !lost.contains(site)).toList();
    }

    private int add(
            String name,
            List<String> sites,
            double gb,
            int cores,
            @Nullable String group,
            @Nullable List<String> allowed) {
        inputs.add(new Input(name + "#" + inputs.size(), sites, gb, cores, 0, false, group, allowed));
        return inputs.size() - 1;
    }

    private List<String> copies(Settings.Folder folder) {
        List<String> living =
                folder.sites().stream().filter(site -> !lost.contains(site)).toList();
        if (living.isEmpty()) {
            throw new PlacementException("The query needs " + folder.name() + ", whose only copies are at "
                    + folder.sites() + ", which is down.");
        }
        return living;
    }

    /** A new shape is taken to keep all its rows unless it ends in a summary. If that is too little, it is resized. */
    private Usage expect(Work work) {
        SparkPlan plan = work.fragment.plan;
        Usage learned = application.sizes.estimate(work.fragment.shape, work.inputGb());
        boolean summary = plan instanceof BaseAggregateExec
                || plan instanceof LocalLimitExec
                || plan instanceof WindowGroupLimitExec
                || Fragments.gathers(plan);
        return learned != null
                ? learned
                : new Usage(
                        work.inputGb() * DEFAULT_CORE_S_PER_GB,
                        0,
                        summary
                                ? SUMMARY_GB
                                : work.shards.stream()
                                                .mapToLong(application.columnShares::bytesRead)
                                                .sum()
                                        / 1e9);
    }

    /** What it has made, or else is expected to. */
    private double madeGb(Fragment fragment) {
        return fragment.works.stream()
                .mapToDouble(work -> work.made == null
                        ? expect(work).movedGb()
                        : work.outputs().mapToLong(Work.Output::bytes).sum() / 1e9)
                .sum();
    }

    /** The time in which the bytes that must cross do so in the query's share of a link, if each runs at its data. */
    private double transferS() {
        Map<String, Double> gbBySite = new HashMap<>();
        Map<String, String> groupSites = new HashMap<>(Map.of(HOME_GROUP, home));
        inputs.stream().sorted(Comparator.comparingDouble(input -> -input.gb())).forEach(input -> {
            String copy = input.sites().contains(home) ? home : input.sites().get(0);
            String site = input.group() == null ? copy : groupSites.computeIfAbsent(input.group(), key -> copy);
            if (!input.sites().contains(site)) {
                gbBySite.merge(copy.equals(home) ? site : copy, input.gb(), Double::sum);
            }
            if (!site.equals(home)) {
                gbBySite.merge(site, input.outputGb(), Double::sum);
            }
        });
        double gb = gbBySite.values().stream()
                .mapToDouble(Double::doubleValue)
                .max()
                .orElse(0);
        return gb * 8 / (application.settings.linkShare() * application.narrowestGbps());
    }

    private static Map<String, Double> gbBySite(Work work) {
        Map<String, Double> gb = new TreeMap<>();
        work.outputs().forEach(output -> gb.merge(output.site(), output.bytes() / 1e9, Double::sum));
        return gb;
    }

    private static double declared(double gb) {
        return Math.max(LEAST_GB, gb * MARGIN);
    }
}
