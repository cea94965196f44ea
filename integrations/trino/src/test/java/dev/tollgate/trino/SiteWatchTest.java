package dev.tollgate.trino;

import static dev.tollgate.model.Lease.State.CANCELLED;
import static dev.tollgate.model.Lease.State.COMPLETED;
import static dev.tollgate.model.Lease.State.HELD;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.model.Actual;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class SiteWatchTest {
    enum Step {
        ADMIT,
        START,
        END_WITH_EVENT,
        END_SILENTLY,
        LOSE_LEASE,
        RESTART_ROUTER,
        WAIT
    }

    private final Bench bench = new Bench();

    @Test
    void anEventThatComesJustAfterTheSweepStillGivesItsFigures() {
        String id = running("q1");
        bench.fra.end("q1");
        bench.pass(1);
        bench.router.event(completion(id));
        assertThat(bench.leases.actuals).containsEntry(id, new Actual(2.0, 1.5));
        assertThat(bench.leases.renewed).isEmpty();
    }

    @Test
    void theEventOfAStartReleasesNothing() {
        String id = running("q1");
        bench.router.event(completion(id).without("endTime"));
        assertThat(bench.leases.states).containsEntry(id, HELD);
    }

    @Test
    void aShortQueryWhoseEventIsLostIsReleasedBeforeTheStartTimeout() {
        String id = bench.admit();
        bench.fra.run("q1", id);
        bench.fra.end("q1");
        bench.pass(7);
        assertThat(bench.leases.states).containsEntry(id, COMPLETED);
    }

    @Test
    void aQueryThatNeverStartsIsCancelledAndKilledIfItStartsAfterAll() {
        String id = bench.admit();
        bench.pass(30);
        assertThat(bench.leases.states).containsEntry(id, HELD);
        bench.pass(1);
        assertThat(bench.leases.states).containsEntry(id, CANCELLED);
        bench.fra.run("late", id);
        bench.pass(1);
        assertThat(bench.fra.killed).containsExactly("late");
    }

    @Test
    void aFloodThatNeverStartsHoldsATenthBesideOneStatementAndSoonOnlyATenth() {
        bench.leases.siteCores = 100;
        List<CompletableFuture<Router.Route>> flood = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            for (int i = 0; i < 50; i++) {
                String table = i % 5 == 0 ? "hive.web.clicks" : "hive.sales.orders";
                flood.add(bench.post(Bench.request("Query", "", table), Map.of()));
            }
            bench.pass(1);
            assertThat(bench.leases.heldCores()).isBetween(1.0, 64 + 10.0);
        }
        bench.pass(16);
        assertThat(flood).allMatch(CompletableFuture::isDone);
        assertThat(bench.leases.heldCores()).isLessThanOrEqualTo(10);
        assertThat(route().errors()).isEmpty();
    }

    @Test
    void postsThatNeverStartDoNotLockANewClusterOut() {
        bench.leases.siteCores = 100;
        bench.fra.queries.clear();
        bench.restart();
        List<String> stale = List.of(bench.admit(), bench.admit());
        CompletableFuture<Router.Route> next = bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of());
        bench.pass(5);
        assertThat(next).isDone();
        assertThat(bench.leases.renewed).as("they may be running unseen").containsAll(stale);
        String id = next.join().externalHeaders().get(Router.TRACE_TOKEN);
        bench.fra.run("q1", id);
        bench.pass(2);
        assertThat(bench.leases.renewed).containsExactly(id);
    }

    @Test
    void largeStatementsThatStartAllGetThroughTheGate() {
        bench.leases.siteCores = 400;
        List<CompletableFuture<Router.Route>> posts = Stream.generate(
                        () -> bench.post(Bench.request("Query", "", "hive.web.clicks"), Map.of()))
                .limit(5)
                .toList();
        for (CompletableFuture<Router.Route> post : posts) {
            assertThat(post).isDone();
            String id = post.join().externalHeaders().get(Router.TRACE_TOKEN);
            bench.fra.run(id, id);
            bench.pass(1);
        }
        bench.pass(40);
        assertThat(bench.leases.heldCores()).isEqualTo(5 * 64);
    }

    @Test
    void aQueryInAStateThatTheFilterLacksKeepsItsLease() {
        String id = running("q1");
        bench.fra.inUnknownState.add("q1");
        bench.pass(40);
        assertThat(bench.leases.renewed).containsExactly(id);
    }

    @Test
    void aQueryIsKilledBeforeItsLeaseRunsOutEvenWhileTheListHangs() {
        String id = running("q1");
        bench.fra.answer = new CompletableFuture<>();
        bench.leases.promise = Duration.ofSeconds(2);
        bench.pass(2);
        assertThat(bench.fra.killed).containsExactly("q1", "q1");
        assertThat(bench.leases.states).as("it may still be running").containsEntry(id, HELD);
    }

    @Test
    void leasesAreKeptWhileTheirClusterIsOutOfSight() {
        String started = running("q1");
        String unseen = bench.admit();
        bench.fra.answer = CompletableFuture.failedFuture(new IOException("timed out"));
        bench.pass(100);
        assertThat(bench.leases.renewed).containsExactlyInAnyOrder(started, unseen);
    }

    @Test
    void aListFromBeforeTheEventKillsNothing() {
        String id = running("q1");
        bench.fra.answer = new CompletableFuture<>();
        bench.pass(1);
        bench.fra.end("q1");
        bench.router.event(completion(id));
        bench.fra.answer.complete(true);
        bench.pass(3);
        assertThat(bench.fra.killed).isEmpty();
    }

    @Test
    void aNewRouterKeepsWhatRunsReleasesWhatEndedAndLeavesStrangersAlone() {
        String kept = running("q1");
        String ended = running("q2");
        bench.fra.end("q2");
        bench.fra.run("q3", "");
        bench.restart();
        bench.pass(100);
        assertThat(bench.leases.renewed).containsExactly(kept);
        assertThat(bench.leases.states).containsEntry(ended, COMPLETED);
        assertThat(bench.fra.killed).isEmpty();
    }

    @Test
    void aNewRouterKillsWhatItCannotTakeOver() {
        running("q1");
        bench.leases.fault = new IllegalStateException("down");
        bench.restart();
        assertThat(bench.fra.killed).containsExactly("q1");
    }

    @Test
    void aQueryAtAnotherSiteThanItsOwnIsKilled() {
        bench.iad.run("astray", bench.admit());
        bench.pass(1);
        assertThat(bench.iad.killed).containsExactly("astray");
    }

    @Test
    void aClusterThatHidesEveryoneKeepsItsLeasesAndGetsNothingMoreUntilItShowsThem() {
        bench.fra.hiddenUsers.addAll(List.of("ann", "bob"));
        bench.iad.answer = CompletableFuture.failedFuture(new IOException("down"));
        bench.restart();
        String longer = running("q1");
        String shorter = running("q2");
        bench.pass(100);
        assertThat(bench.leases.renewed).containsExactlyInAnyOrder(longer, shorter);

        bench.fra.end("q2");
        bench.router.event(completion(shorter));
        bench.pass(100);
        assertThat(bench.leases.renewed).containsExactly(longer);
        assertThat(route().errors()).singleElement().asString().contains("fra hides queries", "'tollgate'");

        bench.fra.hiddenUsers.clear();
        bench.pass(1);
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @Test
    void aClusterThatHidesOneUserIsFoundOutByTheEndOfAQueryThatWasGivenUp() {
        bench.fra.hiddenUsers.add("ann");
        bench.iad.answer = CompletableFuture.failedFuture(new IOException("down"));
        String id = running("q1");
        bench.pass(100);
        bench.fra.end("q1");
        bench.router.event(completion(id));
        bench.pass(6);
        assertThat(route().errors()).singleElement().asString().contains("fra hides queries");
    }

    @Test
    void neitherAShortQueryNorARestartedCoordinatorLooksLikeHiding() {
        String brief = bench.admit();
        bench.fra.run("q1", brief);
        bench.fra.end("q1");
        bench.router.event(completion(brief));
        bench.pass(10);

        bench.router.event(completion(bench.admit()));
        bench.fra.queries.clear();
        bench.fra.answer = CompletableFuture.failedFuture(new IOException("restarting"));
        bench.pass(2);
        bench.fra.answer = CompletableFuture.completedFuture(true);
        bench.pass(10);
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @Property(seed = "7", tries = 300)
    void aRunningQueryIsRenewedOrKilledAndNoOtherIsRenewed(@ForAll @Size(max = 60) List<Step> steps) {
        Bench run = new Bench();
        List<String> posted = new ArrayList<>();
        List<String> running = new ArrayList<>();
        steps.forEach(step -> take(step, run, posted, running));
        run.pass(40);
        List<String> held =
                running.stream().filter(id -> run.leases.states.get(id) == HELD).toList();
        assertThat(run.leases.renewed).containsAll(held).isSubsetOf(running);
        for (String id : running) {
            assertThat(run.fra.killed.contains(id)).isEqualTo(!held.contains(id));
        }
    }

    private static void take(Step step, Bench run, List<String> posted, List<String> running) {
        switch (step) {
            case ADMIT -> posted.add(run.admit());
            case START ->
                posted.stream().findFirst().ifPresent(id -> {
                    run.fra.run(id, id);
                    posted.remove(id);
                    running.add(id);
                });
            case END_WITH_EVENT, END_SILENTLY ->
                running.stream().findFirst().ifPresent(id -> {
                    run.fra.end(id);
                    running.remove(id);
                    if (step == Step.END_WITH_EVENT) {
                        run.router.event(completion(id));
                    }
                });
            case LOSE_LEASE -> running.stream().findFirst().ifPresent(run.leases::cancel);
            case RESTART_ROUTER -> run.restart();
            case WAIT -> run.pass(11);
        }
    }

    private Router.Route route() {
        return bench.route(Bench.request("Query", "", "hive.sales.orders"));
    }

    private String running(String queryId) {
        String id = bench.admit();
        bench.fra.run(queryId, id);
        bench.pass(1);
        return id;
    }

    private static ObjectNode completion(String id) {
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "2026-01-01T00:00:00Z");
        event.putObject("context").put("traceToken", id).put("user", "ann");
        event.putObject("statistics").put("cpuTime", "PT1.5S").put("physicalInputBytes", 2_000_000_000L);
        return event;
    }
}
