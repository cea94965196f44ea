package dev.tollgate.testbed.load;

import java.util.List;
import java.util.Map;

/**
 * How the queries with deadlines fared. Each percentage is of all that they offered, so a refusal is a miss.
 *
 * @param outcomes counts
 * @param missedPercent of the value
 * @param lateWithFloorPercent of the value: those that held a floor, and missed all the same
 * @param openPercent of the value: those that were not yet due when the load ended, and so have not missed
 * @param workPercent of the core seconds: those that ended on time
 * @param openWorkPercent of the core seconds: those that were not yet due
 */
public record DeadlineReport(
        long queries,
        Map<String, Long> outcomes,
        double missedPercent,
        double lateWithFloorPercent,
        double openPercent,
        double workPercent,
        double openWorkPercent) {
    List<String> lines() {
        return List.of(
                "%,d queries had deadlines: %s.".formatted(queries, outcomes),
                "Of their value, %.2f%% missed, %.2f%% with a floor, and %.2f%% was not yet due. Of their work, %.1f%% was on time."
                        .formatted(missedPercent, lateWithFloorPercent, openPercent, workPercent));
    }
}
