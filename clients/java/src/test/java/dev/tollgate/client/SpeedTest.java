package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each query needs 10 cores at site a for 60 s. */
class SpeedTest extends ClientRig {
    private final List<Double> heard = new ArrayList<>();
    private Function<String, Future<FakeNode.Answer>> speeds = id -> FakeNode.problem(503, 0);

    @Test
    void theListenerHearsEachChangeAndTheFallToTheFloorWhenAnswersStop() {
        Reservation reservation = listening(0.25);
        assertThat(reservation.speed().cores()).isEqualTo(Map.of("a", 2.5));
        speeds = id -> speed(id, 1);
        loop.pass(5000);
        speeds = id -> speed(id, 0.5);
        loop.pass(600);
        assertThat(heard).containsExactly(0.25, 1.0, 0.5);
        speeds = id -> FakeNode.never();
        loop.pass(2000);
        assertThat(heard).containsExactly(0.25, 1.0, 0.5, 0.25);
        assertThat(reservation.mayRun()).isTrue();
        assertThat(recorded).extracting(Exchange::op).containsOnly(Exchange.Op.SUBMIT);
    }

    @Test
    void aSpeedRunsOutCountedFromWhenItWasAskedFor() {
        speeds = id -> first.after(1500, speed(id, 1));
        Reservation reservation = listening(0.25);
        loop.pass(100);
        speeds = id -> FakeNode.never();
        loop.pass(1600);
        assertThat(reservation.speed().speed()).isEqualTo(1);
        assertThat(reservation.speed().validS()).isCloseTo(0.3, within(0.02));
        loop.freeze(320);
        assertThat(reservation.speed().speed()).isEqualTo(0.25);
    }

    @Test
    void aHolderThatWakesFromASuspendHasItsFloor() {
        speeds = id -> speed(id, 1);
        Reservation reservation = listening(0.25);
        loop.pass(100);
        speeds = id -> FakeNode.never();
        loop.suspend(3000);
        assertThat(reservation.speed().speed()).isEqualTo(0.25);
        loop.pass(200);
        assertThat(heard).endsWith(1.0, 0.25);
    }

    @Test
    void theSpeedsOfQueriesOfManySitesAreAskedForInOneBatch() {
        speeds = id -> speed(id, 1);
        TollgateClient client = follower(0.5, 600);
        List<Reservation> held = IntStream.range(0, 100)
                .mapToObj(i -> client.blocking().reserve(query("q" + i + "@site" + i % 7)))
                .toList();
        loop.pass(1000);
        first.batchSizes.clear();
        loop.pass(1000);
        assertThat(first.batchSizes).containsExactly(100, 100);
        assertThat(held).allMatch(one -> one.speed().cores().equals(Map.of("a", 10.0)));
    }

    @Test
    void anotherQuerysSpeedIsNotFollowed() {
        speeds = id -> speed("other", 1);
        listening(0.25);
        loop.pass(3000);
        assertThat(heard).containsExactly(0.25);
    }

    @Test
    void aQueryWithNoFloorGivesUpOnceFullSpeedWouldBeLate() {
        speeds = id -> speed(id, 0);
        Reservation reservation = follower(0, 70).blocking().reserve(query("q"));
        loop.pass(9500);
        assertThat(reservation.mayRun()).isTrue();
        loop.pass(1500);
        assertThat(reservation.lost().getNow("")).contains("deadline");
        assertThat(reservation.gaveUp()).isTrue();
        assertThat(first.endings()).containsExactly("cancel q");
    }

    @Test
    void aCancellationIsHeardWithTheNextSpeed() {
        speeds = id -> FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = listening(0.5);
        loop.pass(600);
        assertThat(reservation.lost().getNow("")).contains("cancelled");
        assertThat(reservation.gaveUp()).isFalse();
    }

    @Test
    void completionReportsTheTimeAtFullSpeed() {
        speeds = id -> speed(id, 0.5);
        Reservation reservation = listening(0.25);
        loop.pass(20_000);
        loop.await(reservation.complete(new Actual(7.0, null)));
        assertThat(first.actuals.get(0).get("gb").asDouble()).isEqualTo(7);
        assertThat(first.actuals.get(0).get("full_speed_s").asDouble()).isCloseTo(10, within(0.05));
    }

