package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Planner;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader that leaves planning to other threads, which take 100 ms for a round, at one site of 100,000 cores. */
class PlannerThreadsTest {
    private final List<String> plannedByLeader = new ArrayList<>();
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 1000, 100)), List.of()), FixedPricing.free(estate -> {
                Planner planner = FirstCopyPricing.POLICY.start(estate, 0).newPlanner();
                return (query, value, room) -> {
                    note(query);
                    return planner.plan(query, value, room);
                };
            }));

    private void note(Query query) {
        if (!cell.drafting) {
            plannedByLeader.add(query.id());
        }
    }

    private static Query query(String id, double cores) {
        return Query.of(id, 10, List.of(Input.of(List.of("a"), 1, cores)));
    }

    @BeforeEach
    void handOver() {
        cell.draftingTime = 100 * Timeline.MILLISECOND;
    }

    @Test
    void theLeaderPlansNothingAndServesOtherRequestsMeanwhile() {
        cell.submit(1, query("held", 1), 100);
        cell.submit(2, query("new", 1), 100);
        List<Long> renewedAt = new ArrayList<>();
        cell.at(
                2.01,
                () -> cell.leader.request(new Request.Renew("held"), answer -> renewedAt.add(cell.now()), cell.now()));
        cell.runUntil(3);

        assertThat(renewedAt).singleElement().matches(at -> at < 2_020_000);
        assertThat(cell.results.get("new").outcome()).isEqualTo("admit");
        assertThat(cell.results.get("new").atS()).isBetween(2.1, 2.12);
        assertThat(plannedByLeader).isEmpty();
    }

    @Test
    void aDraftThatNoLongerFitsIsDraftedAgainAndNotBooked() {
        cell.submit(1, query("most", 99_999), 100);
        IntStream.range(0, 3).forEach(number -> cell.submit(2, query("q" + number, 1), 100));
        cell.runUntil(3);

        assertThat(cell.results.values().stream().map(OneCell.Result::outcome))
                .containsExactlyInAnyOrder("admit", "admit", "no_capacity", "no_capacity");
        assertThat(plannedByLeader).containsExactly("most");
    }

    @Test
    void draftsThatAreReadyDoNotWaitForTheRestOfTheirRound() {
        cell.earlyDrafts = 2;
        cell.submit(1, query("first", 1), 100);
        IntStream.range(0, 5).forEach(number -> cell.submit(2, query("q" + number, 1), 100));
        cell.runUntil(3);

        assertThat(cell.results.values())
                .hasSize(6)
                .allMatch(result -> result.outcome().equals("admit"));
        assertThat(IntStream.range(0, 5)
                        .mapToObj(number -> cell.results.get("q" + number).atS() < 2.1))
                .containsExactly(true, true, false, false, false);
    }

    @Test
    void earlyDraftsThatFallOrAreCancelledAreDecidedOnceAndOverbookNothing() {
        cell.earlyDrafts = 4;
        cell.submit(1, query("most", 99_998), 100);
        IntStream.range(0, 6).forEach(number -> cell.submit(2, query("q" + number, 1), 100));
        cell.at(2.05, () -> cell.leader.request(new Request.Cancel("q3", null), answer -> {}, cell.now()));
        cell.runUntil(3);

        assertThat(cell.results.values().stream().map(OneCell.Result::outcome))
                .containsExactlyInAnyOrder(
                        "admit", "admit", "admit", "cancelled", "no_capacity", "no_capacity", "no_capacity");
    }

    @Test
    void anEarlyRefusalThatIsCancelledBeforeItsRoundEndsIsNotPlannedAgain() {
        cell.earlyDrafts = 1;
        cell.submit(1, query("all", 100_000), 100);
        cell.submit(2, query("waits", 1).withMaxWaitS(60), 100);
        cell.at(2.05, () -> cell.leader.request(new Request.Cancel("waits", null), answer -> {}, cell.now()));
        cell.runUntil(3);

        assertThat(cell.results.get("waits").outcome()).isEqualTo("cancelled");
        assertThat(plannedByLeader).containsExactly("all");
    }

    @Test
    void aReplacementKeepsNoLaterQueryFromBeingDrafted() {
        cell.submit(1, query("old", 1), 100);
        cell.submit(2, query("replacement", 2).withReplaces("old"), 100);
        cell.submit(2, query("later", 1), 100);
        cell.runUntil(3);

        assertThat(cell.results.values())
                .hasSize(3)
                .allMatch(result -> result.outcome().equals("admit"));
        assertThat(plannedByLeader).containsOnly("replacement");
    }

    @Test
    void aReplacementThatGrowsIsNotAlsoPlannedAsAShrink() {
        cell.submit(1, query("old", 1), 100);
        cell.submit(2, query("grown", 2).withReplaces("old"), 100);
        cell.runUntil(3);

        assertThat(cell.results.get("grown").outcome()).isEqualTo("admit");
        assertThat(plannedByLeader).containsExactly("grown");
    }

    @Test
    void theLeaderPlansNoQueryThatGoesOnSpare() {
        cell.submit(1, query("preemptible", 1).withPreemptible(true), 100);
        cell.submit(2, query("all", 100_000), 100);
        cell.submit(3, query("no-floor", 1).withFinishWithinS(100.0).withMaxWaitS(Query.NO_WAIT_S), 100);
        cell.runUntil(4);

        assertThat(cell.results.values())
                .hasSize(3)
                .allMatch(result -> result.outcome().equals("admit"));
        assertThat(plannedByLeader).containsExactly("all");
    }

    @Test
    void theLeaderPlansNoQueryThatADeadSiteRefuses() {
        cell.deadSites.add("a");
        cell.submit(1.2, query("hopes", 1), 100);
        cell.submit(5, query("late", 1), 100);
        cell.runUntil(6);

        assertThat(cell.results.values())
                .hasSize(2)
                .allMatch(result -> result.outcome().equals("unreachable"));
        assertThat(cell.results.get("hopes").atS()).isGreaterThan(1.5);
        assertThat(plannedByLeader).isEmpty();
    }

    @Test
    void aSiteThatComesBackWhileItsRefusalIsDraftedAdmitsTheQuery() {
        cell.draftingTime = Timeline.SECOND;
        cell.deadSites.add("a");
        cell.submit(5, query("q", 1), 100);
        cell.at(5.01, cell.deadSites::clear);
        cell.runUntil(8);

        assertThat(cell.results.get("q").outcome()).isEqualTo("admit");
    }

    @Test
    void itWorksInBeatsOnlyWhileManyQueriesAwaitFarSites() {
        cell.halfTrip = 40 * Timeline.MILLISECOND;
        IntStream.range(0, 8000).forEach(number -> cell.submit(1 + number / 4000.0, query("q" + number, 0.001), 100));
        cell.runUntil(1);
        assertThat(cell.leader.beat()).isZero();
        cell.runUntil(2.9);
        assertThat(cell.leader.beat()).isEqualTo(2 * Timeline.MILLISECOND);
        cell.runUntil(5);
        assertThat(cell.leader.beat()).isZero();
        assertThat(cell.results.values())
                .hasSize(8000)
                .allMatch(result -> result.outcome().equals("admit"));
    }
}
