package dev.tollgate.spark.run;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/** Shares out cores that a stage does not need, but that would end it sooner. */
final class Widths {
    /** A shorter task would spend most of its time in starting. */
    private static final double LEAST_TASK_S = 0.15;

    private Widths() {}

    static int usefulTasks(Estimates.Run run) {
        return (int) Math.min(run.mostTasks(), Math.ceil(run.withCores(1).taskS() / LEAST_TASK_S));
    }

    /** Each further core goes to the work whose tasks are longest, until its site has none left. */
    static <T> Map<T, Estimates.Run> widened(Map<T, Estimates.Run> runs, Map<String, Integer> coresBySite) {
        Map<T, Estimates.Run> wide = new HashMap<>(runs);
        Map<String, Integer> free = new HashMap<>(coresBySite);
        runs.values().forEach(run -> free.merge(run.site(), -run.cores(), Integer::sum));
        PriorityQueue<Map.Entry<T, Estimates.Run>> slowest = new PriorityQueue<>(
                Comparator.comparingDouble(work -> -work.getValue().taskS()));
        slowest.addAll(wide.entrySet());
        while (!slowest.isEmpty()) {
            Map.Entry<T, Estimates.Run> work = slowest.remove();
            Estimates.Run run = work.getValue();
            if (run.cores() < usefulTasks(run) && free.getOrDefault(run.site(), 0) > 0) {
                free.merge(run.site(), -1, Integer::sum);
                work.setValue(run.withCores(run.cores() + 1));
                slowest.add(work);
            }
        }
        return wide;
    }
}