    @Test
    void aTimeThatIsOnlyPartOfTheWorkIsNotReported() {
        TollgateClient client = follower(0.25, 600);
        client.blocking().resume("restarted").close();
        loop.await(client.blocking().reserve(query("failed")).completeUntimed(null));
        assertThat(first.endings()).hasSize(2);
        assertThat(first.actuals).isEmpty();
    }

    @Test
    void aReplacedQueryKeepsItsSpeedWhileItsSuccessorWaitsAndIsThenCompleted() {
        speeds = id -> speed(id, 0.75);
        Reservation old = listening(0.25);
        var usual = first.script;
        first.script = (op, id) -> id.equals("next") ? first.after(900, FakeNode.problem(202, 0)) : usual.apply(op, id);
        CompletableFuture<Reservation> next = old.replace(query("next").withFinishWithinS(600.0));
        loop.pass(100_000);
        assertThat(old.speed().speed()).isEqualTo(0.75);
        assertThat(first.endings()).isEmpty();
        assertThat(first.paths).anyMatch(path -> path.matches(".*/next\\?.*&waited_s=9\\d\\..*"));
        first.script = usual;
        loop.pass(2000);
        assertThat(loop.await(next).speed().speed()).isEqualTo(0.75);
        loop.await(old.complete(null));
        assertThat(first.endings()).containsExactly("complete q");
        assertThat(first.actuals).isEmpty();
    }

    @Test
    void aClientThatFollowsNoSpeedsAsksForAFullFloorAndStillReportsItsTime() {
        admit(1, 600);
        client().blocking().reserve(query("q").withFinishWithinS(600.0)).close();
        assertThat(first.queries.get("q").get("can_slow").asBoolean(true)).isFalse();
        assertThat(first.ops()).containsExactly("submit", "complete");
        assertThat(first.actuals.get(0).has("full_speed_s")).isTrue();
    }

    @Test
    void aQueryWithNoDeadlineSendsNothingThatAnOlderNodeWouldRefuse() {
        Reservation reservation =
                client(options -> options.withFollowSpeeds(true)).blocking().reserve(query("q"));
        assertThat(reservation.speed().speed()).isEqualTo(1);
        reservation.close();
        assertThat(first.queries.get("q").has("can_slow")).isFalse();
        assertThat(first.paths).noneMatch(path -> path.contains("waited_s"));
        assertThat(first.actuals).isEmpty();
    }

    @Test
    void aClientThatFollowsNoSpeedsCannotResumePartOfAReservation() {
        admit(0.5, 600);
        assertThatThrownBy(() -> client().blocking().resume("q"))
                .isInstanceOf(TollgateException.class)
                .hasMessageContaining("withFollowSpeeds");
        loop.pass(60_000);
        assertThat(first.ops()).containsExactly("resume");
    }

    private Reservation listening(double floor) {
        Reservation reservation = follower(floor, 600).blocking().reserve(query("q"));
        reservation.onSpeed(speed -> heard.add(speed.speed()));
        return reservation;
    }

    private TollgateClient follower(double floor, double finishWithinS) {
        admit(floor, finishWithinS);
        return client(options -> options.withUrls(List.of(first.url())).withFollowSpeeds(true));
    }

    private void admit(double floor, double finishWithinS) {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of("a"))),
                new Placement.Reserved(Map.of("a", (long) (floor * 10_000)), Map.of()),
                0,
                floor,
                new Placement.Deadline(finishWithinS, 1, 60));
        first.script = (op, id) -> op.equals("speed")
                ? speeds.apply(id)
                : ok(new QueryRecord(new Decision.Admission(id, placement, 0, 1), new Lease(Lease.State.HELD, 30)));
    }

    private static Future<FakeNode.Answer> speed(String id, double speed) {
        return ok(new Speed(id, speed, 0, Map.of("a", 10 * speed), speed < 1 ? "a" : null, 2));
    }

    private static Future<FakeNode.Answer> ok(Object body) {
        return Future.succeededFuture(new FakeNode.Answer(200, body, 0));
    }
}
