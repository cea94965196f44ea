package dev.tollgate.relay;

import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.SharedLinks;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** What a relay sends on each link, in Prometheus' text form. As at other nodes, any token may read it. */
final class LinkMetrics {
    private static final String PREFIX = "tollgate_relay_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final SharedLinks links;
    private final Records records;

    LinkMetrics(SharedLinks links, Records records) {
        this.links = links;
        this.records = records;
        CounterWithCallback.builder()
                .name(PREFIX + "sent_bytes")
                .help("Bytes sent on a link, within a query's floor or from spare")
                .labelNames("link", "kind")
                .callback(callback -> links.figures().forEach(link -> {
                    callback.call((double) link.floorBytes(), link.link(), "floor");
                    callback.call((double) link.spareBytes(), link.link(), "spare");
                }))
                .register(registry);
        gauge("link_bytes_per_second", "A link's rate, or 0 until it is known", SharedLinks.Figures::bytesPerS);
        gauge("spare_up_to", "The share of a link up to which spare may fill it now", SharedLinks.Figures::spareUpTo);
    }

    void serve(HttpServerRequest request) {
        records.checkToken(Objects.requireNonNullElse(request.getHeader("Authorization"), ""))
                .map(accepted -> text())
                .onComplete(
                        text -> request.response()
                                .putHeader("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE)
                                .end(text),
                        fault -> ReadRefusal.send(
                                fault instanceof ReadRefusal
                                        ? fault
                                        : new ReadRefusal(
                                                503, "The cluster does not confirm the token: " + fault.getMessage()),
                                request.response()));
    }

    private Buffer text() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, registry.scrape());
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
        return Buffer.buffer(text.toByteArray());
    }

    private void gauge(String name, String help, ToDoubleFunction<SharedLinks.Figures> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames("link")
                .callback(callback ->
                        links.figures().forEach(link -> callback.call(value.applyAsDouble(link), link.link())))
                .register(registry);
    }
}
