package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Reasons;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.relay.RelayFault;
import dev.tollgate.spark.settings.Settings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.execution.SQLExecution$;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs fragments in stages, each under a lease of its own. A stage runs those works whose feeds are done, as many as fit.
 * If none is ready, it fetches what has been made. Nothing is held between stages, so statements cannot deadlock.
 */
final class QueryRun {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRun.class);

    /** Sizes vary a little from file to file, and from run to run. */
    private static final double FIRST_MARGIN = 1.05;

    /** When a relay refuses to move more than was declared, the query declares this much more, up to the most. */
    private static final double MARGIN_GROWTH = 4;

    private static final double MOST_MARGIN = 1000;

    /** What a full reservation may take of a site, so that it need not wait for an empty one. */
    private static final double SITE_SHARE = 0.5;

    /** Each work asks for the cores that would finish it in this much of the deadline, so that its floor is well under 1. */
    private static final double DEADLINE_SHARE = 0.25;

    /** A stage that is still too large, with one core and this much of its rate, is refused for another cause. */
    private static final double LEAST_RATE = 1.0 / 64;

    private final Statement statement;
    private final Application application;
    private final Settings settings;
    private final Progress progress;
    private final Admission admission;
    private final List<Fragment> fragments;
    private final boolean endAtHome;
    private final Executors.Pins pins;

    /** Sites and links that nothing can cross. A site that has only lost its executors can still be read. */
    private final Set<String> lost = new TreeSet<>();

    /** Those that a lease has once listed as down. Half a second's silence does that, so it is no proof of a loss. */
    private final Set<String> doubted = new TreeSet<>();

    private @Nullable Stage stage;
    private double margin = FIRST_MARGIN;
    private boolean succeeded;

    /** These two are halved while a stage is too large, as under a quota or beside another tenant's guarantee. */
    private int mostCores = Integer.MAX_VALUE;

    private double rate = 1;

    /** Each fragment comes after its feeds. With {@code endAtHome}, the caller's tasks will use the last stage's cores. */
    QueryRun(Statement statement, List<Fragment> fragments, boolean endAtHome) {
        this.endAtHome = endAtHome;
        this.statement = statement;
        this.fragments = fragments;
        application = statement.application;
        progress = statement.progress;
        admission = statement.admission;
        settings = application.settings;
        pins = application.executors.pins();
    }

    /** The last stage keeps its lease. Returns the cores that it has reserved at the driver's site. */
    int execute() {
        try {
            await(this::checkBill);
            while (!progress.isDone(fragments.get(fragments.size() - 1))) {
                Stage next = await(this::admitNext);
                Throwable fault = next.run();
                if (fault != null) {
                    recover(next, fault);
                }
            }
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
        succeeded = true;
        long millicores = requireNonNull(stage)
                .reservation
                .placement()
                .reserved()
                .millicores()
                .getOrDefault(settings.home(), 0L);
        return (int) Math.max(1, millicores / 1000);
    }

    /** For the jobs that read the result. */
    void cancelJobsOnLoss(String executionId) {
        String tag = SQLExecution$.MODULE$.executionIdJobTag(
                (org.apache.spark.sql.classic.SparkSession) statement.session, Long.parseLong(executionId));
        var unused = requireNonNull(stage)
                .reservation
                .lost()
                .thenAcceptAsync(
                        why -> application.context.cancelJobsWithTag(tag, "as Tollgate's lease was lost. " + why));
    }

    void release() {
        Stage last = stage;
        if (last != null) {
            application.inBackground(() -> last.release(succeeded));
        }
    }

    private <T> T await(Supplier<T> calls) {
        return Cancellation.during(application.context, () -> admission.throughOutages(calls));
    }

    private boolean checkBill() {
        Estimates estimates = estimates();
        List<Demand> all = new ArrayList<>();
        for (List<Work> rest = unfinished(); !rest.isEmpty(); ) {
            Demand some = Demand.toQuote(rest, estimates, margin);
            all.add(some);
            rest = rest.subList(some.works().size(), rest.size());
        }
        admission.checkBill(all.stream().filter(Demand::crossesSites).toList());
        return true;
    }

    private Stage admitNext() {
        if (stage != null) {
            // While it is held the estate is not idle, and prices could send the next stage by a dearer route.
            stage.release(true);
        }
        int rejections = 0;
        while (true) {
            unfinished().forEach(work -> work.forgetIfAt(lost));
            Estimates estimates = estimates();
            Demand demand = Demand.of(nextWorks(estimates), estimates, margin);
            // The caller's tasks cannot follow a speed.
            boolean canSlow = !(endAtHome && demand.works().containsAll(unfinished()));
            Double finishWithinS = canSlow ? finishWithinS(demand, estimates, rejections) : null;
            Reservation answer = admission.ask(demand, finishWithinS, canSlow, rejections);
            if (!(answer.record().decision() instanceof Decision.Rejection no)) {
                stage = new Stage(statement, pins, demand, answer);
                return stage;
            }
            if (isTooLarge(no) && (demand.cores() > 1 || rate > LEAST_RATE)) {
                mostCores = demand.cores() > 1 ? demand.cores() / 2 : mostCores;
                rate /= 2;
            } else if (admission.waitsOut(no, rejections) && (rejections == 0 || hasTimeFor(demand))) {
                rejections++;
            } else if (admission.hasBegun() && no.reason().equals(Reasons.UNREACHABLE) && lost.addAll(blockers(no))) {
                checkHome(admission.refusal(no));
            } else {
                throw admission.refusal(no);
            }
        }
    }

    private List<Work> nextWorks(Estimates estimates) {
        List<Work> ready = unfinished().stream().filter(progress::isReady).toList();
        return ready.isEmpty()
                ? unfinished().stream().filter(work -> work.made != null).toList()
                : estimates.limits.take(ready, estimates::of);
    }

    /** A stage that has missed its part of the time gets all that is left. */
    private @Nullable Double finishWithinS(Demand demand, Estimates estimates, int rejections) {
        Deadline deadline = admission.deadline();
        if (deadline == null) {
            return null;
        }
        double ownS = demand.works().stream()
                .mapToDouble(work -> Demand.of(List.of(work), estimates, margin).durationS())
                .sum();
        double allS = unfinished().stream()
                .mapToDouble(
                        work -> Demand.toQuote(List.of(work), estimates, margin).durationS())
                .sum();
        return deadline.forStage(demand.durationS(), rejections > 0 ? 1 : ownS / allS, System.nanoTime());
    }

    /** With a deadline only a floor is reserved, so full speed may take whole sites and links. */
    private Estimates estimates() {
        Deadline deadline = admission.deadline();
        Map<String, Integer> cores = application.awaitCores();
        cores.keySet().removeAll(lost);
        double gbps = application.narrowestGbps() * rate;
        double targetS = settings.targetS();
        if (deadline == null) {
            cores.replaceAll((site, all) -> (int) Math.max(1, all * SITE_SHARE));
            gbps *= settings.linkShare();
        } else {
            targetS = Math.min(targetS, deadline.seconds() * DEADLINE_SHARE);
        }
        return new Estimates(statement, new Limits(cores, mostCores, gbps, targetS), lost);
    }

    private static boolean isTooLarge(Decision.Rejection no) {
        return no.reason().equals(Reasons.NEVER_FITS) || (no.reason().equals(Reasons.OVER_QUOTA) && !no.retryable());
    }

    private static Collection<String> blockers(Decision.Rejection no) {
        return no.blockedBy().stream().map(Decision.Blocker::resource).toList();
    }

    /** A fault that no new doubt or loss explains is the query's own, so this cannot go on for ever. */
    private void recover(Stage failed, Throwable fault) {
        boolean explained = false;
        for (String down : failed.reservation.down()) {
            explained |= doubted.add(down) || lost.add(down);
        }
        for (String site : failed.resources()) {
            if (settings.sites().containsKey(site)
                    && !lost.contains(site)
                    && !application.relay(site).isAlive()) {
                explained |= lost.add(site);
            }
        }
        explained |= pins.lostAny();
        explained |= failed.wasStarved(fault) && hasTimeFor(failed.demand);
        if (RelayFault.isOverDeclared(fault) && margin < MOST_MARGIN) {
            margin *= MARGIN_GROWTH;
            explained = true;
        }
        if (!explained) {
            throw ExceptionUtils.asRuntimeException(fault); // Callers catch Spark's checked exceptions by type.
        }
        checkHome(fault);
        LOG.warn(
                "Placing the rest of {} again. Silent: {}. Down: {}. Cause: {}",
                failed.reservation.id(),
                doubted,
                lost,
                fault.toString());
    }

    /** A stage has only its part of the statement's time, or a deadline that its tenant's default has set. */
    private boolean hasTimeFor(Demand demand) {
        Deadline deadline = admission.deadline();
        return deadline == null || deadline.leftS(System.nanoTime()) > demand.durationS();
    }

    private void checkHome(Throwable fault) {
        if (lost.contains(settings.home())) {
            throw new PlacementException(
                    "The query stopped, since " + settings.home() + ", the driver's site, is down.", fault);
        }
    }

    private List<Work> unfinished() {
        return fragments.stream()
                .flatMap(fragment -> progress.of(fragment).stream())
                .filter(work -> !work.fetched)
                .toList();
    }
}
