package dev.tollgate.testbed.bench;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.BiConsumer;

/** What one cell would decide in virtual time, where speed costs nothing. */
final class Replays {
    private Replays() {}

    static void run(Topology topology, List<TraceLine> trace, BiConsumer<TraceLine, Decision> decided) {
        Replay.run(
                topology,
                trace,
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(1),
                new ReplayObserver() {
                    @Override
                    public void decided(TraceLine line, Decision decision, double atS) {
                        decided.accept(line, decision);
                    }
                });
    }

    /** Of the queries in the trial's timed part. */
    static double refusedPercent(Trial trial, Topology topology) {
        DoubleSummaryStatistics refused = new DoubleSummaryStatistics();
        run(topology, Drive.stream(trial.workload(topology)).toList(), (line, decision) -> {
            if (line.atS() >= trial.warmUpS) {
                refused.accept(decision instanceof Decision.Rejection ? 100 : 0);
            }
        });
        return refused.getAverage();
    }
}
