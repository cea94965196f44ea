package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Holder;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Urgency;
import dev.tollgate.spark.settings.Caller;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.settings.Terms;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a statement's calls to Tollgate. Its first stage may be refused. A later one that has lost its {@link Room} waits its turn. */
final class Admission {
    /** With a name for its holder, a lease that another caller ends keeps its room until its tasks have stopped. */
    private static final String HOLDER = "spark";

    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    /** A later stage's waits. The first is short, since only a rejection says that a site is down. The last repeats. */
    private static final List<Double> WAITS_S = List.of(5.0, 30.0, 300.0);

    /** A cluster whose line is full rejects at once, whatever the wait. */
    private static final Duration BETWEEN_ASKS = Duration.ofMillis(200);

    /** A quote is for the bill alone, so it asks for next to no bandwidth. */
    private static final double QUOTED_S = 86_400;

    /** With a deadline, a wait of 0 means as long as the deadline allows. */
    private static final double LEAST_WAIT_S = 0.5;

    /** As long as plain Spark waits for a core beside a task's data. See journal/spark-speed.md. */
    static final Duration LOCAL_WAIT = Duration.ofSeconds(3);

    final @Nullable Deadline deadline;
    final boolean preemptible;

    final Spending spending;

    private final Application application;
    private final Caller caller;

    private final String statementId = UUID.randomUUID().toString();
    private volatile @Nullable String lastId;
    private @Nullable Query lastAdmitted;
    private int asked;
    private boolean begun;

    Admission(Application application, SparkSession session) {
        this(application, Caller.of(session, application.settings));
    }

    Admission(Application application, Caller caller) {
        this.application = application;
        this.caller = caller;
        Account account = Account.of(application.context);
        spending = new Spending(caller.terms().maxUsd(), account);
        begun = DeltaCommits.anyWasMade();
        double withinS = caller.terms().finishWithinS();
        // What follows a commit must run, however late it is.
        deadline = withinS > 0 && !begun ? new Deadline(withinS, account.startNanos) : null;
        preemptible = caller.terms().preemptible() && !begun;
    }

    boolean isCapped() {
        return spending.isCapped();
    }

    boolean hasBegun() {
        return begun;
    }

    double value() {
        return caller.terms().value();
    }

    /** Whether a task may run on a query that names only a part of its core. A quota would count just that part. */
    boolean sharesCores() {
        return deadline != null && !application.hasCoreQuota(caller.tenant());
    }

