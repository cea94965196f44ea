package dev.tollgate.trino;

import static dev.tollgate.model.Lease.State.CANCELLED;
import static dev.tollgate.model.Lease.State.COMPLETED;
import static dev.tollgate.model.Lease.State.HELD;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    private Map<String, String> realHeaders = Map.of();
    private Map<String, String> floodsHeaders = Map.of();

    @Test
    void anEventThatComesJustAfterTheSweepStillGivesItsFigures() {
        String id = running("q1");
        bench.fra.end("q1");
        bench.pass(1);
        bench.router.event(completion(id, "q1"));
        assertThat(bench.leases.actuals).containsEntry(id, new Actual(2.0, 1.5));
        assertThat(bench.leases.renewed).isEmpty();
    }

    @Test
    void aPreemptibleQueryRunsOnShortGrantsAndIsKilledAtOnceAndCancelledWhenItsSpareGoes() {
        bench.leases.promise = Duration.ofMillis(1500);
        String id = bench.post(
                        Bench.request("Query", "", "hive.sales.orders"),
                        Map.of("X-Trino-Client-Tags", "nightly, tollgate-preemptible"))
                .join()
                .externalHeaders()
                .get(Router.TRACE_TOKEN);
        bench.fra.run("q1", id);
        bench.pass(10);
        assertThat(bench.fra.killed).isEmpty();

        bench.leases.preemptionOf(id).complete("It was taken back.");
        assertThat(bench.fra.killed).containsExactly("q1");

        bench.router.event(completion(id, "q1"));
        assertThat(bench.leases.states).containsEntry(id, CANCELLED);
    }

    @Test
    void theEventOfAStartReleasesNothing() {
        String id = running("q1");
        bench.router.event(completion(id, "q1").without("endTime"));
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
        bench.pass(29);
        assertThat(bench.leases.states).containsEntry(id, HELD);
        bench.pass(1);
        assertThat(bench.leases.states).containsEntry(id, CANCELLED);
        bench.fra.run("late", id);
        bench.pass(1);
        assertThat(bench.fra.killed).containsExactly("late");
    }

    @Test
    void aFloodThatNeverStartsHoldsATenthBesideOneStatementAndInTheEndNothing() {
        bench.leases.siteCores = 100;
        List<CompletableFuture<Router.Route>> flood = new ArrayList<>();
        List<List<Query>> heldAt = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            for (int i = 0; i < 50; i++) {
                String table = i % 5 == 0 ? "hive.web.clicks" : "hive.sales.orders";
                flood.add(bench.post(Bench.request("Query", "", table), Map.of()));
            }
            bench.pass(1);
            assertThat(bench.leases.heldCores()).isBetween(1.0, 64 + 10.0);
            heldAt.add(held());
            if (second >= 5) {
                assertThat(held())
                        .as("none outstays its grace while others wait")
                        .doesNotContainAnyElementsOf(heldAt.get(second - 5));
            }
        }
        bench.pass(16);
        assertThat(flood).allMatch(CompletableFuture::isDone);
        assertThat(held().stream()
                        .map(Query::cores)
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .reduce(0.0, Double::sum))
                .as("the cores beside the largest statement")
                .isLessThanOrEqualTo(10);
        bench.pass(30);
        assertThat(bench.leases.heldCores()).isZero();
        assertThat(route().errors()).isEmpty();
    }

    @Test
    void postsThatNeverStartDoNotLockANewClusterOut() {
        bench.leases.siteCores = 100;
        bench.fra.queries.clear();
        bench.restart();
        List<String> stale = List.of(bench.admit(), bench.admit());
        CompletableFuture<Router.Route> next = bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of());
        bench.pass(2);
        assertThat(bench.leases.renewed).as("they may yet start").containsAll(stale);
        bench.pass(3);
        assertThat(next).isDone();
        String id = next.join().externalHeaders().get(Router.TRACE_TOKEN);
        bench.fra.run("q1", id);
        bench.pass(2);
        assertThat(bench.leases.renewed).containsExactly(id);
    }

    @Test
    void norDoPostsThatItMayHideWhichAreRenewedMeanwhile() {
        bench.leases.siteCores = 100;
        bench.fra.queries.clear();
        bench.restart();
        List<String> unseen = List.of(bench.admit(), bench.admit());
        bench.fra.hiddenUsers.add("ann");
        CompletableFuture<Router.Route> next = bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of());
        bench.pass(5);
        assertThat(next).isDone();
        bench.pass(60);
        assertThat(bench.leases.renewed).as("they may be running unseen").containsAll(unseen);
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
        bench.router.event(completion(id, "q1"));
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
    void aNewRouterKillsWhatItCannotTakeOverAndMayHaveNoLease() {
        bench.restart("lease_s: 61");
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
    void aNewRouterKeepsTryingWhileAQuerySurelyHasItsLease() {
        bench.restart("lease_s: 600");
        String young = running("young");
        bench.fra.list("old", "ann", running("old"), "RUNNING", 500, "");
        bench.leases.fault = new IllegalStateException("down");
        bench.restart("lease_s: 6000");
        bench.pass(30);
        assertThat(bench.fra.killed).isEmpty();
        bench.pass(10);
        bench.leases.fault = null;
        bench.pass(600);
        assertThat(bench.fra.killed).containsOnly("old");
        assertThat(bench.leases.renewed).containsExactly(young);
    }

    @Test
    void noStatementGoesToAClusterThatHidesItsUser() {
        bench.fra.hiddenUsers.add("ann");
        assertThat(route().routingGroup()).endsWith("iad");
        assertThat(bench.route(Bench.request("Query", "", "hive.sales.pay")).errors())
                .singleElement()
                .asString()
                .contains("fra: it hides queries of ann", "'tollgate'");
        bench.fra.hiddenUsers.clear();
        bench.pass(11);
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @Test
    void queriesThatBecomeHiddenKeepTheirLeasesUntilTheyEnd() {
        String seen = running("q1");
        String unseen = bench.admit();
        bench.fra.hiddenUsers.add("ann");
        bench.fra.run("q2", unseen);
        bench.pass(100);
        assertThat(bench.leases.renewed).containsExactlyInAnyOrder(seen, unseen);
        bench.router.event(completion(unseen, "q2"));
        assertThat(bench.leases.states).containsEntry(unseen, COMPLETED);
    }

    @Test
    void theQueriesOfARestartedCoordinatorAreReleased() {
        String id = running("q1");
        bench.fra.queries.clear();
        bench.pass(3);
        assertThat(bench.leases.states).containsEntry(id, COMPLETED);
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStatementThatNeverStartedAtADeadCoordinatorIsCancelled(boolean refusesConnections) {
        String started = running("q1");
        String unseen = bench.admit();
        bench.fra.answer = CompletableFuture.failedFuture(
                refusesConnections ? new Coordinator.NotRunning("refused") : new IOException("timed out"));
        bench.leases.down = refusesConnections ? List.of() : List.of("fra");
        bench.pass(31);
        assertThat(bench.leases.states).containsEntry(unseen, CANCELLED).containsEntry(started, HELD);
    }

    @Test
    void aLoneLargeStatementMayTakeItsTimeToStart() {
        bench.leases.siteCores = 10;
        String id = bench.admit();
        bench.pass(25);
        assertThat(bench.leases.states).containsEntry(id, HELD);
    }

    @Test
    void aBurstWaitsAtTheGateForAsLongAsItMayWaitForRoom() {
        bench.restart("max_wait_s: 90");
        bench.leases.siteCores = 10;
        bench.leases.room = new CompletableFuture<>();
        List<CompletableFuture<Router.Route>> burst = Stream.generate(
                        () -> bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of()))
                .limit(16)
                .toList();
        bench.pass(60);
        bench.leases.room.complete(true);
        assertThat(burst).allMatch(post -> hasLease(post.getNow(null)));
        assertThat(bench.leases.asked.get(15).maxWaitS()).isBetween(30.0, 60.0);
    }

    @Test
    void aStatementIsWithdrawnIfTheGatewayStopsWaiting() {
        bench.leases.room = new CompletableFuture<>();
        var unused = bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of());
        bench.hungUp.complete(true);
        assertThat(bench.leases.states.values()).containsExactly(CANCELLED);
    }

    @Test
    void aPostThatIsRepeatedAfterAChallengeIsAdmittedOnceAndRunsOnce() {
        String id = tokenOf(bench.route(again()));
        CompletableFuture<Router.Route> repeated = bench.post(again(), Map.of());
        bench.pass(4);
        assertThat(tokenOf(repeated.getNow(null))).isEqualTo(id);
        assertThat(bench.leases.asked).hasSize(1);

        bench.fra.run("q1", id);
        bench.pass(1);
        bench.fra.run("late", id);
        bench.pass(1);
        bench.fra.end("late");
        bench.router.event(completion(id, "late"));
        bench.pass(40);
        assertThat(bench.fra.killed).containsExactly("late");
        assertThat(bench.leases.renewed).containsExactly(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RUNNING", "FINISHED"})
    void likePostsThatBothStartHaveALeaseEach(String stateOfTheFirst) {
        String id = tokenOf(bench.route(again()));
        CompletableFuture<Router.Route> second = bench.post(again(), Map.of());
        bench.fra.list("q1", "ann", id, stateOfTheFirst, 0, "");
        bench.pass(4);
        assertThat(tokenOf(second.getNow(null))).isNotNull().isNotEqualTo(id);
    }

    @Test
    void aStatementThatFailsWithoutItsTokenIsSoonReleased() {
        String other = bench.admit();
        String id = tokenOf(bench.route(again()));
        bench.fra.list("q1", "ann", "", "FAILED", 0, "TABLE orders");
        bench.pass(7);
        assertThat(bench.leases.states).containsEntry(id, CANCELLED).containsEntry(other, HELD);
    }

    @Test
    void aQueryThatRunsAsAnotherUserIsKilled() {
        bench.fra.list("q1", "bob", bench.admit(), "RUNNING", 0, "");
        bench.pass(1);
        assertThat(bench.fra.killed).containsOnly("q1");
    }

    @Test
    void aLongLeaseIsCheckedForItsCancellation() {
        bench.leases.promise = Duration.ofHours(4);
        String id = running("q1");
        bench.pass(20);
        assertThat(bench.leases.checked).containsExactly(id);
    }

    @ParameterizedTest
    @CsvSource({"elsewhere, ann", "here, eve", "elsewhere, new", "here, repeating"})
    void aSteadyFloodDoesNotCrowdOutANewUser(String floodsAddress, String floodsUser) {
        assertRealPostsGetThrough(floodsAddress, floodsUser);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "ann"})
    void aFloodOfBadPasswordsFromTheSameAddressDoesNotCrowdOutANewUser(String floodsUser) {
        floodsHeaders = Bench.WRONG_PASSWORD;
        assertRealPostsGetThrough("here", floodsUser);
        assertThat(hasLease(bench.route(Bench.request("StartTransaction", "")))).isTrue();
    }

    @Test
    void aFloodFromTheSameAddressUnderEverNewNamesDoesNotCrowdOutANewUser() {
        bench.fra.requireSignIn();
        bench.iad.requireSignIn();
        floodsHeaders = Map.of("Authorization", "Negotiate wrong");
        realHeaders = Map.of("Authorization", "Basic right");
        assertRealPostsGetThrough("here", "new");
        assertThat(bench.leases.asked).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "ann"})
    void aStatementThatAFloodCrowdedOutGoesFirstOnceTrinoHasTakenItsCredentials(String floodsUser) {
        bench.leases.siteCores = 100;
        CompletableFuture<Router.Route> first = postInAFlood(floodsUser, 0);
        Router.Route turnedAway = first.getNow(null);
        assertThat(turnedAway.externalHeaders().get("X-Trino-Session")).startsWith("tollgate_is_crowded");
        assertThat(hasLease(turnedAway)).isFalse();
        assertThat(hasLease(postInAFlood(floodsUser, 100).getNow(null)))
                .as("before Trino has vouched for it")
                .isFalse();

        bench.router.event(completion(tokenOf(turnedAway), "failed"));
        assertThat(hasLease(postInAFlood(floodsUser, 200).getNow(null))).isTrue();
        assertThat(hasLease(postInAFlood(floodsUser, 300).getNow(null)))
                .as("the ticket is spent, and its statement never started")
                .isFalse();
    }

    @Test
    void aTransactionThatIsCrowdedOutIsNotSentToTrino() {
        bench.leases.siteCores = 100;
        flood("here", "ann", 0);
        CompletableFuture<Router.Route> post =
                bench.post(again().put("remoteAddr", "here"), Map.of("X-Trino-Transaction-Id", "some-transaction"));
        bench.pass(12);
        assertThat(post.getNow(null).errors()).singleElement().asString().contains("Too many statements");
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "ann"})
    void aFloodDoesNotCrowdOutATransactionThatHasBegun(String floodsUser) {
        bench.leases.siteCores = 100;
        ObjectNode begun = completion(tokenOf(bench.route(Bench.request("StartTransaction", ""))), "start");
        begun.withObject("/metadata").put("updateType", "START TRANSACTION");
        bench.router.event(begun);
        Map<String, String> within = Map.of("X-Trino-Transaction-Id", "begun-by-start");

        for (int second = 0; second < 60; second += 20) {
            assertThat(hasLease(postInAFlood(floodsUser, second, within, true).getNow(null)))
                    .isTrue();
        }
        assertThat(hasLease(postInAFlood(floodsUser, 100, within, false).getNow(null)))
                .isTrue();
        assertThat(hasLease(postInAFlood(floodsUser, 200, within, false).getNow(null)))
                .as("after one of its posts never started")
                .isFalse();
    }

    private CompletableFuture<Router.Route> postInAFlood(String floodsUser, int fromSecond) {
        return postInAFlood(floodsUser, fromSecond, Map.of(), false);
    }

    private CompletableFuture<Router.Route> postInAFlood(
            String floodsUser, int fromSecond, Map<String, String> headers, boolean starts) {
        CompletableFuture<Router.Route> post = new CompletableFuture<>();
        for (int second = fromSecond; second < fromSecond + 20; second++) {
            flood("here", floodsUser, second);
            if (second == fromSecond + 3) {
                post = bench.post(again().put("remoteAddr", "here"), headers);
                var unused = post.thenAccept(route -> {
                    if (starts && hasLease(route)) {
                        bench.router.event(completion(tokenOf(route), "q" + fromSecond));
                    }
                });
            }
            bench.pass(1);
        }
        return post;
    }

    private void flood(String floodsAddress, String floodsUser, int second) {
        for (int i = 0; i < 150; i++) {
            ObjectNode post = Bench.request(
                            "Query", floodsUser.equals("repeating") ? "TABLE orders" : "", "hive.sales.orders")
                    .put("remoteAddr", floodsAddress);
            post.withObject("/trinoRequestUser").put("user", floodsUser.equals("new") ? second + "-" + i : floodsUser);
            var unused = bench.post(post, floodsHeaders);
        }
    }

    private static boolean hasLease(Router.Route route) {
        return route.errors().isEmpty() && LeaseIds.isOwn(tokenOf(route));
    }

    private void assertRealPostsGetThrough(String floodsAddress, String floodsUser) {
        bench.leases.siteCores = 100;
        List<CompletableFuture<Router.Route>> real = new ArrayList<>();
        for (int second = 0; second < 60; second++) {
            flood(floodsAddress, floodsUser, second);
            if (second % 10 == 9 && second < 50) {
                real.add(bench.post(
                        Bench.request("Query", "", "hive.sales.orders").put("remoteAddr", "here"), realHeaders));
                var unused =
                        real.get(real.size() - 1).thenAccept(route -> bench.fra.run(tokenOf(route), tokenOf(route)));
            }
            bench.pass(1);
        }
        assertThat(real).hasSize(5).allMatch(post -> hasLease(post.getNow(null)));
    }

    @Test
    void aClusterWithNoWorkersIsAvoidedUnlessNoOtherMayRunTheStatement() {
        bench.fra.worker = new CompletableFuture<>();
        bench.pass(6);
        bench.fra.list("own", "tollgate", "", "WAITING_FOR_RESOURCES", 4, "SELECT 1");
        bench.pass(1);
        assertThat(route().routingGroup()).endsWith("iad");
        assertThat(bench.route(Bench.request("Query", "", "hive.sales.pay")).routingGroup())
                .endsWith("fra");
        bench.fra.worker.complete(true);
        assertThat(route().routingGroup()).endsWith("fra");
    }

    private List<Query> held() {
        return bench.leases.asked.stream()
                .filter(query -> bench.leases.states.get(query.id()) == HELD)
                .toList();
    }

    private static ObjectNode again() {
        return Bench.request("Query", "TABLE orders", "hive.sales.orders");
    }

    private static String tokenOf(Router.Route route) {
        return route.externalHeaders().get(Router.TRACE_TOKEN);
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
                        run.router.event(completion(id, id));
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

    private static ObjectNode completion(String id, String queryId) {
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "2026-01-01T00:00:00Z");
        event.putObject("context").put("traceToken", id).put("user", "ann");
        event.putObject("metadata").put("queryId", queryId);
        event.putObject("statistics").put("cpuTime", "PT1.5S").put("physicalInputBytes", 2_000_000_000L);
        return event;
    }
}
