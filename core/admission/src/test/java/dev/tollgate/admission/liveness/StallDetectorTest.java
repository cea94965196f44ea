package dev.tollgate.admission.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StallDetectorTest {
    private static final long PERIOD = 100 * Timeline.MILLISECOND;
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("fra", "eu", 1, 8), new Site("ams", "eu", 1, 8)),
            List.of(new Link("fra", "ams", 10, 0.02, 10)),
            List.of(new TenantLimit("t", 4.0, null, null)));

    private final LeaderContext context = LeaderContext.open(
            new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory())
                    .apply(Batch.opening(1, 0)),
            "node",
            Policies.named(Policies.DEFAULT),
            null,
            0);
    private final StallDetector stalls = new StallDetector(context);

    @ParameterizedTest
    @ValueSource(strings = {"fra", "cores:t"})
    void aBusyLeaderComesToBelieveThatRoomIsStranded(String resource) {
        Decision.Rejection refusal = new Decision.Rejection(
                "q", Reasons.UNREACHABLE, true, null, List.of(new Decision.Blocker(resource, 2000, 0)), "");
        reviewWhileBusy(30);
        context.states().named(resource).setStranded(3000, context.time().now());

        reviewWhileBusy(19);
        assertThat(stalls.doubts(refusal)).isTrue();
        reviewWhileBusy(1);
        assertThat(stalls.doubts(refusal)).isFalse();

        context.states().named(resource).setStranded(0, context.time().now());
        reviewWhileBusy(1);
        assertThat(stalls.doubts(refusal)).isTrue();
    }

    @Test
    void aDeadSitesLinksAreDownWithItHoweverLateTheyAreFoundSilent() {
        ResourceState link = context.states().get(context.states().estate().link(0, 1));
        Decision.Rejection refusal = new Decision.Rejection(
                "q",
                Reasons.UNREACHABLE,
                true,
                null,
                List.of(new Decision.Blocker(link.resource().name(), 1, 0)),
                "");
        context.states().named("fra").setReachable(false);
        reviewWhileBusy(19);
        link.setReachable(false);
        assertThat(stalls.doubts(refusal)).isTrue();

        reviewWhileBusy(1);

        assertThat(stalls.doubts(refusal)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatNeverAnsweredThisLeaderIsDeadSooner(boolean hasAnswered) {
        Query query = Query.of("q", 1, List.of(Input.of(List.of("fra"), 1, 1)));
        reviewWhileBusy(5);
        context.states().named("fra").setReachable(false);
        stalls.fellSilent(context.states().named("fra"), hasAnswered);

        reviewWhileBusy(hasAnswered ? 19 : 9);
        assertThat(stalls.needsADeadSite(query)).isFalse();
        assertThat(stalls.sureAt(query)).isEqualTo(context.time().now() + PERIOD);
        reviewWhileBusy(1);
        assertThat(stalls.needsADeadSite(query)).isTrue();
        assertThat(stalls.needsADeadSite(Query.of("q", 1, List.of(Input.of(List.of("fra", "ams"), 1, 1)))))
                .isFalse();
    }

    private void reviewWhileBusy(int times) {
        for (int review = 0; review < times; review++) {
            context.time().moveTo(context.time().now() + PERIOD);
            stalls.heard(Timeline.MILLISECOND);
            stalls.review(PERIOD, Timeline.SECOND);
        }
    }
}
