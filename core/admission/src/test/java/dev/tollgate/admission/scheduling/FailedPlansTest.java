package dev.tollgate.admission.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Placements at an idle site fall through, though no other cell has said anything. */
class FailedPlansTest implements Outbox, Pipeline.Listener {
    private static final Topology TOPOLOGY = new Topology(List.of(new Site("a", "r", 1, 100)), List.of());

    private final MemoryHistory history = new MemoryHistory();
    private final Ledger ledger = new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), history);
    private final LeaderContext context =
            LeaderContext.open(ledger.apply(Batch.opening(1, 0)), "leader", Policies.named(Policies.DEFAULT), this, 0);
    private final Pipeline pipeline = new Pipeline(context, new CellLoans(context), history, this);
    private final Query query = Query.of("q", 10, List.of(Input.of(List.of("a"), 0, 1)));
    private final Attempt attempt;
    private final List<Answer> dismissals = new ArrayList<>();

    FailedPlansTest() {
        context.time().moveTo(Math.max(Timeline.SECOND, context.calendar().knownFrom()));
        attempt = new Attempt(query, 1, 0, context.time().stamp(), false);
        pipeline.start(attempt);
    }

    @Test
    void aQueryThatStillFitsStaysUndecided() {
        loseBookings(4);

        assertThat(attempt.is(Attempt.State.DONE)).isTrue();
        assertThat(dismissals).singleElement().isInstanceOf(Answer.Overloaded.class);
    }

    @Test
    void lostRacesDoNotUseUpItsPlans() {
        attempt.failedPlans = 20;
        attempt.lostRaces = 20;
        loseBookings(3);
        pipeline.turns().planSome();

        assertThat(attempt.is(Attempt.State.SECURING)).isTrue();
    }

    private void loseBookings(int count) {
        for (int plan = 0; plan < count; plan++) {
            pipeline.turns().planSome();
            pipeline.failed(attempt.booking, context.states().named("a"));
        }
    }

    @Override
    public void dismissed(Attempt dismissed, Answer answer) {
        dismissals.add(answer);
    }

    @Override
    public void decided(Attempt decided, Outcome.Found found) {}

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
