package dev.tollgate.spark.run;

import dev.tollgate.spark.plan.Fragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the works of a query's next stage, and how much to ask for them. */
final class StageSizes {
    /** The same works, with all the cores that they could use and with those that they need. */
    record Choice(Demand wide, Demand narrow) {}

    /** Sizes vary a little from file to file, and from run to run. */
    private static final double FIRST_MARGIN = 1.05;

    /** When a relay refuses to move more than was declared, the stage declares its whole files, and then this much more each time. */
    private static final double MARGIN_GROWTH = 2;

    private static final double MOST_MARGIN = 64;

    /** What a stage may take of a site, so that it need not wait for an empty one. */
    private static final double SITE_SHARE = 0.5;

    /** A stage may reserve more cores than it needs if it then ends in this time, which is half of the default wait. */
    private static final double BRIEF_S = 5;

    /** A stage that is still too large, with one core and this much of its rate, is refused for another cause. */
    private static final double LEAST_RATE = 1.0 / 64;

    /** Estimates err, so only a statement that needs this many times its deadline is refused on an idle estate. */
    private static final double HOPELESS = 2;

    private final Statement statement;
    private final Application application;
    private final List<Fragment> fragments;
    private final Set<String> lost;
    private double margin = FIRST_MARGIN;
    private boolean wholeFiles;

    /** These two are halved while a stage is too large. */
    private int mostCores = Integer.MAX_VALUE;

    private double rate = 1;

    /** Until that has made a stage too large. */
    private boolean holdsRoom = true;

    /** The caller adds to {@code lost} the sites and links that nothing can cross. */
    StageSizes(Statement statement, List<Fragment> fragments, Set<String> lost) {
        this.statement = statement;
        this.fragments = fragments;
        this.lost = lost;
        application = statement.application;
    }

    /** All that is still to do, for its bill. */
    List<Demand> toQuote() {
        return toQuote(unfinished(), estimates(SITE_SHARE));
    }

    private List<Demand> toQuote(List<Work> works, Estimates estimates) {
        List<Demand> all = new ArrayList<>();
        for (List<Work> rest = works; !rest.isEmpty(); ) {
            Demand some = Demand.toQuote(rest, estimates, margin);
            all.add(some);
            rest = rest.subList(some.works().size(), rest.size());
        }
        return all;
    }

    Demand narrow() {
        Estimates estimates = estimates(SITE_SHARE);
        return Demand.of(nextWorks(estimates), estimates, margin);
    }

    /**
     * With that share of each site, or null if it would gain nothing or keep others waiting. A new shape may be far slower
     * than its estimate, so it gets no more than half.
     *
     * @param givesBack whether the stage has a deadline or is preemptible, and so reserves at most a floor
     */
    @Nullable
    Choice wide(double share, boolean givesBack) {
        if (rate < 1) {
            return null;
        }
        Estimates estimates = estimates(Math.max(SITE_SHARE, share));
        List<Work> works = nextWorks(estimates);
        if (share > SITE_SHARE && !works.stream().allMatch(estimates::knows)) {
            return wide(SITE_SHARE, givesBack);
        }
        Demand narrow = Demand.of(works, estimates, margin);
        estimates.widen(works, cores(share));
        Demand wide = Demand.of(works, estimates, margin);
        boolean harmless = givesBack || wide.durationAloneS(application.narrowestGbps()) <= BRIEF_S;
        return harmless && wide.cores() > narrow().cores() ? new Choice(wide, narrow) : null;
    }

