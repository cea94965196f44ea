package dev.tollgate.spark.run;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Reasons;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.relay.RelayFault;
import dev.tollgate.spark.settings.Settings;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs fragments in stages, each under a lease of its own. A stage runs those works whose feeds are done, as many as fit.
 * If none is ready, it fetches what has been made. The first is admitted with room for the others, which take that over.
 */
final class QueryRun {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRun.class);

    private final Statement statement;
    private final Application application;
    private final Settings settings;
    private final Progress progress;
    private final Admission admission;
    private final List<Fragment> fragments;
    private final Executors.Pins pins;
    private final StageSizes sizes;
    private final Room room;

    /** Sites and links that nothing can cross. A site that has only lost its executors can still be read. */
    private final Set<String> lost = new TreeSet<>();

    /** Those that a lease has once listed as down. Half a second's silence does that, so it is no proof of a loss. */
    private final Set<String> doubted = new TreeSet<>();

    /** A stage that ran out of its part of the time gets all that is left. */
    private boolean ranOutOfTime;

    /** After a fault, it may be at a site that is lost, and tasks may still run in it. */
    private boolean roomIsSound = true;

    /** Each fragment comes after its feeds. */
    QueryRun(Statement statement, List<Fragment> fragments) {
        this.statement = statement;
        this.fragments = fragments;
        application = statement.application;
        progress = statement.progress;
        admission = statement.admission;
        room = statement.room;
        settings = application.settings;
        pins = application.executors.pins();
        sizes = new StageSizes(statement, fragments, lost);
    }

    /** If it succeeds, the statement's room still holds its last stage. */
    void execute(boolean moreFollows) {
        boolean succeeded = false;
        application.runningQueries.incrementAndGet();
        try {
            admission.await(this::checkPlan);
            while (!isDone()) {
                Stage next = admission.await(this::admitNext);
                if (next.reservation.placement().usd() == 0) {
                    admission.spending.endTurn();
                }
                statement.booking.follow(() -> sizes.forecast(next.demand), next);
                Throwable fault = next.run();
                if (fault != null) {
                    recover(next, fault);
                } else {
                    sizes.stageEnded();
                    room.stageEnded(next);
                    ranOutOfTime = false;
                }
                if (admission.isCapped() && (moreFollows || !isDone())) {
                    admission.await(() -> {
                        next.countClaims(fault == null);
                        return true;
                    });
                }
                admission.spending.endTurn();
                roomIsSound = fault == null;
            }
            succeeded = true;
        } finally {
            admission.spending.endTurn();
            application.runningQueries.decrementAndGet();
            if (!succeeded) {
                statement.giveUp();
            }
        }
    }

    private boolean isDone() {
        return progress.isDone(fragments.get(fragments.size() - 1));
    }

    private boolean checkPlan() {
        statement.booking.open(sizes);
        admission.checkBill(
                sizes.toQuote().stream().filter(Demand::crossesSites).toList());
        return true;
    }

    private Stage admitNext() {
        room.endBeside();
        if (!roomIsSound) {
            room.release();
        }
        Failable.run(() -> admission.spending.takeTurn(room::release));
        Stage stage = tryWide();
        if (stage == null && room.reservation() != null) {
            Demand demand = sizes.narrow();
            stage = new Takeover(statement, pins).start(demand, request(demand));
        }
        if (stage != null) {
            return stage;
        }
        room.release();
        return queue();
    }

    /** The application's queries get equal shares of each site. */
    private @Nullable Stage tryWide() {
        StageSizes.Choice choice =
                sizes.wide(1.0 / application.runningQueries.get(), admission.deadline != null || admission.preemptible);
        if (choice == null) {
            return null;
        }
        // It may fill a site, so there its own cores are its room. The quote shows whether they are where they were
        // expected.
        Request wide = request(choice.wide()).atItsData();
        Map<String, Double> elsewhere = new HashMap<>(wide.room());
        elsewhere
                .entrySet()
                .removeIf(site -> site.getValue() <= choice.wide().coresBySite().getOrDefault(site.getKey(), 0.0));
        Reservation answer = admission.tryWide(wide.withRoom(elsewhere), request(choice.narrow()), room.reservation());
        return answer == null ? null : begin(choice.wide(), answer);
    }

    private Stage begin(Demand demand, Reservation answer) {
        Stage stage = new Stage(statement, pins, demand, answer, null);
        room.pass(stage);
        return stage;
    }

    /** For the first stage, and for a later one whose statement holds nothing. */
    private Stage queue() {
        int rejections = 0;
        while (true) {
            Set<String> closedSites = application.closedSites();
            Demand demand = sizes.narrow();
            Request request = request(demand);
            Reservation answer = admission.ask(request, rejections);
            if (!(answer.record().decision() instanceof Decision.Rejection no)) {
                return begin(demand, answer);
            }
            application.forgetTopology();
            if (!application.closedSites().equals(closedSites)) {
                continue; // Its planned time was for other transfers.
            }
            if (Admission.isTooLarge(no) && (sizes.dropRoom(request) || sizes.halve(demand))) {
                continue;
            }
            Deadline deadline = admission.deadline;
            boolean getsMoreTime = deadline != null && no.retryable() && !ranOutOfTime;
            if (deadline != null && no.retryable() && deadline.leftS(System.nanoTime()) <= 0) {
                throw admission.hasBegun() ? deadline.missed(admission.refusal(no)) : admission.refusal(no);
            } else if (getsMoreTime || admission.waitsOut(no, rejections)) {
                ranOutOfTime |= getsMoreTime;
                rejections++;
            } else if (admission.hasBegun() && no.reason().equals(Reasons.UNREACHABLE) && lost.addAll(blockers(no))) {
                checkHome(admission.refusal(no));
            } else {
                throw admission.refusal(no);
            }
        }
    }

    private Request request(Demand demand) {
        return sizes.request(demand, ranOutOfTime);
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
        explained |= RelayFault.isOverDeclared(fault) && sizes.declareMore();
        Deadline deadline = admission.deadline;
        if (deadline != null && failed.reservation.gaveUp()) {
            if (ranOutOfTime || deadline.leftS(System.nanoTime()) <= 0) {
                throw deadline.missed(fault);
            }
            ranOutOfTime = true;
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
}
