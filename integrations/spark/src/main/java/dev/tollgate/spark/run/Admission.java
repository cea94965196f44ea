package dev.tollgate.spark.run;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.settings.Caller;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.settings.Terms;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Tollgate for each of a statement's stages. The first may be refused, and the others wait their turn. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    /** A later stage's waits. The first is short, since only a rejection says that a site is down. The last repeats. */
    private static final List<Double> WAITS_S = List.of(5.0, 30.0, 300.0);

    /** A cluster whose line is full rejects at once, whatever the wait. */
    private static final Duration BETWEEN_ASKS = Duration.ofMillis(200);

    /** A quote is for the bill alone, so it asks for next to no bandwidth. */
    private static final double QUOTED_S = 86_400;

    private final Application application;
    private final Caller caller;
    private final String statementId = UUID.randomUUID().toString();
    private volatile @Nullable String lastId;
    private int asked;
    private boolean begun;
    private double spentUsd;

    Admission(Application application, SparkSession session) {
        this.application = application;
        caller = Caller.of(session, application.settings);
        begun = DeltaCommits.anyWasMade();
    }

    boolean hasBegun() {
        return begun;
    }

    /** Makes calls to Tollgate, during which the statement can be cancelled. */
    <T> T await(Supplier<T> calls) {
        try {
            return Cancellation.during(
                    application.context, () -> Contact.during(this::probe, Application.BETWEEN_PROBES, calls));
        } catch (TollgateException fault) {
            throw new PlacementException(
                    (fault.status() == 0
                                    ? "Tollgate cannot be reached, so the query may not run. "
                                    : "Tollgate answered: ")
                            + fault.getMessage(),
                    fault);
        } catch (InvalidInputException fault) {
            throw new PlacementException("Tollgate cannot take the query: " + fault.getMessage(), fault);
        }
    }

    /** Only its cell's leader can answer for a query. */
    private CompletableFuture<?> probe() {
        String id = lastId;
        return id == null ? application.client.topology() : application.client.get(id);
    }

    /** Refuses now what a later stage would be refused for its bill. */
    void checkBill(List<Demand> all) {
        double usd = spentUsd;
        for (Demand demand : all) {
            Decision quote = BlockingClient.await(application.client.quote(query(demand.request(), QUOTED_S, 0, usd)));
            if (quote instanceof Decision.Admission yes) {
                usd += yes.placement().usd();
            } else if (quote instanceof Decision.Rejection no
                    && no.reason().equals(Reasons.OVER_BUDGET)
                    && !no.retryable()) {
                throw new PlacementException(refused(no) + ")");
            }
        }
    }

    /**
     * Returns an admission or a rejection.
     *
     * @param rejections those that this stage has had
     */
    Reservation ask(Request request, int rejections) {
        if (rejections > 1) {
            LockSupport.parkNanos(BETWEEN_ASKS.toNanos());
        }
        Query query = query(request, request.durationS(), waitS(rejections), spentUsd);
        lastId = query.id();
        Reservation answer;
        try {
            answer = BlockingClient.await(application.client.reserveShared(query));
        } catch (TollgateException fault) {
            if (fault.status() == 0) {
                var unused = application.client.cancel(query.id()); // It may have been admitted all the same.
            }
            throw fault;
        }
        if (answer.record().decision() instanceof Decision.Admission yes) {
            begun = true;
            spentUsd += yes.placement().usd();
            LOG.info(
                    "{} runs with {} for ${}",
                    answer.id(),
                    yes.placement().reserved(),
                    yes.placement().usd());
        }
        return answer;
    }

    private double waitS(int rejections) {
        return begun
                ? WAITS_S.get(Math.min(rejections, WAITS_S.size() - 1))
                : caller.terms().maxWaitS();
    }

    /** Whether the stage should ask again. A site that stays silent through two waits is taken for lost. */
    boolean waitsOut(Decision.Rejection no, int rejections) {
        return begun && no.retryable() && (rejections == 0 || !no.reason().equals(Reasons.UNREACHABLE));
    }

    /** Whether a smaller one might be admitted, as under a quota or beside another tenant's guarantee. */
    static boolean isTooLarge(Decision.Rejection no) {
        return no.reason().equals(Reasons.NEVER_FITS) || (no.reason().equals(Reasons.OVER_QUOTA) && !no.retryable());
    }

    PlacementException refusal(Decision.Rejection no) {
        return new PlacementException(refused(no) + "; tollgate explain " + no.id() + ")");
    }

    private String refused(Decision.Rejection no) {
        return "Tollgate did not admit " + (begun ? "the rest of " : "") + "the query. " + no.message() + " ("
                + no.reason();
    }

    private Query query(Request request, double durationS, double waitS, double usdBefore) {
        Settings settings = application.settings;
        Terms terms = caller.terms();
        Map<String, String> labels = new HashMap<>(Map.of("engine", "spark"));
        labels.put("expected_core_s", String.format(Locale.ROOT, "%.3f", request.expectedCoreS()));
        labels.compute("job", (key, none) -> terms.job());
        String suffix = BlockingClient.await(application.client.idSuffix(settings.home()));
        return Query.builder(
                        caller.idPrefix() + "spark-" + statementId + "." + ++asked + suffix,
                        durationS,
                        request.inputs())
                .value(terms.value())
                .tenant(caller.tenant())
                .labels(labels)
                .resultSite(settings.home())
                .maxWaitS(waitS)
                .maxUsd(terms.maxUsd() == null ? null : Math.max(0, terms.maxUsd() - usdBefore))
                .leaseS(settings.leaseS())
                .computeSites(List.copyOf(request.computeSites()))
                .build();
    }
}