    /** That stage, and then the other works in the order in which their feeds will be done. */
    Forecast forecast(Demand stage) {
        Estimates estimates = stage.estimates;
        Map<String, Integer> slots = cores(1);
        double gbps = application.narrowestGbps();
        Map<Fragment, Integer> depths = new HashMap<>();
        for (Fragment fragment : fragments) {
            depths.put(
                    fragment,
                    fragment.feeds().stream()
                            .mapToInt(feed -> depths.getOrDefault(feed, 0) + 1)
                            .max()
                            .orElse(0));
        }
        List<List<Work>> steps = new ArrayList<>(List.of(List.copyOf(stage.works())));
        steps.addAll(unfinished().stream()
                .filter(work -> !stage.works().contains(work))
                .collect(Collectors.groupingBy(
                        work -> depths.getOrDefault(work.fragment, 0), TreeMap::new, Collectors.toList()))
                .values());
        return new Forecast(steps.stream()
                .flatMap(works -> toQuote(works, estimates).stream())
                .map(step -> step.step(slots, gbps))
                .toList());
    }

    /** By processor time, which a busy estate does not stretch. */
    boolean isHopelessWithin(double seconds) {
        Estimates estimates = estimates(SITE_SHARE);
        int slots = cores(1).values().stream().mapToInt(Integer::intValue).sum();
        double coreS = unfinished().stream()
                .filter(estimates::knows)
                .mapToDouble(work -> estimates.of(work).coreS())
                .sum();
        return coreS / slots > HOPELESS * seconds;
    }

    /** What that stage asks for, with room for the later ones, and with its part of the time unless it gets {@code allTheTime}. */
    Request request(Demand stage, boolean allTheTime) {
        Forecast forecast = forecast(stage);
        Deadline deadline = statement.admission.deadline;
        Map<String, Double> room = new TreeMap<>();
        if (holdsRoom && !statement.admission.preemptible) {
            room.putAll(deadline == null ? forecast.laterMeans() : forecast.laterPeaks());
            statement.sitesNeededLater().forEach(site -> room.putIfAbsent(site, 1.0));
            room.keySet().retainAll(stage.estimates.limits.sites());
        }
        Request full = stage.request().withRoom(room);
        if (deadline == null) {
            return full;
        }
        double share = allTheTime ? 1 : Math.min(1, full.durationS() / forecast.plannedS());
        return full.withDeadline(deadline.forStage(full.durationS(), share, System.nanoTime()));
    }

    /** After that stage was too large. False if it can be no smaller. */
    boolean halve(Demand refused) {
        if (refused.cores() <= 1 && rate <= LEAST_RATE) {
            return false;
        }
        mostCores = refused.cores() > 1 ? refused.cores() / 2 : mostCores;
        rate /= 2;
        return true;
    }

    /** After a stage was too large with its room. False if it had none. */
    boolean dropRoom(Request refused) {
        holdsRoom &= refused.room().isEmpty();
        return !refused.room().isEmpty();
    }

    /** After a stage read more than it had declared. False if it has too often. */
    boolean declareMore() {
        if (margin >= MOST_MARGIN) {
            return false;
        }
        margin *= wholeFiles ? MARGIN_GROWTH : 1;
        wholeFiles = true;
        return true;
    }

    void stageEnded() {
        margin = FIRST_MARGIN;
        wholeFiles = false;
    }

    private List<Work> nextWorks(Estimates estimates) {
        List<Work> ready =
                unfinished().stream().filter(statement.progress::isReady).toList();
        return ready.isEmpty()
                ? unfinished().stream().filter(work -> work.made != null).toList()
                : estimates.limits.take(ready, estimates::of);
    }

    private Estimates estimates(double siteShare) {
        unfinished().forEach(work -> work.forgetIfAt(lost));
        double gbps = application.narrowestGbps() * rate * application.settings.linkShare();
        Limits limits = new Limits(cores(siteShare), mostCores, gbps, application.settings.targetS());
        return new Estimates(statement, limits, lost, wholeFiles);
    }

    private Map<String, Integer> cores(double siteShare) {
        Map<String, Integer> cores = application.awaitCores();
        cores.keySet().removeAll(lost);
        cores.replaceAll((site, all) -> (int) Math.max(1, all * siteShare));
        return cores;
    }

    private List<Work> unfinished() {
        return fragments.stream()
                .flatMap(fragment -> statement.progress.of(fragment).stream())
                .filter(work -> !work.fetched)
                .toList();
    }
}
