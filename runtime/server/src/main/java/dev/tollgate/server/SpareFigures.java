package dev.tollgate.server;

import static dev.tollgate.server.CellFigures.gauge;
import static dev.tollgate.server.CellFigures.point;

import dev.tollgate.server.http.Metrics;
import dev.tollgate.server.spare.AgentSpare;
import dev.tollgate.server.spare.DeadlineCounts;
import dev.tollgate.server.spare.SpareNotes;
import dev.tollgate.server.spare.Speeds;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.stream.Stream;

/** The metrics of floors, speeds and spare. */
final class SpareFigures {
    private SpareFigures() {}

    /** Every node has these. */
    static void register(Metrics metrics, Speeds speeds, SpareNotes notes) {
        DeadlineCounts counts = speeds.counts();
        metrics.gauge("speed_queries", "Queries whose speeds this node follows", speeds::queriesKept);
        metrics.gauge(
                "spare_notes_dropped",
                "Notes of granted spare that were lost for want of room, and so not charged",
                notes::dropped);
        metrics.counter(
                "deadline_admissions",
                "Admissions with a deadline given to this node's clients, repeats included",
                "reserved",
                DeadlineCounts.Reserved.values(),
                counts::of);
        metrics.counter(
                "deadline_misses",
                "Queries with a deadline that were rejected or gave up, repeats included",
                "cause",
                DeadlineCounts.Miss.values(),
                counts::of);
        metrics.counter(
                "speed_answers", "Speeds told to holders", "speed", DeadlineCounts.Granted.values(), counts::of);
        metrics.counter(
                "preemptible_admissions",
                "Admissions of preemptible work given to this node's clients, repeats included",
                "kind",
                DeadlineCounts.Yields.values(),
                counts::of);
        metrics.counter(
                "preemptions",
                "Answers that told a holder to stop its work, repeats included",
                "reason",
                DeadlineCounts.Stopped.values(),
                counts::of);
    }

    /** Only an agent has these. */
    static List<MetricSnapshot> of(AgentSpare.Figures figures) {
        return List.of(
                gauge(
                        "spare_serving",
                        "1 at the agent that shares out its site's spare",
                        Stream.of(point(figures.serves() ? 1 : 0, Labels.EMPTY))),
                gauge(
                        "spare_claims",
                        "Queries that ask this site for spare",
                        Stream.of(point(figures.claims(), Labels.EMPTY))),
                gauge(
                        "spare_in_use",
                        "Millicores or kbit/s granted above the floors",
                        figures.inUse().entrySet().stream()
                                .map(used -> point(used.getValue(), Labels.of("resource", used.getKey())))));
    }
}
