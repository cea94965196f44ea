package dev.tollgate.analysis.advice;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.advice.Candidate.Step;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Fills the disks greedily: again and again, the copy or the longer copy that saves most for each GB, net of its costs. */
final class Selection {
    /** Joins are priced again after the steps so far have grown by this share for each site: at once on a few sites. */
    private static final double STALE_SHARE_BY_SITE = 0.003;

    /** A copy, and what it saved when it was chosen, in the unit of a query's value. */
    record Chosen(Dataset dataset, Copy copy, double gain) {}

    private final Graph graph;
    private final Feeds feeds;
    private final Catalog catalog;
    private final double[] freeGb;
    private final Map<Dataset, Candidate> candidates = new LinkedHashMap<>();
    private final TreeSet<Step> steps = new TreeSet<>(
            Comparator.comparingDouble(Step::gainPerGb).thenComparingInt(step -> step.of().dataset.index));
    private final Map<List<Object>, Chosen> chosen = new LinkedHashMap<>();
    /** Joins whose gains are only estimated, since a copy came. */
    private final Set<PricedTask> stale = new LinkedHashSet<>();

    private Selection(Graph graph, Feeds feeds, Catalog catalog, double diskGb) {
        this.graph = graph;
        this.feeds = feeds;
        this.catalog = catalog;
        freeGb = new double[graph.sites];
        Arrays.fill(freeGb, diskGb);
    }

    /** The best first, and so each after the copy that feeds it. The catalog's own copies only spare the first fill. */
    static List<Chosen> of(List<PricedTask> tasks, Graph graph, Feeds feeds, Catalog catalog, double diskGb) {
        return new Selection(graph, feeds, catalog, diskGb).fill(tasks);
    }

    private List<Chosen> fill(List<PricedTask> tasks) {
        tasks.forEach(this::register);
        tasks.parallelStream().forEach(task -> task.price(this::sources));
        tasks.forEach(task -> count(task, 1));
        candidates.values().forEach(this::reconsider);
        for (int taken = 0; !steps.isEmpty(); ) {
            int last = taken + 1 + (int) (taken * STALE_SHARE_BY_SITE * graph.sites);
            while (taken < last && !steps.isEmpty()) {
                taken += tryBest() ? 1 : 0;
            }
            priceStaleJoins();
        }
        return List.copyOf(chosen.values());
    }

    private void register(PricedTask task) {
        task.task.reads().stream()
                .filter(Task.Read::canUseCopy)
                .map(Task.Read::dataset)
                .distinct()
                .forEach(dataset -> candidates
                        .computeIfAbsent(dataset, unused -> new Candidate(dataset, graph, feeds, catalog))
                        .tasks
                        .add(task));
    }

    private List<String> sources(Task.Read read) {
        return read.canUseCopy()
                ? candidate(read).sitesWith(requireNonNull(read.dataset()).sizes[read.size()])
                : read.homes();
    }

    /** Since a step was worked out, others may have taken its gain, its disk or its feed's links. */
    private boolean tryBest() {
        Candidate candidate = steps.last().of();
        candidate.route(feeds);
        reconsider(candidate);
        if (steps.isEmpty() || steps.last().of() != candidate) {
            return false;
        }
        take(steps.last());
        candidate.route(feeds);
        reconsider(candidate);
        return true;
    }

    private void take(Step step) {
        Candidate candidate = step.of();
        Dataset dataset = candidate.dataset;
        int had = candidate.days[step.site()];
        int days = dataset.sizes[step.size()];
        List<Object> key = List.of(dataset, step.site());
        Chosen before = chosen.get(key);
        List<String> route = before == null
                ? feeds.open(dataset, candidate.routes, step.site())
                : before.copy().route();
        Copy copy = new Copy(dataset.name, graph.name(step.site()), days, route);
        chosen.put(key, new Chosen(dataset, copy, step.gain() + (before == null ? 0 : before.gain())));
        candidate.days[step.site()] = days;
        freeGb[step.site()] -= (days - had) * dataset.gbPerDay;

        for (PricedTask task : candidate.tasks) {
            for (int index = 0; index < task.gains.length; index++) {
                Task.Read read = task.task.reads().get(index);
                if (read.dataset() == dataset && read.size() <= step.size() && dataset.sizes[read.size()] > had) {
                    serve(task, task.gains[index][step.site()]);
                }
            }
        }
    }

    private void serve(PricedTask task, float saved) {
        if (saved > 0) {
            count(task, -1);
            task.noteSaved(saved);
            count(task, 1);
        }
        if (task.gains.length > 1) {
            stale.add(task);
        }
    }

    private void priceStaleJoins() {
        List<PricedTask> tasks = new ArrayList<>(stale);
        stale.clear();
        tasks.forEach(task -> count(task, -1));
        tasks.parallelStream().forEach(task -> task.price(this::sources));
        tasks.forEach(task -> count(task, 1));
        tasks.stream()
                .flatMap(task -> task.task.reads().stream())
                .filter(Task.Read::canUseCopy)
                .map(this::candidate)
                .distinct()
                .forEach(this::reconsider);
    }

    private void count(PricedTask task, int sign) {
        for (int index = 0; index < task.gains.length; index++) {
            Task.Read read = task.task.reads().get(index);
            if (read.canUseCopy()) {
                candidate(read).count(read.size(), task.gains[index], sign);
            }
        }
    }

    private void reconsider(Candidate candidate) {
        if (candidate.best != null) {
            steps.remove(candidate.best);
        }
        candidate.findBest(freeGb);
        if (candidate.best != null) {
            steps.add(candidate.best);
        }
    }

    private Candidate candidate(Task.Read read) {
        return requireNonNull(candidates.get(read.dataset()));
    }
}
