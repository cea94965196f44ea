package dev.tollgate.spark.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that a query has still to do, as steps that follow each other. The first is its next stage. */
record Forecast(List<Step> steps) {
    /**
     * @param slotS by site, the seconds for which its tasks keep slots
     * @param cores by site, those that it would ask for
     * @param plannedS on those cores and its share of the links
     * @param aloneS with the sites and links to itself
     */
    record Step(Map<String, Double> slotS, Map<String, Double> cores, double plannedS, double aloneS) {}

    double plannedS() {
        return steps.stream().mapToDouble(Step::plannedS).sum();
    }

    double aloneS() {
        return steps.stream().mapToDouble(Step::aloneS).sum();
    }

    /** By site, once the next stage has used so much. One that has passed its estimate is taken to need that excess again. */
    Map<String, Double> slotSAfter(Map<String, Double> usedS) {
        Map<String, Double> left = new HashMap<>(steps.get(0).slotS());
        usedS.forEach((site, used) -> left.put(site, Math.abs(left.getOrDefault(site, 0.0) - used)));
        later().forEach(step -> step.slotS().forEach((site, slotS) -> left.merge(site, slotS, Double::sum)));
        return left;
    }

    /** The cores that the later steps need at each site to keep their planned times. A floor reserves only a part of them. */
    Map<String, Double> laterPeaks() {
        Map<String, Double> peaks = new TreeMap<>();
        later().forEach(step -> step.cores().forEach((site, cores) -> peaks.merge(site, cores, Math::max)));
        return peaks;
    }

    /**
     * The whole cores that would do the later steps' work in the query's planned time. To reserve their peaks in full could
     * leave many cores idle for long, and with these the query takes at most about twice its time.
     */
    Map<String, Double> laterMeans() {
        Map<String, Double> means = laterPeaks();
        means.replaceAll((site, peak) -> {
            double slotS = later().stream()
                    .mapToDouble(step -> step.slotS().getOrDefault(site, 0.0))
                    .sum();
            return Math.max(1, Math.min(Math.floor(peak), Math.ceil(slotS / plannedS())));
        });
        return means;
    }

    private List<Step> later() {
        return steps.subList(1, steps.size());
    }
}
