package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseTest extends ClientRig {
    @Test
    void leasesAreRenewedInBatchesUntilTheyAreCompleted() throws InterruptedException {
        first.script = second.script = (op, id) -> op.equals("complete")
                ? FakeNode.record(200, id, new Lease(Lease.State.COMPLETED, 0))
                : FakeNode.held(id, 4);
        TollgateClient client = client();
        List<Reservation> held = IntStream.range(0, 50)
                .mapToObj(i -> client.blocking().reserve(query("q" + i).withLeaseS(4)))
                .toList();
        Thread.sleep(4500);
        assertThat(held).allMatch(Reservation::mayRun);
        assertThat(first.batchSizes).anyMatch(size -> size > 1);
        held.forEach(Reservation::close);
        assertThat(held)
                .noneMatch(Reservation::mayRun)
                .noneMatch(one -> one.lost().isDone());
        assertThat(held).allMatch(one -> one.record().lease().state() == Lease.State.COMPLETED);
    }

    @Test
    void anEndedReservationIsNotKeptInMemoryUntilItsRenewal() {
        TollgateClient client = client();
        first.script = (op, id) -> FakeNode.held(id, 3600);
        WeakReference<Reservation> ended =
                new WeakReference<>(client.blocking().reserve(query("q").withLeaseS(3600)));
        Reservation kept = client.blocking().reserve(query("other").withLeaseS(3600));
        ended.get().abandon();
        System.gc();
        assertThat(ended.get()).isNull();
        assertThat(kept.mayRun()).isTrue();
    }

    @Test
    void thePromiseCountsFromWhenTheRequestWasSent() {
        first.script = (op, id) -> FakeNode.after(1000, FakeNode.held(id, 30));
        assertThat(client().blocking().reserve(query("q")).remaining()).isLessThan(Duration.ofSeconds(29));
    }

    @Test
    void anAdmissionWhosePromiseWasSpentWaitingIsRenewedFirst() {
        first.script =
                (op, id) -> op.equals("submit") ? FakeNode.after(1200, FakeNode.held(id, 1)) : FakeNode.held(id, 30);
        assertThat(client().blocking().reserve(query("q").withLeaseS(1)).mayRun())
                .isTrue();
        assertThat(first.ops()).containsExactly("submit", "renew");
    }

    @Test
    void aResumedLeaseIsKeptLikeAnyOther() {
        first.script = (op, id) -> first.ops().size() < 3
                ? FakeNode.held(id, 3)
                : FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = client().resume("q").join();
        assertThat(reservation.mayRun()).isTrue();
        assertThat(reservation.lost().join()).contains("cancelled");
        assertThat(first.ops()).containsOnly("renew");
    }

    @Test
    void theHolderHearsOfACancellation() {
        first.script = (op, id) -> op.equals("submit")
                ? FakeNode.held(id, 3)
                : FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(1));
        assertThat(reservation.lost().join()).contains("cancelled");
        assertThat(reservation.mayRun()).isFalse();
    }

    @Test
    void aLeaseThatCannotBeRenewedIsLostForGood() throws InterruptedException {
        first.script = second.script =
                (op, id) -> op.equals("submit") ? FakeNode.held(id, 2) : FakeNode.after(1800, FakeNode.held(id, 30));
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(1));
        assertThat(reservation.lost().join()).contains("could not be renewed");
        Thread.sleep(1000);
        assertThat(reservation.mayRun()).isFalse();
    }

    @Test
    void aRetryOfAnEndedAdmissionMayNotRun() {
        first.script = (op, id) -> FakeNode.record(200, id, new Lease(Lease.State.EXPIRED, 0));
        try (Reservation reservation = client().blocking().reserve(query("q"))) {
            assertThat(reservation.mayRun()).isFalse();
        }
        assertThat(first.ops()).containsExactly("submit");
    }

    @Test
    void anAdmissionThatNobodyWaitsForIsCancelled() throws InterruptedException {
        first.script = (op, id) -> FakeNode.after(200, FakeNode.held(id, 30));
        CompletableFuture<Reservation> unwanted = client().reserve(query("q"));
        unwanted.cancel(false);
        while (first.asked.size() < 2) {
            Thread.sleep(10);
        }
        assertThat(first.ops()).containsExactly("submit", "cancel");
    }

    @Test
    void aCallThatRepeatsAnUnansweredOneIsTheSameHolderAndAnyOtherIsNot() {
        BlockingClient client =
                client(options -> options.withPatience(Duration.ofMillis(300))).blocking();
        first.script = second.script = (op, id) -> FakeNode.problem(503, 0);
        assertThatThrownBy(() -> client.reserve(query("q"))).isInstanceOf(TollgateException.class);
        first.script = second.script = (op, id) -> FakeNode.held(id, 30);
        client.reserve(query("q"));
        assertThat(holders()).hasSize(1);
        client.reserve(query("q"));
        assertThat(holders()).hasSize(2);
    }

    private List<String> holders() {
        return recorded.stream()
                .map(exchange -> exchange.query().labels().get(Holder.LABEL))
                .distinct()
                .toList();
    }

    @Test
    void theHolderHearsWhatIsDownAndKeepsItsLease() {
        first.script = (op, id) -> op.equals("submit")
                ? FakeNode.held(id, 3)
                : FakeNode.record(200, id, new Lease(Lease.State.HELD, 30, List.of("a")));
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(3));
        CompletableFuture<List<String>> heard = new CompletableFuture<>();
        reservation.onDown(heard::complete);
        assertThat(heard.join()).isEqualTo(reservation.down()).containsExactly("a");
        assertThat(reservation.mayRun()).isTrue();
    }

    @Test
    void aReplacedLeaseIsNotLostEvenIfItsRenewalHearsFirst() {
        first.script = (op, id) -> op.equals("renew") && id.equals("old")
                ? FakeNode.record(409, id, new Lease(Lease.State.COMPLETED, 0))
                : id.equals("new") ? FakeNode.after(1500, FakeNode.held(id, 60)) : FakeNode.held(id, 3);
        Reservation old = client().blocking().reserve(query("old").withLeaseS(3));
        assertThat(old.replace(query("new")).join().mayRun()).isTrue();
        assertThat(recorded)
                .anyMatch(sent ->
                        sent.query() != null && "old".equals(sent.query().replaces()));
        assertThat(old.mayRun()).isFalse();
        assertThat(old.lost()).isNotDone();
    }

    @Test
    void closingTheClientLosesItsLeases() {
        TollgateClient client = client();
        Reservation reservation = client.blocking().reserve(query("q"));
        client.close();
        assertThat(reservation.lost().join()).contains("closed");
    }
}
