package dev.tollgate.kubernetes;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an operator sees of the controller: /metrics, /health and its failures. */
final class Metrics {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final String PREFIX = "tollgate.kubernetes.";
    private static final long BETWEEN_LOGS_NS = 1_000_000_000;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Counter failures = Counter.builder(PREFIX + "failures")
            .description("Calls to Kubernetes or Tollgate that failed, and will be tried again.")
            .register(registry);
    private final Timer delay = Timer.builder(PREFIX + "step.delay")
            .description("How long a Job that holds room waited for the controller's attention.")
            .serviceLevelObjectives(Duration.ofMillis(10), Duration.ofMillis(100), Duration.ofSeconds(1))
            .register(registry);
    private final AtomicLong loggedNs = new AtomicLong(System.nanoTime() - BETWEEN_LOGS_NS);

    void follow(Collection<JobKeeper> keepers, BooleanSupplier leads) {
        Gauge.builder(PREFIX + "leader", () -> leads.getAsBoolean() ? 1 : 0).register(registry);
        for (JobKeeper.Phase phase : JobKeeper.Phase.values()) {
            Gauge.builder(
                            PREFIX + "jobs",
                            () -> keepers.stream()
                                    .filter(keeper -> leads.getAsBoolean() && keeper.phase() == phase)
                                    .count())
                    .tag("phase", phase.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
    }

    void told(Events.Reason reason) {
        registry.counter(PREFIX + "events", "reason", reason.word).increment();
    }

    void delayed(long nanos) {
        delay.record(Duration.ofNanos(nanos));
    }

    /** In an outage every Job's step fails, so the log has one failure a second at most. */
    void failed(RuntimeException fault) {
        failures.increment();
        long now = System.nanoTime();
        long last = loggedNs.get();
        if (now - last >= BETWEEN_LOGS_NS && loggedNs.compareAndSet(last, now)) {
            LOG.warn("It will be tried again: {}", describe(fault));
            LOG.debug("Its cause:", fault);
        }
    }

    void serve(InetSocketAddress address, BooleanSupplier ready) throws IOException {
        HttpServer server = HttpServer.create(address, 0);
        server.createContext("/metrics", exchange -> answer(exchange, 200, registry.scrape()));
        server.createContext("/health", exchange -> {
            boolean watching = ready.getAsBoolean();
            answer(exchange, watching ? 200 : 503, watching ? "ok\n" : "Jobs and pods have not been listed yet.\n");
        });
        server.start();
    }

    /** The library's own message often names only the call. */
    private static String describe(Throwable fault) {
        Throwable root = fault;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        return root.equals(fault) ? fault.toString() : fault.getMessage() + " Its cause: " + root;
    }

    private static void answer(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
