package dev.tollgate.cli;

import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.analysis.bound.Hindsight;
import dev.tollgate.analysis.report.Periods;
import dev.tollgate.analysis.report.Recording;
import dev.tollgate.analysis.report.Report;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Replays one trace under several policies, and gathers what a report needs. */
final class Comparison {
    private final Topology topology;
    private final Estate estate;
    private final List<TraceLine> trace;
    private final Periods periods;

    Comparison(Topology topology, List<TraceLine> trace) {
        this.topology = topology;
        this.trace = trace;
        estate = Estate.of(topology);
        periods = Periods.of(trace);
    }

    Recording newRecording() {
        return new Recording(estate, periods);
    }

    /** Replays the rivals, by name, and works out the bound. */
    Report report(String title, Recording.Run subject, Map<String, ReplayOptions> rivals) {
        System.err.println("Replaying " + String.join(", ", rivals.keySet()) + " for the report...");
        List<Recording.Run> runs = new ArrayList<>(List.of(subject));
        runs.addAll(rivals.entrySet().parallelStream()
                .map(rival -> replay(rival.getKey(), rival.getValue()))
                .toList());
        Bound bound = new Hindsight().bound(estate, trace, BoundCommand::showProgress);
        return new Report(title, periods, runs, bound);
    }

    static ReplayObserver into(Recording recording, ReplayObserver also) {
        return new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                also.decided(line, decision, atS);
                recording.decided(line, decision);
            }

            @Override
            public double samplePeriodS() {
                return recording.samplePeriodS();
            }

            @Override
            public void sampled(double atS, CapacityView view) {
                recording.sampled(atS, view);
            }
        };
    }

    private Recording.Run replay(String policy, ReplayOptions options) {
        Recording recording = newRecording();
        ReplaySummary summary = Replay.run(topology, trace, options, into(recording, ReplayObserver.NONE));
        System.err.printf("%s refuses %.3f%%%n", policy, summary.refusedPercent());
        return recording.finish(policy, summary);
    }
}
