package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Speed;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpeedTest extends ClientRig {
    private volatile Function<String, Future<FakeNode.Answer>> speeds = id -> FakeNode.problem(503, 0);

    private TollgateClient follower(double floor, double finishWithinS) {
        admit(floor, finishWithinS);
        return client(options -> options.withUrls(List.of(first.url())).withFollowSpeeds(true));
    }

    private void admit(double floor, double finishWithinS) {
        first.script = second.script =
                (op, id) -> op.equals("speed") ? speeds.apply(id) : FakeNode.floor(id, floor, finishWithinS);
    }

    private void awaitOp(String op, int times) throws InterruptedException {
        while (first.ops().stream().filter(op::equals).count() < times) {
            Thread.sleep(10);
        }
    }

    @Test
    void theListenerHearsEachChangeAndTheFallToTheFloorWhenAnswersStop() throws InterruptedException {
        Reservation reservation = follower(0.25, 600).blocking().reserve(query("q"));
        BlockingQueue<Speed> heard = new LinkedBlockingQueue<>();
        reservation.onSpeed(heard::add);
        assertThat(heard.take().cores()).isEqualTo(Map.of("a", 2.5));

        speeds = id -> FakeNode.speed(id, 1, 300);
        assertThat(heard.take().speed()).isEqualTo(1);
        awaitOp("speed", first.ops().size() + 1);
        assertThat(heard).isEmpty();

        speeds = id -> FakeNode.speed(id, 0.5, 1.5);
        assertThat(heard.take()).isEqualTo(new Speed("q", 0.5, 0, Map.of("a", 5.0), "a", 1.5));
        speeds = id -> FakeNode.never();
        assertThat(heard.take().speed()).isEqualTo(0.25);
        assertThat(reservation.mayRun()).isTrue();
        assertThat(recorded).extracting(Exchange::op).containsOnly(Exchange.Op.SUBMIT);
    }

    @Test
    void manyQueriesShareBatches() throws InterruptedException {
        speeds = id -> FakeNode.speed(id, 1, 300);
        TollgateClient client = follower(0.5, 600);
        List<Reservation> held = IntStream.range(0, 100)
                .mapToObj(i -> client.blocking().reserve(query("q" + i)))
                .toList();
        while (!held.stream().allMatch(one -> one.speed().speed() == 1) || !first.batchSizes.contains(100)) {
            Thread.sleep(10);
        }
        assertThat(held).allMatch(one -> one.speed().cores().equals(Map.of("a", 10.0)));
    }

    @Test
    void aQueryWithNoFloorGivesUpOnceFullSpeedWouldBeLate() throws InterruptedException {
        speeds = id -> FakeNode.speed(id, 0, 2);
        Reservation reservation = follower(0, 3).blocking().reserve(query("q"));
        assertThat(reservation.lost().join()).contains("deadline");
        assertThat(reservation.gaveUp()).isTrue();
        assertThat(reservation.mayRun()).isFalse();
        awaitOp("cancel", 1);
    }

    @Test
    void aCancellationIsHeardWithTheNextSpeed() {
        speeds = id -> FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = follower(0.5, 600).blocking().reserve(query("q"));
        assertThat(reservation.lost().join()).contains("cancelled");
        assertThat(reservation.gaveUp()).isFalse();
        assertThat(first.ops()).doesNotContain("renew");
    }

    @Test
    void completionReportsTheTimeAtFullSpeed() throws InterruptedException {
        long startUs = ClientClock.micros();
        Reservation reservation = follower(0.25, 600).blocking().reserve(query("q"));
        Thread.sleep(200);
        reservation.complete(new Actual(7.0, null)).join();
        assertThat(first.actuals.get(0).get("gb").asDouble()).isEqualTo(7);
        assertThat(first.actuals.get(0).get("full_speed_s").asDouble())
                .isBetween(0.049, 0.25 * (ClientClock.micros() - startUs) / 1e6);
    }

    @Test
    void aTimeThatIsOnlyPartOfTheWorkIsNotReported() throws InterruptedException {
        TollgateClient client = follower(0.25, 600);
        client.blocking().resume("restarted").close();
        client.blocking().reserve(query("failed")).completeUntimed(null).join();
        client.blocking().reserve(query("old")).replace(query("new")).join();
        awaitOp("complete", 3);
        assertThat(first.actuals).isEmpty();
    }

    @Test
    void aFullFloorNeedsNoCallsAndStillTeachesItsTime() {
        admit(1, 600);
        client().blocking().reserve(query("q")).close();
        assertThat(first.ops()).containsExactly("submit", "complete");
        assertThat(first.actuals.get(0).has("full_speed_s")).isTrue();
    }

    @Test
    void aQueryWithNoDeadlineSendsNothingThatAnOlderNodeWouldRefuse() {
        Reservation reservation =
                client(options -> options.withFollowSpeeds(true)).blocking().reserve(query("q"));
        assertThat(reservation.speed().speed()).isEqualTo(1);
        reservation.close();
        assertThat(first.actuals).isEmpty();
    }

    @Test
    void aProgramThatFollowsNoSpeedsNeverRunsOnPartOfAReservation() {
        admit(0.5, 600);
        BlockingClient client = client().blocking();
        assertThatThrownBy(() -> client.reserve(query("own").withFinishWithinS(600.0)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("withFollowSpeeds");
        assertThatThrownBy(() -> client.reserve(query("default")))
                .isInstanceOf(TollgateException.class)
                .hasMessageContaining("default_deadline");
        assertThat(first.ops()).containsExactly("submit", "cancel");
    }
}
