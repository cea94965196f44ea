package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One query's reservation, and those that replace it when the query moves or grows. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    /** A query that has started has work to lose, so it waits at least this long to move or grow. */
    private static final double LEAST_WAIT_TO_REPLACE_S = 30;

    private final Application application;
    private final SparkSession session;
    private final List<String> ids = new ArrayList<>();
    private @Nullable Reservation held;

    Admission(Application application, SparkSession session) {
        this.application = application;
        this.session = session;
    }

    Reservation reservation() {
        return requireNonNull(held);
    }

    /** Returns once the demand is admitted, in place of any earlier one. */
    void obtain(Demand demand, Set<String> computeSites) {
        Reservation earlier = held;
        Query query = query(demand, computeSites, earlier != null);
        Reservation next;
        try {
            next = BlockingClient.await(
                    earlier == null ? application.client.reserveShared(query) : earlier.replace(query));
        } catch (TollgateException fault) {
            if (fault.status() == 0) {
                var unused = application.client.cancel(query.id()); // It may have been admitted all the same.
            }
            throw fault;
        }
        if (next.record().decision() instanceof Decision.Rejection no) {
            throw new PlacementException("Tollgate did not admit " + (earlier == null ? "" : "the rest of ")
                    + "the query. " + no.message() + " (" + no.reason() + "; tollgate explain " + no.id() + ")");
        }
        held = next;
        ids.add(next.id());
        LOG.info(
                "{} runs with {} for ${}",
                next.id(),
                next.placement().reserved(),
                next.placement().usd());
    }

    void complete(double gb, double coreS, Set<String> sites) {
        BlockingClient.await(reservation().complete(new Actual(gb, coreS, traffic(sites))));
    }

    void cancel() {
        if (held != null) {
            BlockingClient.await(held.cancel());
        }
    }

    /** The bytes on each link, under all its IDs. Null if a relay cannot say. */
    private @Nullable Map<String, Long> traffic(Set<String> sites) {
        Map<String, Long> bytes = new TreeMap<>();
        Settings settings = application.settings;
        try {
            for (String site : sites) {
                Relay relay = new Relay(settings.site(site).relay(), settings.credentials());
                for (String id : ids) {
                    Json.parseReply(relay.at("v1/queries/" + id + "/traffic").get(), Traffic.class)
                            .linkBytes()
                            .forEach((link, count) -> bytes.merge(link, count, Long::sum));
                }
            }
            return bytes;
        } catch (IOException fault) {
            LOG.warn("The bytes that {} moved are not known: {}", reservation().id(), fault.getMessage());
            return null;
        }
    }

    record Traffic(Map<String, Long> linkBytes) {}

    private Query query(Demand demand, Set<String> computeSites, boolean replacing) {
        Settings settings = application.settings;
        String tenant = setting("tenant");
        String maxUsd = setting("maxUsd");
        double maxWaitS = Settings.number("maxWaitSeconds", setting("maxWaitSeconds"), 10, 0, 86_400);
        Map<String, String> labels = new HashMap<>(Map.of("engine", "spark"));
        labels.put("expected_core_s", String.format(Locale.ROOT, "%.3f", demand.expectedCoreS));
        labels.compute("job", (key, none) -> setting("job"));
        return new Query(
                (tenant == null ? "" : tenant + ":") + "spark-" + UUID.randomUUID() + idSuffix(),
                demand.durationS,
                Settings.number("value", setting("value"), 1, 0, Query.MAX_VALUE),
                tenant == null ? application.context.sparkUser() : tenant,
                labels,
                settings.home(),
                replacing ? Math.max(LEAST_WAIT_TO_REPLACE_S, maxWaitS) : maxWaitS,
                maxUsd == null ? null : Settings.number("maxUsd", maxUsd, 0, 0, 1e15),
                settings.leaseS(),
                List.copyOf(computeSites),
                false,
                demand.inputs);
    }

    /** A replacement must have the home of the query that it replaces. */
    private String idSuffix() {
        return held == null
                ? BlockingClient.await(application.client.idSuffix(application.settings.home()))
                : held.id().substring(held.id().indexOf('@'));
    }

    /** One that an analyst may change with SET, or a thread for its own queries with a local property. */
    private @Nullable String setting(String key) {
        String own = application.context.getLocalProperty(Settings.PREFIX + key);
        return own != null ? own : session.conf().get(Settings.PREFIX + key, null);
    }
}
