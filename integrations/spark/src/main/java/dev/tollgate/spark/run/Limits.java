package dev.tollgate.spark.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The most that one stage asks for, so that it fits an idle estate.
 *
 * @param coresBySite for each site that can run its tasks
 * @param cores over all sites
 * @param gbps between any two
 * @param targetS a work asks for the cores that would finish it in this time
 */
record Limits(Map<String, Integer> coresBySite, int cores, double gbps, double targetS) {
    Set<String> sites() {
        return coresBySite.keySet();
    }

    /** Half of the least, so that it fits anywhere beside another. */
    int coresOfOneWork() {
        int least = coresBySite.values().stream().min(Integer::compare).orElse(1);
        return Math.max(1, Math.min(cores, least / 2));
    }

    double secondsFor(double gb) {
        return gb * 8 / gbps;
    }

    /** Those that fit together, earliest first. It always takes the first. */
    <T> List<T> take(List<T> ready, Function<T, Estimates.Run> estimates) {
        List<T> taken = new ArrayList<>();
        Map<String, Integer> used = new HashMap<>();
        int total = 0;
        for (T work : ready) {
            Estimates.Run run = estimates.apply(work);
            boolean fits = total + run.cores() <= cores
                    && used.getOrDefault(run.site(), 0) + run.cores() <= coresBySite.getOrDefault(run.site(), 0);
            if (fits || taken.isEmpty()) {
                taken.add(work);
                used.merge(run.site(), run.cores(), Integer::sum);
                total += run.cores();
            }
        }
        return taken;
    }
}
