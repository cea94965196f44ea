package dev.tollgate.analysis.advice;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Fills the disks greedily: again and again, the copy or the longer copy that saves most for each GB, net of its costs. */
final class Selection {
    /** The first fill is weighed as if it had to be paid again so often. */
    private static final double PAYBACK_DAYS = 30;

    /** @param gain what it saved when it was chosen, in the unit of a query's value */
    record Chosen(Dataset dataset, Copy copy, double gain) {}

    private record Step(Candidate of, int site, int size, double gain, double gainPerGb) {}

    /** A dataset, with what copies of it would save and those that it has been given. */
    private final class Candidate {
        final Dataset dataset;
        final List<PricedTask> tasks = new ArrayList<>();
        /** By site and size: what the reads that need just that size would save. */
        final double[][] gains;

        final Map<String, Chosen> copies = new LinkedHashMap<>();
        Feeds.Routes routes;

        @Nullable
        Step best;

        Candidate(Dataset dataset) {
            this.dataset = dataset;
            gains = new double[graph.sites][dataset.sizes.length];
            routes = feeds.routes(dataset, dataset.entry.sites());
        }

        List<String> sitesWith(int days) {
            List<String> sites = new ArrayList<>(dataset.entry.sites());
            copies.values().stream()
                    .filter(one -> one.copy().days() >= days)
                    .forEach(one -> sites.add(one.copy().site()));
            return sites;
        }
    }

    private final Graph graph;
    private final Feeds feeds;
    private final Catalog catalog;
    private final double[] freeGb;
    private final Map<Dataset, Candidate> candidates = new LinkedHashMap<>();
    private final TreeSet<Step> steps = new TreeSet<>(
            Comparator.comparingDouble(Step::gainPerGb).thenComparingInt(step -> step.of().dataset.index));
    private final Map<List<Object>, Chosen> chosen = new LinkedHashMap<>();

    private Selection(Graph graph, Feeds feeds, Catalog catalog, double diskGb) {
        this.graph = graph;
        this.feeds = feeds;
        this.catalog = catalog;
        freeGb = new double[graph.sites];
        // A little is kept back, so that a sum taken in another order is within the budget too.
        Arrays.fill(freeGb, diskGb == Math.rint(diskGb) ? diskGb : diskGb * (1 - 1e-12));
    }

    /** The best first, and so each after the copy that feeds it. The catalog's own copies only spare the first fill. */
    static List<Chosen> of(List<PricedTask> tasks, Graph graph, Feeds feeds, Catalog catalog, double diskGb) {
        Selection selection = new Selection(graph, feeds, catalog, diskGb);
        tasks.forEach(selection::register);
        tasks.parallelStream().forEach(task -> task.price(selection::sources));
        tasks.forEach(task -> selection.count(task, 1, new LinkedHashSet<>()));
        selection.reconsider(selection.candidates.values());
        while (!selection.steps.isEmpty()) {
            selection.tryBest();
        }
        return List.copyOf(selection.chosen.values());
    }

    private void register(PricedTask task) {
        task.task.reads().stream()
                .filter(Task.Read::canUseCopy)
                .map(Task.Read::dataset)
                .distinct()
                .forEach(dataset -> candidates
                        .computeIfAbsent(dataset, Candidate::new)
                        .tasks
                        .add(task));
    }

    private List<String> sources(Task.Read read) {
        return read.canUseCopy()
                ? candidate(read).sitesWith(requireNonNull(read.dataset()).sizes[read.size()])
                : read.homes();
    }

    /** Since a step was worked out, others may have taken its disk or its feed's links. */
    private void tryBest() {
        Step step = steps.last();
        Candidate candidate = step.of();
        candidate.routes = feeds.routes(candidate.dataset, candidate.sitesWith(0));
        reconsider(List.of(candidate));
        if (step.equals(candidate.best)) {
            take(step);
        }
    }

    private void take(Step step) {
        Candidate candidate = step.of();
        Dataset dataset = candidate.dataset;
        String site = graph.name(step.site());
        Chosen before = candidate.copies.get(site);
        int had = before == null ? 0 : before.copy().days();
        int days = dataset.sizes[step.size()];
        List<String> route = before == null
                ? feeds.open(dataset, candidate.routes, step.site())
                : before.copy().route();
        Chosen after = new Chosen(
                dataset, new Copy(dataset.name, site, days, route), step.gain() + (before == null ? 0 : before.gain()));
        candidate.copies.put(site, after);
        chosen.put(List.of(dataset, site), after);
        freeGb[step.site()] -= (days - had) * dataset.gbPerDay;
        candidate.routes = feeds.routes(dataset, candidate.sitesWith(0));

        List<PricedTask> served = candidate.tasks.stream()
                .filter(task -> task.task.reads().stream()
                        .anyMatch(read -> read.dataset() == dataset
                                && read.size() <= step.size()
                                && dataset.sizes[read.size()] > had))
                .toList();
        Set<Candidate> changed = new LinkedHashSet<>(List.of(candidate));
        served.forEach(task -> count(task, -1, changed));
        served.parallelStream().forEach(task -> {
            if (task.gains.length == 1) {
                task.noteCopy(step.site());
            } else {
                task.price(this::sources);
            }
        });
        served.forEach(task -> count(task, 1, changed));
        reconsider(changed);
    }

    private void count(PricedTask task, int sign, Set<Candidate> changed) {
        for (int index = 0; index < task.gains.length; index++) {
            Task.Read read = task.task.reads().get(index);
            if (read.canUseCopy()) {
                Candidate candidate = candidate(read);
                changed.add(candidate);
                for (int site = 0; site < graph.sites; site++) {
                    candidate.gains[site][read.size()] += sign * task.gains[index][site];
                }
            }
        }
    }

    private void reconsider(Collection<Candidate> changed) {
        for (Candidate candidate : changed) {
            if (candidate.best != null) {
                steps.remove(candidate.best);
            }
            Step best = null;
            for (int site = 0; site < graph.sites; site++) {
                Step step = bestAt(candidate, site);
                best = best == null || (step != null && step.gainPerGb() > best.gainPerGb()) ? step : best;
            }
            candidate.best = best;
            if (best != null) {
                steps.add(best);
            }
        }
    }

    private @Nullable Step bestAt(Candidate candidate, int site) {
        Dataset dataset = candidate.dataset;
        Chosen held = candidate.copies.get(graph.name(site));
        double feed = candidate.routes.costs()[site];
        if (held == null && (feed == 0 || feed >= Graph.CLOSED)) {
            return null;
        }
        int had = held == null ? 0 : held.copy().days();
        int filled = Math.max(had, filledDays(dataset, site));
        Step best = null;
        double gain = 0;
        for (int size = 0; size < dataset.sizes.length; size++) {
            int days = dataset.sizes[size];
            double gb = (days - had) * dataset.gbPerDay;
            if (days > had && gb <= freeGb[site]) {
                gain += candidate.gains[site][size];
                double net = gain - feed * (1 + Math.max(0, days - filled) / PAYBACK_DAYS);
                double perGb = net / Math.max(gb, 1e-9);
                if (net > 1e-9 && (best == null || perGb > best.gainPerGb())) {
                    best = new Step(candidate, site, size, gain, perGb);
                }
            }
        }
        return best;
    }

    private int filledDays(Dataset dataset, int site) {
        return catalog.copies().isEmpty() ? 0 : Copying.daysAt(catalog, dataset.name, graph.name(site));
    }

    private Candidate candidate(Task.Read read) {
        return requireNonNull(candidates.get(read.dataset()));
    }
}
