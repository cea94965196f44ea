package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one stage asks of Tollgate: the inputs of works to run, or of outputs to fetch, and a planned time. */
final class Demand {
    /** Anything smaller is declared as this, so that a few more rows need no stage of their own. */
    private static final double LEAST_GB = 8e-6;

    /** Spark's own steps around the smallest job. */
    private static final double LEAST_DURATION_S = 0.5;

    /** To start a far task and hear from it, for its relay to learn of the lease, and to fetch a file. */
    private static final int ROUND_TRIPS = 3;

    /** Of a core, for the smallest work. */
    private static final double LEAST_BUSY = 0.1;

    private static final double SHORT_TASK_S = 1;

    /** A new shape often takes five times its estimate. */
    private static final double SHORT_NEW_TASK_S = SHORT_TASK_S / 5;

    private static final String HOME_GROUP = "home";

    /**
     * One work's inputs, by their places in the query.
     *
     * @param first that of its first shard, which has its cores and its output, or -1 if it has run. The other
     *     shards follow it.
     * @param vectors those that bring the deletion vectors in each folder
     * @param broadcasts those that bring each feed's rows from the driver's site
     * @param outputs for a work that has run, the one that fetches its output from each site
     */
    record Inputs(
            int first, Map<Folder, Integer> vectors, Map<Fragment, Integer> broadcasts, Map<String, Integer> outputs) {}

    final List<Input> inputs = new ArrayList<>();

    final Estimates estimates;
    private final double margin;
    private final boolean quoted;
    private final String home;
    private final Map<Work, Inputs> byWork = new LinkedHashMap<>();
    private final Map<String, Double> crossingGb = new HashMap<>();
    private final Map<String, Double> coresBySite = new HashMap<>();

    /** The inputs that had better be read where they are, by their places in the query. */
    private final Set<Integer> local = new HashSet<>();

    private double computeS;
    private double expectedCoreS;

    private Demand(Estimates estimates, double margin, boolean quoted) {
        this.estimates = estimates;
        this.margin = margin;
        this.quoted = quoted;
        home = estimates.home;
    }

    /** Of as many of the works as one query can name. Each size is declared as {@code margin} times its estimate. */
    static Demand of(List<Work> works, Estimates estimates, double margin) {
        return new Demand(estimates, margin, false).with(works);
    }

    /** For the bill alone. It has no cores, and has the large outputs too, which later stages will fetch. */
    static Demand toQuote(List<Work> works, Estimates estimates, double margin) {
        return new Demand(estimates, margin, true).with(works);
    }

    Set<Work> works() {
        return byWork.keySet();
    }

    Inputs of(Work work) {
        return requireNonNull(byWork.get(work));
    }

    Request request() {
        return new Request(inputs, local, estimates.limits.sites(), Map.of(), plannedS(), expectedCoreS, null);
    }

    double plannedS() {
        return durationS(computeS, estimates.limits.secondsFor(busiestLinkGb()));
    }

    /** Those that it asks for, by the site at which they are expected. */
    Map<String, Double> coresBySite() {
        return coresBySite;
    }

    /** {@code slots} are all that each site has, and {@code gbps} the whole of a link. */
    Forecast.Step step(Map<String, Integer> slots, double gbps) {
        Map<String, Double> slotS = new HashMap<>();
        Map<String, Double> tasks = new HashMap<>();
        for (Work work : toRun()) {
            Estimates.Run run = estimates.of(work);
            slotS.merge(run.site(), estimates.slotS(work), Double::sum);
            tasks.merge(run.site(), (double) Math.max(run.cores(), usefulTasks(work)), Double::sum);
        }
        Map<String, Double> cores = new HashMap<>(coresBySite);
        cores.replaceAll(
                (site, all) -> Math.min(all, estimates.limits.coresBySite().getOrDefault(site, 1)));
        tasks.replaceAll((site, useful) -> Math.min(useful, slots.getOrDefault(site, 1)));
        return new Forecast.Step(
                slotS,
                cores,
                Math.max(plannedS(), estimates.timed ? longestS(slotS, cores) : 0),
                durationS(longestS(slotS, tasks), busiestLinkGb() * 8 / gbps));
    }

