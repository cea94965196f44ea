package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.scheduling.Drafts;
import dev.tollgate.admission.scheduling.Intake;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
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
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site of 1,000 cores beside a far larger one, with the real planner on real threads. */
class DraftsTest implements Outbox {
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("ams", "eu", 100, 10), new Site("fra", "eu", 10_000, 10)),
            List.of(new Link("ams", "fra", 1, 0.01, 8)),
            List.of());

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
    void fewLargeOrWokenQueriesAreNotDrafted() {
        drafts.make(queue(31, 1), Intake.TURN);
        assertThat(drafts.standing(0)).isNull();
        drafts.make(queue(100, 20), Intake.TURN);
        assertThat(drafts.standing(0)).isNull();

        List<Attempt> due = queue(100, 1);
        due.get(40).waits = 1;
        drafts.make(due, Intake.TURN);
        assertThat(drafts.standing(39)).isNotNull();
        assertThat(drafts.standing(40)).isNull();
    }
}
