package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;

/**
 * Dashboards keep needing half of a site. Then batch, which is worth several of them, asks any cell
 * for a floor on most of that site. It must run on spare, and the next dashboard must still get its reservation.
 */
final class UrgentRoomIsKept {
    static final String CHECKED = "urgent room kept";

    /** Prices count in the usual value. This many queries make it 1, whatever the run's earlier values were. */
    private static final int ORDINARY_QUERIES = 400;

    private static final int DASHBOARDS = 15;

    private final Scheduler scheduler;
    private final FaultDice dice;
    private final RigidTrial trial;

    UrgentRoomIsKept(World world, FaultDice dice, Calls calls, Sharing sharing) {
        this.dice = dice;
        scheduler = world.scheduler();
        trial = new RigidTrial(this, "urgent", world, dice, calls, sharing);
    }

    /** The estate must be at rest, and have the default prices. False if it has no site or no tenants to try it with. */
    boolean check(Estate estate) {
        Resource site = trial.pickSite();
        if (site == null || trial.unguaranteed(site) < site.capacity() || limitsNewTenants(estate)) {
            return false;
        }
        Query batch = timed(trial.query(site, dice.scale(0.85, 0.95)), "batch", 100, dice.scale(100, 1000))
                .withValue(5);
        Query dashboard = timed(trial.query(site, 0.5), "dashboards", 1.5, 1.9);
        makeValuesOrdinary(site, batch, dashboard);
        // An idle estate has no prices.
        trial.admit(trial.query(site, 0.001).withMaxWaitS(5));
        for (int number = 0; number < DASHBOARDS; number++) {
            Query next = dashboard.withId(number + dashboard.id());
            submit(next, true);
            scheduler.runUntil(scheduler.now() + 2 * Scheduler.SECOND);
        }
        scheduler.runUntil(scheduler.now() + 3 * Scheduler.SECOND);
        trial.ask(batch, new Request.Submit(batch, Calls.SUBMIT_TIMEOUT_MS), answer -> {
            if (answer instanceof Answer.Recorded recorded
                    && !(recorded.record().decision() instanceof Decision.Admission admission
                            && admission.placement().floor() == 0)) {
                throw new Violation(
                        this, "batch should run on spare: " + recorded.record().decision());
            }
            return answer instanceof Answer.Recorded;
        });
        trial.awaitAnswers();
        trial.admit(dashboard.withFinishWithinS(null).withValue(1000).withMaxWaitS(5));
        trial.cancel(batch);
        trial.cancelAll();
        trial.awaitAnswers();
        return true;
    }

    private static boolean limitsNewTenants(Estate estate) {
        return estate.topology().tenants().stream()
                .anyMatch(tenant -> tenant.name().equals(TenantLimit.OTHERS));
    }

    private void makeValuesOrdinary(Resource site, Query... homeLike) {
        for (int number = 0; number < ORDINARY_QUERIES; number++) {
            for (Query like : homeLike) {
                submit(
                        RandomQueries.pinned(number + "tiny" + like.id(), site.name(), 0.001)
                                .withTenant("ordinary"),
                        false);
            }
            scheduler.runUntil(scheduler.now() + Scheduler.MILLISECOND);
        }
        trial.awaitAnswers();
    }

    /** It is completed after its planned time, or at once. */
    private void submit(Query query, boolean runs) {
        trial.ask(query, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().held()) {
                scheduler.after(runs ? Scheduler.micros(query.durationS()) : 0, () -> trial.cancel(query));
            }
            return answer instanceof Answer.Recorded;
        });
    }

    /** A tenant with no earlier runs asks for a floor of 1. */
    private static Query timed(Query query, String tenant, double durationS, double finishWithinS) {
        return query.toBuilder()
                .tenant(tenant)
                .durationS(durationS)
                .finishWithinS(finishWithinS)
                .build();
    }
}