    /** Null if its cores are reserved in full. */
    @Nullable
    Urgency urgency() {
        if (preemptible) {
            return Urgency.LAST;
        }
        return deadline == null ? null : new Urgency(caller.tenant(), deadline.dueNanos());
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

    /** Refuses now what a later stage would be refused for its bill. Returns the bill that it expects. */
    double checkBill(List<Demand> all) {
        double usd = 0;
        for (Demand demand : all) {
            Decision quote = quoteBill(demand.request(), usd);
            if (quote instanceof Decision.Admission yes) {
                usd += yes.placement().usd();
            } else if (quote instanceof Decision.Rejection no
                    && no.reason().equals(Reasons.OVER_BUDGET)
                    && !no.retryable()) {
                throw quotedRefusal(no);
            }
        }
        spending.expect(usd);
        return spending.spentUsd() + usd;
    }

    private Decision quoteBill(Request request, double usdBefore) {
        return BlockingClient.await(
                application.client.quote(query(request, QUOTED_S, 0, spending.leftUsdAfter(usdBefore))));
    }

    /** For a stage that has had each of its reads answered, so that no claim can be on its way. False if its lease has ended. */
    boolean countClaimsWhileHeld(Reservation stage) {
        QueryRecord now =
                BlockingClient.await(application.client.get(stage.id())).record();
        if (now == null || !now.held()) {
            return false;
        }
        spending.claimed(requireNonNullElse(requireNonNull(now.lease()).claimedUsd(), 0.0));
        return true;
    }

    /**
     * For a stage that has been released. If the answer to that was lost, relays may have claimed all that its query allowed.
     * A cluster of an earlier release never states the sum, so there it counts the margins.
     *
     * @param readers the sites whose relays it has used
     */
    void countClaimsAtEnd(Reservation stage, Set<String> readers) {
        spending.released(requireNonNull(stage.record().lease()), () -> {
            int level = BlockingClient.await(application.client.topology()).featureLevel();
            return Capability.CLAIMS_IN_ENDINGS.isIn(level) ? mostClaimsUsd(stage) : wholeMarginsUsd(stage, readers);
        });
    }

    private double mostClaimsUsd(Reservation stage) {
        return requireNonNull(requireNonNull(lastAdmitted).maxUsd())
                - stage.placement().usd();
    }

    private double wholeMarginsUsd(Reservation stage, Set<String> readers) {
        Query query = requireNonNull(lastAdmitted);
        Estate estate = application.estate();
        Allowances allowances = new Allowances(query, stage.placement(), 1);
        double usd = readers.stream()
                .mapToDouble(site -> Math.ceil(allowances.marginUsd(site, 1, estate) * 1e6) / 1e6)
                .sum();
        return Math.min(usd, mostClaimsUsd(stage));
    }

    Decision quote(Request request) {
        return BlockingClient.await(quote(request, null));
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
        double waitS = waitS(rejections);
        Request near = request.atItsData();
        Request anywhere = request.anywhere(application.settings.home());
        if ((rejections > 0 && deadline == null) || near.equals(anywhere)) {
            return submit(anywhere, waitS, null);
        }
        Double withinS = request.finishWithinS();
        return withinS == null ? nearFirst(near, anywhere, waitS) : nearWhileInTime(near, anywhere, waitS, withinS);
    }

    /**
     * Tollgate takes the best place that is free now. But stages are short, so a core beside the data is often free sooner than
     * the data could be moved, and a moved scan fills the links that other stages need.
     */
    private Reservation nearFirst(Request near, Request anywhere, double waitS) {
        double localS = Math.min(LOCAL_WAIT.toMillis() / 1e3, waitS / 2);
        long startNanos = System.nanoTime();
        Reservation answer = submit(near, localS, null);
        if (!(answer.record().decision() instanceof Decision.Rejection no)
                || no.reason().equals(Reasons.CANCELLED)) {
            return answer;
        }
        double leftS = waitS - Math.min(localS, (System.nanoTime() - startNanos) / 1e9);
        return submit(isBehindItsOwn(no) ? near : anywhere, leftS, null);
    }

    /** It waits beside its data for half of its slack. It then moves only if that gives it a floor, and staying does not. */
    private Reservation nearWhileInTime(Request near, Request anywhere, double waitS, double withinS) {
        double halfS = Math.max(LEAST_WAIT_S, (withinS - near.durationS()) / 2);
        double localS = waitS == 0 ? halfS : Math.min(waitS, halfS);
        long startNanos = System.nanoTime();
        Reservation answer = submit(near, localS, null);
        double waitedS = (System.nanoTime() - startNanos) / 1e9;
        Request moved = anywhere.withDeadline(Math.max(anywhere.durationS(), withinS - waitedS));
        if (answer.record().decision() instanceof Decision.Rejection no) {
            return no.reason().equals(Reasons.CANCELLED) || isBehindItsOwn(no)
                    ? answer
                    : submit(moved, waitS == 0 ? 0 : Math.max(LEAST_WAIT_S, waitS - waitedS), null);
        }
        // Tollgate admits on spare before the wait is over only if there is enough of it.
        Placement placement = answer.placement();
        if (placement.floor() > 0
                || waitedS < localS
                || isBehindItsOwn(
                        placement.parts().stream().map(Placement.Part::site).toList())) {
            return answer;
        }
        Reservation better;
        try {
            better = replace(answer, moved);
        } catch (RuntimeException fault) {
            var unused = answer.cancel();
            throw fault;
        }
        if (better == null) {
            return answer;
        }
        var unused = answer.completeUntimed(null);
        return better;
    }

    private boolean isBehindItsOwn(Decision.Rejection no) {
        return (no.reason().equals(Reasons.NO_CAPACITY) || no.reason().equals(Reasons.CONGESTED))
                && isBehindItsOwn(no.blockedBy().stream()
                        .map(Decision.Blocker::resource)
                        .filter(application.settings.sites()::containsKey)
                        .toList());
    }

    private boolean isBehindItsOwn(Collection<String> sites) {
        return application.runningQueries.get() > 1 && application.turnover.isAtAll(sites, System.nanoTime());
    }

    /**
     * Reserves the wide form of a stage, if that can start at once and costs no more than the narrow one. It would cost more
     * if only a site without the data had so many cores free. It asks for quotes first, which leave no rejection behind.
     */
    @Nullable
    Reservation tryWide(Request wide, Request narrow, @Nullable Reservation held) {
        var wideQuote = quote(wide, held);
        var narrowQuote = quote(narrow.withRoom(Map.of()), held);
        return BlockingClient.await(wideQuote) instanceof Decision.Admission more
                        && (more.placement().floor() == 0
                                || more.placement()
                                        .reserved()
                                        .millicores()
                                        .keySet()
                                        .containsAll(narrow.room().keySet()))
                        && (preemptible || more.placement().floor() > 0)
                        && BlockingClient.await(narrowQuote) instanceof Decision.Admission fewer
                        && more.placement().usd() <= fewer.placement().usd() * Spending.SAME_BILL
                ? atOnce(wide, held)
                : null;
    }

    /** Reserves it in place of that query, or returns null if it would have to wait, or to give up its floor. */
    @Nullable
    Reservation replace(@Nullable Reservation held, Request request) {
        boolean safe = request.finishWithinS() == null
                || (BlockingClient.await(quote(request, held)) instanceof Decision.Admission yes
                        && yes.placement().floor() > 0);
        return safe ? atOnce(request, held) : null;
    }

    /** For a stage that has its cores. The wait is short, since those are idle meanwhile. */
    @Nullable
    Reservation transfers(Request request) {
        return admitted(submit(request, WAITS_S.get(0), null));
    }

    private @Nullable Reservation atOnce(Request request, @Nullable Reservation held) {
        return admitted(submit(request, request.finishWithinS() == null ? 0 : LEAST_WAIT_S, held));
    }

    private @Nullable Reservation admitted(Reservation answer) {
        if (!(answer.record().decision() instanceof Decision.Rejection no)) {
            return answer;
        }
        if (no.reason().equals(Reasons.CANCELLED) || no.reason().equals(Reasons.NOT_HELD)) {
            throw refusal(no);
        }
        return null;
    }

    private CompletableFuture<Decision> quote(Request request, @Nullable Reservation held) {
        Query query = query(request, request.durationS(), 0, spending.leftUsdAfter(0));
        return application.client.quote(held == null ? query : query.withReplaces(held.id()));
    }

    private Reservation submit(Request request, double waitS, @Nullable Reservation held) {
        Double maxUsd = spending.forStage(() -> quoteBill(request, 0) instanceof Decision.Admission yes
                ? yes.placement().usd()
                : Double.POSITIVE_INFINITY);
        Query query = query(request, request.durationS(), waitS, maxUsd);
        asked++;
        lastId = query.id();
        Reservation answer;
        try {
            answer = BlockingClient.await(held == null ? application.client.reserveShared(query) : held.replace(query));
        } catch (TollgateException fault) {
            if (fault.status() == 0) {
                // It may have been admitted all the same. This name needs no wait for other submitters of the ID.
                var unused = application.client.cancelAs(Holder.NO_NAME, query.id());
            }
            throw fault;
        }
        if (answer.record().decision() instanceof Decision.Admission yes) {
            begun = true;
            lastAdmitted = query;
            application.admitted(answer);
            spending.admitted(yes.placement().usd());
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

    PlacementException quotedRefusal(Decision.Rejection no) {
        return new PlacementException(refused(no) + ")");
    }

    private String refused(Decision.Rejection no) {
        String late = deadline != null && no.retryable() ? deadline.cannotBeMet() + " " : "";
        return "Tollgate did not admit " + (begun ? "the rest of " : "") + "the query. " + late + no.message() + " ("
                + no.reason();
    }

    private Query query(Request request, double durationS, double waitS, @Nullable Double maxUsd) {
        Settings settings = application.settings;
        Terms terms = caller.terms();
        Map<String, String> labels = new HashMap<>(Map.of("engine", "spark", Holder.LABEL, HOLDER));
        labels.put("expected_core_s", String.format(Locale.ROOT, "%.3f", request.expectedCoreS()));
        labels.compute("job", (key, none) -> terms.job());
        String suffix = BlockingClient.await(application.client.idSuffix(settings.home()));
        return Query.builder(
                        caller.idPrefix() + "spark-" + statementId + "." + (asked + 1) + suffix,
                        durationS,
                        request.inputsAndRoom())
                .value(terms.value())
                .tenant(caller.tenant())
                .labels(labels)
                .resultSite(settings.home())
                .maxWaitS(waitS)
                .finishWithinS(request.finishWithinS())
                .preemptible(preemptible)
                .maxUsd(maxUsd)
                .leaseS(settings.leaseS())
                .computeSites(List.copyOf(request.computeSites()))
                .build();
    }
}