    private static double longestS(Map<String, Double> slotS, Map<String, Double> cores) {
        return slotS.entrySet().stream()
                .mapToDouble(site -> site.getValue() / cores.getOrDefault(site.getKey(), 1.0))
                .max()
                .orElse(0);
    }

    List<Work> toRun() {
        return works().stream().filter(work -> of(work).first() >= 0).toList();
    }

    /** How long it should take if it has links of that rate to itself. */
    double durationAloneS(double gbps) {
        return durationS(computeS, busiestLinkGb() * 8 / gbps);
    }

    /**
     * Its planned time, had it known what it would use. By the clock, a wait for Spark's scheduler would count as an overrun,
     * and raise the floors of all its tenant's queries.
     */
    double fullSpeedS() {
        double taskS = toRun().stream()
                .mapToDouble(work -> (estimates.timed
                                ? work.slotS
                                : work.coreS + estimates.of(work).waitS())
                        / estimates.of(work).cores())
                .max()
                .orElse(0);
        return durationS(taskS, estimates.limits.secondsFor(busiestLinkGb()));
    }

    int usefulTasks(Work work) {
        return Widths.usefulTasks(estimates.of(work));
    }

    /** Into how many tasks to divide a work whose cores can be taken back, so that few must be killed for that. */
    int shortTasks(Work work) {
        Estimates.Run run = estimates.of(work);
        return (int) Math.max(run.cores(), run.coreS() / (estimates.knows(work) ? SHORT_TASK_S : SHORT_NEW_TASK_S));
    }

    /** A task does not compute while it waits for bytes, so the times add up. */
    private double durationS(double taskS, double transferS) {
        return durationS(taskS, transferS, crossesSites());
    }

    private double durationS(double taskS, double transferS, boolean far) {
        return Math.max(LEAST_DURATION_S, taskS + transferS + (far ? ROUND_TRIPS * estimates.roundTripS : 0));
    }

    private double busiestLinkGb() {
        return crossingGb.values().stream().max(Double::compare).orElse(0.0);
    }

    /** A result's route can cross a site that has lost only its relay. */
    boolean avoidsLost(List<String> route) {
        return route.equals(estimates.living(route));
    }

    boolean crossesSites() {
        return !crossingGb.isEmpty();
    }

    int cores() {
        return toRun().stream().mapToInt(work -> estimates.of(work).cores()).sum();
    }

    private Demand with(List<Work> works) {
        for (Work work : works) {
            int most = (work.fragment.writesAt() == null ? 1 : 2)
                    + (work.made == null
                            ? inputsToRun(work)
                            : work.gbAbroad(home).size());
            if (!inputs.isEmpty() && inputs.size() + most > Query.MAX_INPUTS) {
                break;
            }
            byWork.put(work, work.made == null ? addToRun(work) : addToFetch(work));
        }
        return this;
    }

    private static int inputsToRun(Work work) {
        return work.shards().size() + work.vectors().size() + work.broadcasts().size();
    }

