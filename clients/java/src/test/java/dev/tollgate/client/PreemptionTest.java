package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Preemptible work that cannot slow, in a program that follows no speeds. */
class PreemptionTest extends ClientRig {
    private static final Placement RIGID = new Placement(
            List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of("a"))),
            new Placement.Reserved(Map.of(), Map.of()),
            0,
            0,
            null,
            new Placement.Preemptible(1, false));

    private Function<String, Future<FakeNode.Answer>> speeds = id -> speed(id, 1);

    @Test
    void theCallerGetsItsReservationOnlyOnceTheWorkMayRun() {
        speeds = id -> speed(id, 0);
        CompletableFuture<Reservation> asked = rigidClient().reserve(query("q").withPreemptible(true));
        loop.pass(20_000);
        assertThat(asked).isNotDone();

        speeds = id -> speed(id, 1);
        Reservation reservation = loop.await(asked);
        loop.pass(60_000);

        assertThat(reservation.remaining().toMillis()).isBetween(1000L, 2000L);
        assertThat(first.queries.get("q").get("can_slow").asBoolean(true)).isFalse();
    }

    @Test
    void aStopIsToldWithItsReasonAndCancelsTheQuery() {
        Reservation reservation = rigidClient().blocking().reserve(query("q"));
        speeds = id -> ok(new Speed(id, 0, 0, Map.of(), "a", 2, Speed.Stop.reclaimed("a")));
        loop.pass(700);

        assertPreempted(reservation, "at a was taken back");
    }

    @Test
    void workThatIsSlowToStopKeepsItsLeaseUntilItCancels() {
        rigidClient();
        Reservation reservation = client(
                        options -> options.withUrls(List.of(first.url())).withCancelStopped(false))
                .blocking()
                .reserve(query("q"));
        List<String> heard = new ArrayList<>();
        var usual = first.script;
        first.script = (op, id) -> {
            heard.add(op);
            return usual.apply(op, id);
        };
        speeds = id -> ok(new Speed(id, 0, 0, Map.of(), "a", 2, Speed.Stop.reclaimed("a")));
        loop.pass(3000);

        assertThat(reservation.preempted()).isTrue();
        assertThat(reservation.remaining()).isZero();
        assertThat(reservation.leaseRemaining()).isPositive();
        assertThat(heard).doesNotContain("cancel");

        reservation.close();
        loop.pass(100);
        assertThat(heard).contains("cancel");
    }

    @Test
    void theCancellationIsRepeatedPastTheClientsPatienceWhileTheLeaseLasts() {
        rigidClient();
        Reservation reservation = client(
                        options -> options.withUrls(List.of(first.url())).withPatience(Duration.ofSeconds(3)))
                .blocking()
                .reserve(query("q"));
        var usual = first.script;
        first.script = (op, id) -> FakeNode.problem(503, 0);
        loop.pass(20_000);
        List<String> heard = new ArrayList<>();
        first.script = (op, id) -> {
            heard.add(op);
            return usual.apply(op, id);
        };
        loop.pass(5000);

        assertThat(reservation.preempted()).isTrue();
        assertThat(heard).containsExactly("cancel");
    }

    @Test
    void workIsStoppedBeforeItsLastGrantRunsOut() {
        Reservation reservation = rigidClient().blocking().reserve(query("q"));
        speeds = id -> FakeNode.problem(503, 0);
        loop.pass(reservation.remaining().toMillis() - 150);
        assertThat(reservation.mayRun()).isTrue();
        loop.pass(150);
        assertThat(reservation.lost()).isDone();

        loop.pass(5000);
        assertPreempted(reservation, "could not be confirmed");
    }

    @Test
    void aZeroWithNoReasonTakesNoGrantBackAndExtendsNone() {
        Reservation reservation = rigidClient().blocking().reserve(query("q"));
        speeds = id -> speed(id, 0);
        loop.pass(1000);
        speeds = id -> speed(id, 1);
        loop.pass(5000);
        assertThat(reservation.mayRun()).isTrue();

        speeds = id -> speed(id, 0);
        loop.pass(2100);
        assertPreempted(reservation, "could not be confirmed");
    }

    @Test
    void aGrantAfterASuspendDoesNotReviveTheWork() {
        Reservation reservation = rigidClient().blocking().reserve(query("q"));
        loop.suspend(3000);
        assertThat(reservation.mayRun()).isFalse();
        loop.pass(1000);

        assertPreempted(reservation, "could not be confirmed");
    }

    @Test
    void aQueryThatNeverGetsItsSpareIsCancelled() {
        speeds = id -> speed(id, 0);
        CompletableFuture<Reservation> asked = rigidClient().reserve(query("q"));
        loop.pass(32_000);

        assertPreempted(loop.await(asked), "before it started");
    }

    @Test
    void aReplacementRunsOnWhileTheSitesPassTheSpareToIt() {
        Reservation old = rigidClient().blocking().reserve(query("q"));
        speeds = id -> speed(id, id.equals("q") ? 1 : 0);
        Reservation next = loop.await(old.replace(query("next")));
        loop.await(old.complete(null));
        loop.pass(1000);
        speeds = id -> speed(id, 1);
        loop.pass(5000);

        assertThat(next.mayRun()).isTrue();
        assertThat(old.lost()).isNotDone();
        assertThat(first.endings()).containsExactly("complete q");
    }

    private void assertPreempted(Reservation reservation, String why) {
        assertThat(reservation.mayRun()).isFalse();
        assertThat(reservation.preempted()).isTrue();
        assertThat(reservation.lost().getNow("")).contains(why);
        assertThat(first.endings()).containsExactly("cancel q");
    }

    private TollgateClient rigidClient() {
        var usual = first.script;
        first.script = (op, id) -> switch (op) {
            case "speed" -> speeds.apply(id);
            case "submit", "renew" ->
                ok(new QueryRecord(new Decision.Admission(id, RIGID, 0, 1), new Lease(Lease.State.HELD, 30)));
            default -> usual.apply(op, id);
        };
        return client(options -> options.withUrls(List.of(first.url())));
    }

    private static Future<FakeNode.Answer> speed(String id, double speed) {
        return ok(new Speed(id, speed, 0, Map.of("a", 10 * speed), null, 2));
    }

    private static Future<FakeNode.Answer> ok(Object body) {
        return Future.succeededFuture(new FakeNode.Answer(200, body, 0));
    }
}
