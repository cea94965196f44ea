package dev.tollgate.server;

import static dev.tollgate.server.CellFigures.gauge;
import static dev.tollgate.server.CellFigures.point;

import dev.tollgate.server.spare.AgentSpare;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.stream.Stream;

/** An agent's metrics of its site's spare. */
final class SpareFigures {
    private SpareFigures() {}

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
