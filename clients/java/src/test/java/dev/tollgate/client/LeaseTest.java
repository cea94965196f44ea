package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Exchange;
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
    void leasesAreRenewedInBatchesUntilTheyAreCompleted() {
        first.script = second.script = (op, id) -> op.equals("complete")
                ? FakeNode.record(200, id, new Lease(Lease.State.COMPLETED, 0))
                : FakeNode.held(id, 4);
        TollgateClient client = client();
        List<Reservation> held = IntStream.range(0, 50)
                .mapToObj(i -> client.blocking().reserve(query("q" + i).withLeaseS(4)))
                .toList();
        loop.pass(4500);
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
    void aHolderThatWakesFromASuspendPastItsLeaseIsToldAtOnce() {
        first.script = (op, id) -> FakeNode.held(id, 600);
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(600));
        loop.suspend(601_000);
        assertThat(reservation.mayRun()).isFalse();
        loop.pass(200);
        assertThat(reservation.lost()).isCompletedWithValue(Reservation.TOO_LATE);
    }

    @Test
    void aHolderThatWakesFromASuspendWithinItsLeaseRenewsAtOnce() {
        first.script = (op, id) -> FakeNode.held(id, 600);
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(600));
        loop.suspend(590_000);
        loop.pass(1000);
        assertThat(reservation.remaining()).isGreaterThan(Duration.ofSeconds(590));
    }

    @Test
    void thePromiseCountsFromWhenTheRequestWasSent() {
        first.script = (op, id) -> first.after(1000, FakeNode.held(id, 30));
        assertThat(client().blocking().reserve(query("q")).remaining()).isLessThan(Duration.ofSeconds(29));
    }

    @Test
    void anAdmissionWhosePromiseWasSpentWaitingIsRenewedFirst() {
        first.script =
                (op, id) -> op.equals("submit") ? first.after(1200, FakeNode.held(id, 1)) : FakeNode.held(id, 30);
        assertThat(client().blocking().reserve(query("q").withLeaseS(1)).mayRun())
                .isTrue();
        assertThat(first.ops()).containsExactly("submit", "renew");
    }

    @Test
    void aResumedLeaseIsKeptLikeAnyOther() {
        first.script = (op, id) -> first.ops().size() < 3
                ? FakeNode.held(id, 3)
                : FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = loop.await(client().resume("q"));
        assertThat(reservation.mayRun()).isTrue();
        assertThat(loop.await(reservation.lost())).contains("cancelled");
        assertThat(first.ops()).containsExactly("resume", "renew", "renew");
    }

    @Test
    void theHolderHearsOfACancellation() {
        first.script = (op, id) -> op.equals("submit")
                ? FakeNode.held(id, 3)
                : FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0));
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(1));
        assertThat(loop.await(reservation.lost())).contains("cancelled");
        assertThat(reservation.mayRun()).isFalse();
    }

    @Test
    void aLeaseThatCannotBeRenewedIsLostForGood() {
        first.script = second.script =
                (op, id) -> op.equals("submit") ? FakeNode.held(id, 2) : first.after(1800, FakeNode.held(id, 30));
        Reservation reservation = client().blocking().reserve(query("q").withLeaseS(1));
        assertThat(loop.await(reservation.lost())).contains("could not be renewed");
        loop.pass(1000);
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
    void anAdmissionThatNobodyWaitsForIsCancelled() {
        first.script = (op, id) -> first.after(200, FakeNode.held(id, 30));
        CompletableFuture<Reservation> unwanted = client().reserve(query("q"));
        loop.pass(50);
        unwanted.cancel(false);
        loop.pass(2000);
        assertThat(first.ops()).containsExactly("submit", "get", "query", "cancel");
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

    @Test
    void theRecordOfAnEndingHasTheNameThatItSent() {
        first.script = (op, id) -> FakeNode.held(id, 30);
        loop.await(client().endAs("second", Exchange.Op.CANCEL, "q", null));
        assertThat(recorded).extracting(Exchange::holder).containsExactly("second");
    }

    private List<String> holders() {
        return recorded.stream()
                .filter(exchange -> exchange.query() != null)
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
        assertThat(loop.await(heard)).isEqualTo(reservation.down()).containsExactly("a");
        assertThat(reservation.mayRun()).isTrue();
    }

    @Test
    void aReplacedLeaseIsNotLostEvenIfItsRenewalHearsFirst() {
        first.script = (op, id) -> op.equals("renew") && id.equals("old")
                ? FakeNode.record(409, id, new Lease(Lease.State.COMPLETED, 0))
                : id.equals("new") ? first.after(1500, FakeNode.held(id, 60)) : FakeNode.held(id, 3);
        Reservation old = client().blocking().reserve(query("old").withLeaseS(3));
        assertThat(loop.await(old.replace(query("new"))).mayRun()).isTrue();
        assertThat(recorded)
                .anyMatch(sent ->
                        sent.query() != null && "old".equals(sent.query().replaces()));
        assertThat(old.mayRun()).isFalse();
        assertThat(old.lost()).isNotDone();
        loop.await(old.complete(null));
        assertThat(first.endings()).containsExactly("complete old");
    }

    @Test
    void closingTheClientLosesAndCancelsItsLeases() {
        TollgateClient client = client();
        Reservation reservation = client.blocking().reserve(query("q"));
        client.close();
        assertThat(loop.await(reservation.lost())).contains("closed");
        assertThat(first.endings()).containsExactly("cancel q");
    }
}
