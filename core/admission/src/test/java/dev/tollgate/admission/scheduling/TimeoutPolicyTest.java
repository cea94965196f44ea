package dev.tollgate.admission.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site of 100 cores, 60 of them guaranteed. Other cells together ask for 47 of the 40 that are shared. */
class TimeoutPolicyTest implements Outbox {
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("a", "r", 1, 100)),
            List.of(),
            List.of(new TenantLimit("owner", null, null, null, null, null, null, null, null, Map.of("a", 60.0))));

    private final Ledger ledger = new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory());
    private final LeaderContext context =
            LeaderContext.open(ledger.apply(Batch.opening(1, 0)), "leader", Policies.named(Policies.DEFAULT), this, 0);
    private final TimeoutPolicy timeouts = new TimeoutPolicy(context);

    @ParameterizedTest
    @CsvSource({"owner, 60, true, true", "other, 10, true, true", "other, 10, false, false"})
    void aRefusalIsFinalAtOnceOnlyIfThisCellHoldsTheRoom(
            String tenant, double cores, boolean elsewhere, boolean waits) {
        for (String resource : List.of("a", Guarantees.sharedPool("a"))) {
            context.states().named(resource).setLent(0, elsewhere ? 47_000 : 0, 0);
            context.states().named(resource).addBooked(elsewhere ? 0 : 40_000, 0);
        }
        assertThat(waitsAfterRefusal(tenant, cores)).isEqualTo(waits);
    }

    private boolean waitsAfterRefusal(String tenant, double cores) {
        Query query =
                Query.of("q", 10, List.of(Input.of(List.of("a"), 1, cores))).withTenant(tenant);
        Verdict verdict = new TenantPlanner(context.states())
                .plan(query, 1, context.pricing().newPlanner())
                .verdict();
        Decision.Rejection refusal = ((Verdict.Refuse) verdict).rejection();
        Attempt attempt = new Attempt(query, 1, 0, context.time().stamp(), false);
        return timeouts.finalAt(attempt, refusal) > attempt.arrivedAt;
    }

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
