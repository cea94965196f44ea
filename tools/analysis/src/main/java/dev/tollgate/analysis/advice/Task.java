package dev.tollgate.analysis.advice;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one query that must run at one site: a join, all of a {@code single_site} query, or one input.
 *
 * @param weight how many such tasks of the trace it stands for
 */
record Task(TraceLine line, List<Read> reads, double weight) {
    /** What a task can save grows more slowly than its bytes, since a refusal costs the same at any size. */
    private static final double IMPORTANCE_POWER = 0.7;

    /** A join's inputs must move, and others' need not. */
    private static final double JOIN_IMPORTANCE = 3;

    private static final int MOST_DRAWS = 8;

    /** @param size the least of the dataset's sizes that serves it */
    record Read(Input input, @Nullable Dataset dataset, int size) {
        /** Where it can be read without any copy. */
        List<String> homes() {
            return dataset == null ? input.sites() : dataset.entry.sites();
        }

        boolean canUseCopy() {
            return dataset != null && size < dataset.sizes.length && input.gb() > 0;
        }
    }

    /** Those that a copy could help, each with the weight 1. */
    static List<Task> of(List<TraceLine> trace, Map<String, Dataset> datasets) {
        List<Task> tasks = new ArrayList<>();
        for (TraceLine line : trace) {
            Query query = line.query();
            List<Task> own = new ArrayList<>();
            Map<String, Task> joins = new HashMap<>();
            for (Input input : query.inputs()) {
                String group = query.singleSite() ? "" : input.group();
                Task task = group == null ? null : joins.get(group);
                if (task == null) {
                    task = new Task(line, new ArrayList<>(2), 1);
                    own.add(task);
                    joins.put(group, task);
                }
                Dataset dataset = datasets.get(Catalog.normal(TableNames.of(query, input)));
                task.reads.add(new Read(input, dataset, dataset == null ? 0 : dataset.sizeFor(input)));
            }
            own.stream()
                    .filter(task -> task.reads.stream().anyMatch(Read::canUseCopy))
                    .forEach(tasks::add);
        }
        return tasks;
    }

    /**
     * About {@code count} tasks that stand for all. Most tasks move next to nothing, so a task's chance grows with its
     * bytes, and one that is drawn more than once is kept more than once, to be tried at several prices.
     */
    static List<Task> sample(List<Task> tasks, int count, Random random) {
        double total = tasks.stream().collect(Collectors.summingDouble(Task::importance));
        List<Task> sample = new ArrayList<>();
        for (Task task : tasks) {
            double expected = Math.min(MOST_DRAWS, count * task.importance() / total);
            for (int draws = (int) (expected + random.nextDouble()); draws > 0; draws--) {
                sample.add(new Task(task.line, task.reads, 1 / expected));
            }
        }
        return sample;
    }

    boolean isSplittable() {
        return reads.get(0).input().splittable() && !line.query().singleSite();
    }

    private double importance() {
        double gb = 0;
        for (Read read : reads) {
            gb += read.canUseCopy() ? read.input().gb() : 0;
        }
        return StrictMath.pow(gb, IMPORTANCE_POWER) * (reads.size() > 1 ? JOIN_IMPORTANCE : 1);
    }
}
