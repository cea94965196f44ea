package dev.tollgate.server.http;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.QueryRecord;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a node counts, in Prometheus' text form. */
public final class Metrics {
    private static final String PREFIX = "tollgate_";
    private static final String ROUND = "renew_group";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Supplier<CompletableFuture<List<MetricSnapshot>>> cellFigures;
    private final Counter requests = counter("http_requests", "HTTP requests answered", "path", "status");
    private final Counter operations = counter("operations", "Ops answered, alone or in batches", "op", "status");
    private final Counter decisions =
            counter("decisions", "Decisions given to this node's clients, repeats included", "decision", "reason");
    private final Counter groupChanges =
            counter("group_leases", "Leases that rounds of groups have added, dropped or not renewed", "change");
    private final Histogram seconds = Histogram.builder()
            .name(PREFIX + "operation_seconds")
            .help("From an op's arrival at this node to its answer")
            .labelNames("op")
            .classicOnly()
            .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 2.5, 5, 10, 30)
            .withoutExemplars()
            .register(registry);

    // Finding a series by its labels costs several times as much as counting.
    private final Map<String, ByStatus> byPath = new ConcurrentHashMap<>();
    private final Map<Exchange.Op, OpSeries> byOp = new ConcurrentHashMap<>();
    private final Map<String, CounterDataPoint> byReason = new ConcurrentHashMap<>();

    /** The cell's figures are asked for at each scrape. */
    public Metrics(Supplier<CompletableFuture<List<MetricSnapshot>>> cellFigures) {
        this.cellFigures = cellFigures;
    }

    public void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(value.getAsDouble()))
                .register(registry);
    }

    /** A counter that is kept elsewhere, with one series for each of the label's values. */
    public <E extends Enum<E>> void counter(
            String name, String help, String label, E[] values, ToLongFunction<E> count) {
        counters(
                name,
                help,
                series -> {
                    for (E value : values) {
                        series.call(
                                (double) count.applyAsLong(value), value.name().toLowerCase(Locale.ROOT));
                    }
                },
                label);
    }

    /** Counters that are kept elsewhere, and listed at each scrape. */
    public void counters(String name, String help, Consumer<CounterWithCallback.Callback> list, String... labels) {
        CounterWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .callback(list)
                .register(registry);
    }

    void countRequest(String path, int status) {
        cached(byPath, path, this::seriesOfPath).count(status);
    }

    void countOp(Exchange.Op kind, Response response, long nanos) {
        OpSeries series = cached(byOp, kind, this::seriesOfOp);
        series.statuses.count(response.status());
        series.seconds.observe(nanos / 1e9);
        if (kind == Exchange.Op.SUBMIT && response.status() == 200 && response.body() instanceof QueryRecord record) {
            String reason = record.decision() instanceof Decision.Rejection rejection ? rejection.reason() : "";
            cached(byReason, reason, this::seriesOfReason).inc();
        }
    }

    void countRound(GroupRound round, Response response, long nanos) {
        operations.labelValues(ROUND, Integer.toString(response.status())).inc();
        seconds.labelValues(ROUND).observe(nanos / 1e9);
        if (response.body() instanceof GroupRenewal renewal) {
            groupChanges.labelValues("added").inc(round.add().size());
            groupChanges.labelValues("dropped").inc(round.drop().size());
            groupChanges.labelValues("not_renewed").inc(renewal.notRenewed().size());
        }
    }

    CompletableFuture<Response.Raw> scrape() {
        return cellFigures.get().thenApplyAsync(figures -> {
            List<MetricSnapshot> all = new ArrayList<>(figures);
            registry.scrape().forEach(all::add);
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            try {
                PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
            return new Response.Raw(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
        });
    }

    private ByStatus seriesOfPath(String path) {
        return new ByStatus(requests, path);
    }

    private OpSeries seriesOfOp(Exchange.Op kind) {
        String op = kind.name().toLowerCase(Locale.ROOT);
        return new OpSeries(new ByStatus(operations, op), seconds.labelValues(op));
    }

    private CounterDataPoint seriesOfReason(String reason) {
        return decisions.labelValues(reason.isEmpty() ? "admit" : "reject", reason);
    }

    /** Unlike {@code computeIfAbsent}, it takes no lock for a key that is second in its bin. */
    private static <K, V> V cached(Map<K, V> map, K key, Function<K, V> make) {
        V known = map.get(key);
        return known != null ? known : map.computeIfAbsent(key, make);
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private record OpSeries(ByStatus statuses, DistributionDataPoint seconds) {}

    /** The series of a counter that differ only in their last label. Nearly all counts are of a 200. */
    private static final class ByStatus {
        private final Counter counter;
        private final String label;
        private volatile @Nullable CounterDataPoint ok;

        ByStatus(Counter counter, String label) {
            this.counter = counter;
            this.label = label;
        }

        void count(int status) {
            CounterDataPoint series = status == 200 ? ok : null;
            if (series == null) {
                series = counter.labelValues(label, Integer.toString(status));
                if (status == 200) {
                    ok = series;
                }
            }
            series.inc();
        }
    }
}
