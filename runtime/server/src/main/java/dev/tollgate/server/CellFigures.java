package dev.tollgate.server;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.LocalReplica;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cell's metrics. Only its leader has them, so a sum over all nodes counts each cell once. */
final class CellFigures {
    private static final long TIMEOUT_MS = 1000;

    /** Each has up to seven series, and an estate may have tens of thousands. */
    private static final int MOST_QUOTAS = 1000;

    private final Estate estate;
    private final CellReport report;
    private final Labels cell;

    CellFigures(Estate estate, CellReport report) {
        this.estate = estate;
        this.report = report;
        cell = Labels.of("cell", estate.cells().get(report.cell()).name());
    }

    static CompletableFuture<List<MetricSnapshot>> gather(ClusterRouter cluster, @Nullable LocalReplica replica) {
        if (replica == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        replica.request(new Request.Report(), answer::complete);
        return answer.completeOnTimeout(
                        new Answer.Unavailable("The leader is busy."), TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenCompose(found -> found instanceof Answer.Reported reported
                        ? cluster.estateOf(reported.report())
                                .thenApplyAsync(estate -> new CellFigures(estate, reported.report()).all())
                        : CompletableFuture.completedFuture(List.of()));
    }

    List<MetricSnapshot> all() {
        int known = Math.min(estate.resourceCount(), report.reserved().length);
        BitSet leftOut = leastUsedQuotas(known);
        int[] owned = IntStream.of(estate.ownedBy(report.cell()))
                .filter(index ->
                        index < known && !leftOut.get(index) && estate.isOpen(index) && !estate.isLifted(index))
                .toArray();
        // Queries that began before a move stay on the resource's closed index.
        Map<String, Long> held = new TreeMap<>();
        for (int index = 0; index < known; index++) {
            if (concernsCell(index) && !leftOut.get(estate.successor(index))) {
                held.merge(estate.resource(estate.successor(index)).name(), report.reserved()[index], Long::sum);
            }
        }
        return List.of(
                ofCell("events", "Events in the cell's history", report.tally().events()),
                ofCell("live_queries", "Admitted queries whose lease is held", report.live()),
                ofCell("waiting_queries", "Queries that have no decision yet", report.waiting()),
                ofCell(
                        "quotas_left_out",
                        "Quotas that have no series, since there are too many",
                        leftOut.cardinality()),
                gauge(
                        "cell_date_doubt_seconds",
                        "From the earliest date that it may be to the latest",
                        Stream.of(point(dateDoubtS(), cell))),
                ofResources(
                        "capacity",
                        "Healthy millicores, kbit/s or thousandths",
                        owned,
                        index -> report.capacity()[index]),
                ofResources("configured", "The same, healthy or not", owned, this::configured),
                ofResources("held", "What is kept free for a waiting query", owned, index -> report.held()[index]),
                ofResources(
                        "protected", "What long floors leave to urgent queries", owned, i -> report.protectedRoom()[i]),
                ofResources("price", "The owner's present price", owned, index -> report.price()[index]),
                ofResources("reachable", "0 if its probes go unanswered", owned, i -> report.reachable()[i] ? 1 : 0),
                gauge(
                        "resource_reserved",
                        "What this cell's queries hold",
                        held.entrySet().stream()
                                .map(use -> point((double) use.getValue(), cell.add("resource", use.getKey())))),
                gauge(
                        "resource_lent",
                        "What the owner counts as out on loan",
                        report.loans().stream()
                                .filter(loan -> !leftOut.get(estate.resourceIndex(loan.resource())))
                                .map(loan -> point(
                                        (double) loan.amount(),
                                        cell.add("resource", loan.resource()).add("borrower", loan.borrower())))));
    }

    private boolean concernsCell(int index) {
        return report.reserved()[index] > 0
                || (estate.isOpen(index)
                        && !estate.isLifted(index)
                        && (estate.resource(index).owner() == report.cell() || report.borrowed()[index] > 0));
    }

    private BitSet leastUsedQuotas(int known) {
        return IntStream.range(0, known)
                .filter(index -> estate.resource(index).kind() == Resource.Kind.QUOTA && concernsCell(index))
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -report.reserved()[index] / Math.max(1, configured(index))))
                .skip(MOST_QUOTAS)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private double dateDoubtS() {
        return report.dateDoubtMs() == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : report.dateDoubtMs() / 1e3;
    }

    /** A draining site's data is still read, so the alerts must tell it from a retired one. */
    private double configured(int index) {
        Resource resource = estate.resource(index);
        int site = estate.siteIndex(resource.name());
        boolean drains = site != Estate.NONE && estate.site(site).state() == Site.State.DRAINING;
        return drains
                ? 1000.0 * estate.site(site).servers() * estate.site(site).coresPerServer()
                : (double) resource.capacity();
    }

    private MetricSnapshot ofCell(String name, String help, long value) {
        return gauge("cell_" + name, help, Stream.of(point((double) value, cell)));
    }

    private MetricSnapshot ofResources(String name, String help, int[] resources, IntToDoubleFunction value) {
        return gauge(
                "resource_" + name,
                help,
                IntStream.of(resources)
                        .mapToObj(index -> point(
                                value.applyAsDouble(index),
                                cell.add("resource", estate.resource(index).name()))));
    }

    static GaugeDataPointSnapshot point(double value, Labels labels) {
        return GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
    }

    static MetricSnapshot gauge(String name, String help, Stream<GaugeDataPointSnapshot> points) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("tollgate_" + name).help(help);
        points.forEach(gauge::dataPoint);
        return gauge.build();
    }
}