    private Inputs addToRun(Work work) {
        Estimates.Run run = estimates.of(work);
        boolean withOutput = quoted || run.makesLittle();
        double taskS = estimates.timed ? estimates.slotS(work) / run.cores() : run.taskS();
        computeS = Math.max(computeS, taskS);
        expectedCoreS += run.coreS();
        run.readGb().forEach(this::cross);
        if (withOutput && !run.site().equals(home)) {
            cross(run.site(), run.outputGb());
        }
        int first = inputs.size();
        // A floor holds no core for the round trips in which no task runs. Rounded up, it still starts as many tasks.
        double needed = estimates.sharesCores
                ? run.cores()
                        - 1
                        + Math.max(
                                LEAST_BUSY,
                                taskS / durationS(taskS, 0, !run.site().equals(home) || crossesSites()))
                : run.cores();
        coresBySite.merge(run.site(), needed, Double::sum);
        double cores = quoted ? 0 : needed;
        String tableSite = work.fragment.writesAt();
        if (work.shards().isEmpty() && tableSite == null) {
            add("final steps", List.of(home), 0, cores, null, List.of(home));
            return new Inputs(first, Map.of(), Map.of(), Map.of());
        }
        // Tollgate cannot weigh an output that it is not told of.
        boolean atHome = work.staysAtHome()
                || (!withOutput && run.site().equals(home) && work.part.steps().allows(home));
        List<String> only = atHome ? List.of(home) : work.part.steps().sites();
        String group = inputsToRun(work) > 1 || only != null || tableSite != null ? "join-" + first : null;
        boolean belongsAtItsData = estimates.belongsAtItsData(work);
        for (Shard shard : work.shards()) {
            boolean leads = inputs.size() == first;
            if (belongsAtItsData && estimates.copies(shard.folder()).contains(run.site())) {
                local.add(inputs.size());
            }
            inputs.add(new Input(
                    shard.folder().name() + "#" + inputs.size(),
                    estimates.copies(shard.folder()),
                    declared(estimates.readGb(shard)),
                    leads ? cores : 0,
                    leads && withOutput ? declared(run.outputGb()) : 0,
                    work.fragment.kind == Fragment.Kind.SPLIT && run.cores() > 1 && shard.canSplit(),
                    group,
                    estimates.living(Residency.of(shard.folder()).sites())));
        }
        Map<Folder, Integer> vectors = new HashMap<>();
        work.vectors()
                .forEach((folder, own) -> vectors.put(
                        folder,
                        add(
                                "deletion vectors",
                                estimates.copies(folder),
                                declared(Estimates.vectorGb(own)),
                                0,
                                group,
                                estimates.living(Residency.of(folder).sites()))));
        if (tableSite != null) {
            boolean leads = inputs.size() == first;
            inputs.add(new Input(
                    "written files#" + inputs.size(),
                    List.of(tableSite),
                    0,
                    leads ? cores : 0,
                    leads && withOutput ? declared(run.outputGb()) : 0,
                    false,
                    group,
                    List.of(tableSite)));
        }
        Map<Fragment, Integer> broadcasts = new HashMap<>();
        for (Fragment feed : work.broadcasts()) {
            List<String> allowed = estimates.living(feed.output().sites());
            broadcasts.put(
                    feed, add("broadcast rows", List.of(home), declared(estimates.madeGb(feed)), 0, group, allowed));
        }
        if (only != null) {
            add("its steps", List.of(home), 0, 0, group, estimates.living(only));
        }
        return new Inputs(first, vectors, broadcasts, Map.of());
    }

    /** They are inputs that must go home, since a result's route cannot be kept away from any site. */
    private Inputs addToFetch(Work work) {
        if (inputs.stream().noneMatch(input -> HOME_GROUP.equals(input.group()))) {
            add("gathering point", List.of(home), 0, 0, HOME_GROUP, List.of(home));
        }
        List<String> allowed = estimates.living(work.part.output().sites());
        Map<String, Integer> outputs = new HashMap<>();
        work.gbAbroad(home).forEach((site, gb) -> {
            cross(site, gb);
            outputs.put(site, add("finished output", List.of(site), declared(gb), 0, HOME_GROUP, allowed));
        });
        return new Inputs(-1, Map.of(), Map.of(), outputs);
    }

    private void cross(String site, double gb) {
        crossingGb.merge(site, gb, Double::sum);
    }

    private int add(
            String name,
            List<String> sites,
            double gb,
            double cores,
            @Nullable String group,
            @Nullable List<String> allowed) {
        inputs.add(new Input(name + "#" + inputs.size(), sites, gb, cores, 0, false, group, allowed));
        return inputs.size() - 1;
    }

    private double declared(double gb) {
        return Math.max(LEAST_GB, gb) * margin;
    }
}
