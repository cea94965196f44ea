package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.scheduling.Drafts;
import dev.tollgate.admission.scheduling.Intake;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site of 1,000 cores beside a far larger one, with the real planner on real threads. */
class DraftsTest implements Outbox {
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("ams", "eu", 100, 10), new Site("fra", "eu", 10_000, 10)),
            List.of(new Link("ams", "fra", 1, 0.01, 8)),
            List.of());

    private final Ledger ledger = new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory());
    private final Applied opening = ledger.apply(Batch.opening(1, 0));
    private final LeaderContext context =
            LeaderContext.open(opening, "leader", FixedPricing.following(new FixedCurve(0.5, 0.1, true)), this, 0);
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

    @BeforeEach
    void halfFillTheOnlySiteThatAnswers() {
        ams.addBooked(ams.capacity() / 2, 0);
        context.states().get(context.states().estate().resourceIndex("fra")).setReachable(false);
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
    void atLearnedPricesTooADraftIsWhatOnePlannerWouldSayAndFollowsThem() {
        LeaderContext usual = LeaderContext.open(opening, "leader", Policies.named(Policies.DEFAULT), this, 0);
        ResourceState site = usual.states().get(usual.states().estate().resourceIndex("ams"));
        site.addBooked(site.capacity() / 2, 0);
        List<Attempt> due = queue(203, 20);
        for (int step = 0; step < 20; step++) {
            for (Attempt attempt : due) {
                usual.pricing().planned(attempt.query, 1, usual.pricing().plan(attempt.query, 1, usual.states()), step);
            }
            usual.pricing().advance(usual.states(), step);
        }
        Drafts made = new Drafts(usual);
        made.make(due, Intake.TURN);
        for (int place = 0; place < due.size(); place++) {
            Verdict alone = usual.pricing().newPlanner().plan(due.get(place).query, 1, usual.states());
            assertThat(made.standing(place).verdict()).isEqualTo(alone);
        }

        double drafted = costOf(made.standing(202).verdict());
        site.addBooked(280_000, 0);
        double fresh = costOf(usual.pricing().plan(due.get(202).query, 1, usual.states()));
        assertThat(fresh).isGreaterThan(2 * drafted);
        assertThat(costOf(made.standing(202).verdict())).isCloseTo(fresh, withinPercentage(0.001));
        site.addBooked(180_000, 0);
        assertThat(made.standing(202)).isNull();
    }

    @Test
    void aDraftThatStandsHasTheCostOfAFreshPlanAndFallsOnceThatHasRisenByATwentiethOfItsValue() {
        List<Attempt> due = queue(50, 200);
        drafts.make(due, Intake.TURN);
        double drafted = costOf(drafts.standing(1).verdict());
        int stood = 0;
        int fell = 0;
        while (context.pricing().plan(due.get(1).query, 1, context.states()) instanceof Verdict.Place fresh) {
            if (costOf(fresh) - drafted <= 0.05) {
                assertThat(costOf(drafts.standing(1).verdict())).isCloseTo(costOf(fresh), within(1e-9));
                stood++;
            } else {
                assertThat(drafts.standing(1)).isNull();
                fell++;
            }
            ams.addBooked(1000, 0);
        }
        assertThat(drafts.standing(1)).isNull();
        assertThat(stood).isGreaterThan(10);
        assertThat(fell).isGreaterThan(10);
    }

    @Test
    void aDraftFallsIfItNoLongerFitsHoweverMuchItIsWorth() {
        drafts.make(
                queue(50, 7.5).stream()
                        .map(attempt -> new Attempt(attempt.query, 1e12, 0, 0, false))
                        .toList(),
                Intake.TURN);
        ams.addBooked(ams.free() - 7500, 0);
        assertThat(drafts.standing(1).claims().size()).isPositive();
        ams.addBooked(1, 0);
        assertThat(drafts.standing(1)).isNull();
    }

    @Test
    void nothingIsDraftedForFewQueriesForAWokenOneOrOnAnIdleEstate() {
        drafts.make(queue(31, 1), Intake.TURN);
        assertThat(drafts.standing(0)).isNull();

        List<Attempt> due = queue(100, 1);
        due.get(40).waits = 1;
        drafts.make(due, Intake.TURN);
        assertThat(drafts.standing(39)).isNotNull();
        assertThat(drafts.standing(40)).isNull();

        ams.addBooked(-ams.earmarked(), 0);
        assertThat(drafts.make(due, Intake.TURN)).isFalse();
    }

    private static double costOf(Verdict verdict) {
        return ((Verdict.Place) verdict).admission().cost();
    }
}
