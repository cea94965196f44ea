package dev.tollgate.spark.run;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Decision;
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
import org.apache.commons.lang3.exception.ExceptionUtils;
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

    /** When a relay refuses to move more than was declared, the stage declares its whole files, and then this much more each time. */
    private static final double MARGIN_GROWTH = 2;

    private static final double MOST_MARGIN = 64;

    /** What a stage may take of a site, so that it need not wait for an empty one. */
    private static final double SITE_SHARE = 0.5;

    /** A stage that is still too large, with one core and this much of its rate, is refused for another cause. */
    private static final double LEAST_RATE = 1.0 / 64;

    private final Statement statement;
    private final Application application;
    private final Settings settings;
    private final Progress progress;
    private final Admission admission;
    private final List<Fragment> fragments;
    private final Executors.Pins pins;

    /** Sites and links that nothing can cross. A site that has only lost its executors can still be read. */
    private final Set<String> lost = new TreeSet<>();

    /** Those that a lease has once listed as down. Half a second's silence does that, so it is no proof of a loss. */
    private final Set<String> doubted = new TreeSet<>();

    private @Nullable Stage stage;
    private double margin = FIRST_MARGIN;
    private boolean wholeFiles;

    /** These two are halved while a stage is too large. */
    private int mostCores = Integer.MAX_VALUE;

    private double rate = 1;

    /** Each fragment comes after its feeds. */
    QueryRun(Statement statement, List<Fragment> fragments) {
        this.statement = statement;
        this.fragments = fragments;
        application = statement.application;
        progress = statement.progress;
        admission = statement.admission;
        settings = application.settings;
        pins = application.executors.pins();
    }

    /** However it ends, it releases its lease. With {@code moreFollows} it waits for that, as it does between stages. */
    void execute(boolean moreFollows) {
        boolean succeeded = false;
        try {
            admission.await(this::checkBill);
            while (!progress.isDone(fragments.get(fragments.size() - 1))) {
                Stage next = admission.await(this::admitNext);
                Throwable fault = next.run();
                if (fault != null) {
                    recover(next, fault);
                } else {
                    margin = FIRST_MARGIN;
                    wholeFiles = false;
                }
            }
            succeeded = true;
        } finally {
            release(succeeded, moreFollows);
        }
    }

    private void release(boolean succeeded, boolean moreFollows) {
        Stage last = stage;
        if (last != null && succeeded && moreFollows) {
            releaseBeforeNext(last);
        } else if (last != null) {
            application.inBackground(() -> last.release(succeeded));
        }
    }

    private static void releaseBeforeNext(Stage ended) {
        if (!ended.release(true)) {
            throw new PlacementException("Tollgate cannot be reached, so the rest of the query may not run.");
        }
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
            releaseBeforeNext(stage);
        }
        int rejections = 0;
        while (true) {
            unfinished().forEach(work -> work.forgetIfAt(lost));
            Estimates estimates = estimates();
            Demand demand = Demand.of(nextWorks(estimates), estimates, margin);
            Reservation answer = admission.ask(demand.request(), rejections);
            if (!(answer.record().decision() instanceof Decision.Rejection no)) {
                stage = new Stage(statement, pins, demand, answer);
                return stage;
            }
            application.forgetTopology();
            if (!application.closedSites().equals(estimates.closedSites)) {
                continue; // Its planned time was for other transfers.
            }
            if (Admission.isTooLarge(no) && (demand.cores() > 1 || rate > LEAST_RATE)) {
                mostCores = demand.cores() > 1 ? demand.cores() / 2 : mostCores;
                rate /= 2;
            } else if (admission.waitsOut(no, rejections)) {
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

    private Estimates estimates() {
        Map<String, Integer> cores = application.awaitCores();
        cores.keySet().removeAll(lost);
        cores.replaceAll((site, all) -> (int) Math.max(1, all * SITE_SHARE));
        double gbps = application.narrowestGbps() * rate * settings.linkShare();
        return new Estimates(statement, new Limits(cores, mostCores, gbps, settings.targetS()), lost, wholeFiles);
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
        explained |= fault instanceof Work.LostOutput gone && gone.work.remake();
        if (RelayFault.isOverDeclared(fault) && margin < MOST_MARGIN) {
            margin *= wholeFiles ? MARGIN_GROWTH : 1;
            wholeFiles = true;
            explained = true;
        }
        if (!explained && !lost.addAll(RelayFault.suspects(fault, sitesWithoutSpark(failed)))) {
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

    /** Their relays have no address in the settings, so they cannot be asked whether they are alive. */
    private List<String> sitesWithoutSpark(Stage failed) {
        return failed.resources().stream()
                .filter(name -> !name.contains(">") && !settings.sites().containsKey(name))
                .toList();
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
