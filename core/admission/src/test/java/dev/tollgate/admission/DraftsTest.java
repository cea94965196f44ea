package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.attempts.Bulk;
import dev.tollgate.admission.attempts.Urgency;
import dev.tollgate.admission.scheduling.Drafts;
import dev.tollgate.admission.scheduling.Intake;
import dev.tollgate.admission.scheduling.Plan;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site of 1,000 cores beside a far larger one that has a guarantee, with the real planner on real threads. */
class DraftsTest implements Outbox {
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("ams", "eu", 100, 10), new Site("fra", "eu", 10_000, 10)),
            List.of(new Link("ams", "fra", 1, 0.01, 8)),
            List.of(
                    TenantLimit.named("limited").maxCores(100.0).build(),
                    TenantLimit.named("guaranteed")
                            .guaranteedCores(Map.of("fra", 1.0))
                            .build()));

    private final Ledger ledger = new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory());
    private final LeaderContext context =
            LeaderContext.open(ledger.apply(Batch.opening(1, 0)), "leader", Policies.named(Policies.DEFAULT), this, 0);
    private final ResourceState ams =
            context.states().get(context.states().estate().resourceIndex("ams"));
    private final Drafts drafts = new Drafts(context);

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}

    @Override
    public void sideBySide(int pieces, List<IntConsumer> hands) {
        IntStream.range(0, hands.size())
                .parallel()
                .forEach(hand -> IntStream.iterate(hand, piece -> piece < pieces, piece -> piece + hands.size())
                        .forEach(hands.get(hand)));
    }

    private static List<Attempt> queue(int length, double cores) {
        return IntStream.range(0, length)
                .mapToObj(place -> Query.of("q" + place, 10, List.of(Input.of(List.of("ams"), 1e-3 * place, cores))))
                .map(query -> new Attempt(query, 1, 0, 0, false))
                .toList();
    }

    @Test
    void eachDraftIsWhatOnePlannerWouldSay() {
        List<Attempt> due = queue(203, 1);
        drafts.make(due, Intake.TURN);
        for (int place = 0; place < due.size(); place++) {
            Verdict alone = context.pricing().newPlanner().plan(due.get(place).query, 1, context.states());
            assertThat(drafts.standing(place).verdict()).isEqualTo(alone);
        }
    }

    @Test
    void aQueryThatIsTooLateForAFloorIsDraftedNone() {
        Urgency late = new Urgency(-35_000_000, 40, 10, 10, 10);
        List<Attempt> due = queue(50, 1).stream()
                .map(one -> new Attempt(
                        one.query.withFinishWithinS(40.0),
                        Bulk.of(one.query),
                        1,
                        40,
                        late.submittedAt(),
                        0,
                        false,
                        late,
                        false))
                .toList();
        assertThat(drafts.make(due, Intake.TURN)).isTrue();
        assertThat(drafts.standing(1).verdict()).isInstanceOf(Verdict.Refuse.class);
        assertThat(placementOf(drafts.standing(1).onSpare()).floor()).isZero();
    }

    @Test
    void aDraftOnSpareHoldsOnlyWhileSpareReachesIt() {
        context.states().named("fra").setReachable(false);
        drafts.make(preemptible(60), Intake.TURN);
        assertThat(placementOf(drafts.standing(1).onSpare()).floor()).isZero();

        runOnSpareAtAms("rigid", 1000, false);
        assertThat(drafts.standing(1).onSpare()).isNull();
    }

    @Test
    void theLeaderAddsTheTenantsFairPartToWhatADraftFoundByRank() {
        context.states().named("fra").setReachable(false);
        runOnSpareAtAms("other", 5000, true);
        drafts.make(preemptible(60), Intake.TURN);
        assertThat(drafts.standing(1).onSpare()).isNotNull();

        runOnSpareAtAms(Query.DEFAULT_TENANT, 500, true);
        assertThat(drafts.standing(1).onSpare()).isNull();
        drafts.make(preemptible(0), Intake.TURN);
        assertThat(drafts.standing(1).onSpare())
                .as("with no wait, it is admitted anyway")
                .isNotNull();
    }

    private static List<Attempt> preemptible(double maxWaitS) {
        return queue(50, 1).stream()
                .map(one -> one.query.withPreemptible(true))
                .map(query -> new Attempt(query, Bulk.of(query), 1, maxWaitS, 0, 0, false, null, true))
                .toList();
    }

    /** At the best rank. */
    private void runOnSpareAtAms(String tenant, int cores, boolean canSlow) {
        Query query = Query.of(tenant, 100, List.of(Input.of(List.of("ams"), 0, cores)));
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "ams", List.of("ams"), List.of())),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                0,
                null,
                new Placement.Preemptible(0, canSlow));
        context.states()
                .spareDemand()
                .add(query.withTenant(tenant), placement, context.states().estate());
    }

    private static Placement placementOf(Plan plan) {
        return ((Verdict.Place) plan.verdict()).admission().placement();
    }

    @Test
    void aTenantsOwnBookingsFellItsDraftOnlyOnceItsQuotaIsShort() {
        drafts.make(ofTenant("limited", queue(50, 1)), Intake.TURN);
        ResourceState quota = context.states().named("cores:limited");
        quota.addBooked(99_000, 0);
        assertThat(drafts.standing(1)).isNotNull();
        quota.addBooked(1, 0);
        assertThat(drafts.standing(1)).isNull();
        assertThat(drafts.repriced(1)).isNull();
    }

    private static List<Attempt> ofTenant(String tenant, List<Attempt> queue) {
        return queue.stream()
                .map(one -> new Attempt(one.query.withTenant(tenant), 1, 0, 0, false))
                .toList();
    }

    @Test
    void aDraftFallsOnceAHundredthOfItsSiteIsBooked() {
        drafts.make(queue(50, 1), Intake.TURN);
        ams.addBooked(10_000, 0);
        assertThat(drafts.standing(1)).isNotNull();
        ams.addBooked(1, 0);
        assertThat(drafts.standing(1)).isNull();
    }

    @Test
    void nearTheTopItFallsSoonerAndAlwaysIfItNoLongerFits() {
        ams.addBooked(ams.capacity() - 8000, 0);
        context.states().get(context.states().estate().resourceIndex("fra")).setReachable(false);
        drafts.make(queue(50, 1), Intake.TURN);
        ams.addBooked(2000, 0);
        assertThat(drafts.standing(1).claims().size()).isPositive();
        ams.addBooked(1, 0);
        assertThat(drafts.standing(1)).isNull();

        ams.addBooked(-2001, 0);
        drafts.make(queue(50, 7.5), Intake.TURN);
        assertThat(drafts.standing(1).claims().size()).isPositive();
        ams.addBooked(1000, 0);
        assertThat(drafts.standing(1)).isNull();
    }

    @Test
    void aFallenDraftIsRepricedOnlyWhileItIsWithinAHundredthOfItsValueOfAFreshPlan() {
        List<Attempt> due = queue(203, 20);
        learnPricesAtAHalfFullSite(due);
        drafts.make(due, Intake.TURN);
        double drafted = costOf(drafts.standing(202).verdict());
        ams.addBooked(10_001, 0);
        int kept = 0;
        int dropped = 0;
        while (context.pricing().plan(due.get(202).query, 1, context.states()) instanceof Verdict.Place fresh) {
            assertThat(drafts.standing(202)).isNull();
            if (costOf(fresh) - drafted <= 0.01) {
                assertThat(costOf(drafts.repriced(202).verdict())).isCloseTo(costOf(fresh), within(1e-9));
                kept++;
            } else {
                assertThat(drafts.repriced(202)).isNull();
                dropped++;
            }
            ams.addBooked(1000, 0);
        }
        assertThat(drafts.repriced(202)).isNull();
        assertThat(List.of(kept, dropped)).allMatch(count -> count > 3);
    }

    @Test
    void draftsSeeNeitherBookingsNorLearningThatComeWhileTheyAreMade() {
        List<Attempt> due = queue(50, 20);
        learnPricesAtAHalfFullSite(due);
        ams.addBooked(350_000, 0);
        Verdict before = context.pricing().plan(due.get(1).query, 1, context.states());
        drafts.begin(due, Intake.TURN);
        ams.addBooked(100_000, 0);
        due.forEach(attempt -> context.pricing().planned(attempt.query, 1, before, new int[] {ams.index}, 20));
        drafts.finish();
        ams.addBooked(-100_000, 0);
        assertThat(drafts.standing(1).verdict()).isEqualTo(before);
        assertThat(costOf(context.pricing().plan(due.get(1).query, 1, context.states())))
                .isGreaterThan(costOf(before));
    }

    @Test
    void noDraftOutlivesAnAmendment() {
        drafts.begin(queue(50, 1), Intake.TURN);
        context.pricing().amend(context.states().estate());
        drafts.finish();
        assertThat(drafts.standing(1)).isNull();
    }

    private void learnPricesAtAHalfFullSite(List<Attempt> traffic) {
        ams.addBooked(ams.capacity() / 2, 0);
        context.states().named("fra").setReachable(false);
        for (int second = 0; second < 20; second++) {
            for (Attempt attempt : traffic) {
                Verdict verdict = context.pricing().plan(attempt.query, 1, context.states());
                context.pricing().planned(attempt.query, 1, verdict, new int[] {ams.index}, second);
            }
            context.pricing().advance(context.states(), second);
        }
    }

    private static double costOf(Verdict verdict) {
        return ((Verdict.Place) verdict).admission().cost();
    }

    @Test
    void fewLargeOrWokenQueriesAreNotDrafted() {
        drafts.make(queue(31, 1), Intake.TURN);
        assertThat(drafts.standing(0)).isNull();
        drafts.make(queue(100, 20), Intake.TURN);
        assertThat(drafts.standing(0)).isNull();

        List<Attempt> due = new ArrayList<>(queue(100, 1));
        due.set(40, new Attempt(due.get(40).query, 1, 60, 0, false));
        due.get(40).waits = 1;
        drafts.make(due, Intake.TURN);
        assertThat(drafts.standing(39)).isNotNull();
        assertThat(drafts.standing(40)).isNull();
    }
}
