package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** No lease outlives its holder, no loss is hidden, and there is one holder at a time. */
class HolderTest extends ClientRig {
    @Test
    void aCancellationThatOnlyTheCompletionShowsIsTold() {
        Reservation reservation = client().blocking().reserve(query("q"));
        first.script = (op, id) -> FakeNode.record(200, id, new Lease(Lease.State.CANCELLED, 0));
        reservation.close();
        assertThat(reservation.lost()).isCompletedWithValue("The lease has ended: cancelled.");
    }

    @Test
    void workThatOutranItsPromiseInAFrozenProcessIsTold() {
        Reservation reservation = client().blocking().reserve(query("q"));
        loop.freeze(31_000);
        first.script = (op, id) -> FakeNode.record(200, id, new Lease(Lease.State.COMPLETED, 0));
        reservation.close();
        assertThat(reservation.lost()).isCompletedWithValue(Reservation.TOO_LATE);
    }

    @Test
    void closingAReservationCompletesWhatReplacedIt() {
        try (Reservation old = client().blocking().reserve(query("a"))) {
            loop.await(loop.await(old.replace(query("b"))).replace(query("c")));
        }
        loop.pass(100);
        assertThat(first.endings()).containsExactlyInAnyOrder("complete a", "complete b", "complete c");
    }

    @Test
    void aReplacedReservationStillSendsItsFigures() {
        first.script = (op, id) -> op.equals("complete")
                ? FakeNode.record(200, id, new Lease(Lease.State.COMPLETED, 0))
                : FakeNode.held(id, 30);
        Reservation old = client().blocking().reserve(query("a"));
        loop.await(old.replace(query("b")));
        loop.pass(100);
        loop.await(old.complete(new Actual(900.0, null)));

        assertThat(first.reportedGb).containsExactly(Map.entry("a", 900.0));
        assertThat(first.endedBy).containsExactly(firstHolderOf("a"));
    }

    @Test
    void aReplacedQuerysRoomIsGivenUpOnlyOnceItsCallerHasMoved() {
        Reservation old = client().blocking().reserve(query("a"));
        assertThat(old.timeToMove()).isZero();
        Reservation next = loop.await(old.replace(query("b")));
        loop.pass(5000);
        assertThat(first.endings()).isEmpty();
        assertThat(old.timeToMove()).isBetween(Duration.ofSeconds(24), Duration.ofSeconds(25));

        loop.await(old.complete(null));
        assertThat(first.endings()).containsExactly("complete a");
        assertThat(old.timeToMove()).isZero();
        assertThat(next.mayRun()).isTrue();
        next.close();
        assertThat(first.endings()).containsExactly("complete a", "complete b");
    }

    @Test
    void endingAReplacementGivesUpTheRoomThatIsStillKept() {
        Reservation second = loop.await(client().blocking().reserve(query("a")).replace(query("b")));
        loop.pass(31_000);
        loop.await(loop.await(second.replace(query("c"))).cancel());
        assertThat(first.endings()).containsExactlyInAnyOrder("complete b", "cancel c");
    }

    @Test
    void closingTheClientGivesUpTheRoomThatIsStillKept() {
        TollgateClient client = client();
        loop.await(client.blocking().reserve(query("a")).replace(query("b")));
        client.close();
        assertThat(first.endings()).containsExactlyInAnyOrder("complete a", "cancel b");
    }

    @Test
    void aHolderWhoseQueryAnotherCancelledSaysOnceThatItHasStopped() {
        Reservation reservation = client().blocking().reserve(query("q"));
        first.script =
                (op, id) -> FakeNode.record(op.equals("renew") ? 409 : 200, id, new Lease(Lease.State.CANCELLED, 0));
        loop.await(reservation.lost());
        loop.pass(1000);
        assertThat(first.endings()).as("before the work has stopped").isEmpty();
        reservation.close();
        reservation.close();
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void closingAReservationWithdrawsAReplacementThatWaits() {
        first.script = (op, id) -> id.equals("a") ? FakeNode.held(id, 30) : waiting();
        try (Reservation old = client().blocking().reserve(query("a"))) {
            var unused = old.replace(query("b"));
            loop.pass(1000);
        }
        loop.pass(1000);
        assertThat(first.endings()).containsExactlyInAnyOrder("complete a", "cancel b");
    }

    @Test
    void aReplacementThatNobodyTakesLosesTheOldLeaseAloud() {
        Reservation old = client().blocking().reserve(query("a"));
        giveUpOn(old.replace(query("b")));
        loop.pass(6000);
        assertThat(old.lost()).isDone();
        assertThat(first.endings()).as("before the work has stopped").containsExactly("cancel b");
        old.close();
        loop.pass(1000);
        assertThat(first.endings()).containsOnlyOnce("complete a");
    }

    @Test
    void closingTheClientWithdrawsAQueryThatWaitsAndKeepsOneThatWasAbandoned() {
        TollgateClient client = client();
        client.blocking().reserve(query("handed-on")).abandon();
        first.script = (op, id) -> waiting();
        CompletableFuture<Reservation> undecided = client.reserve(query("q"));
        loop.pass(1000);
        client.close();
        assertThatThrownBy(undecided::join).hasMessageContaining("closed");
        assertThat(first.endings()).containsExactly("cancel q");
    }

    /** A thread that wakes from {@code get} helps to run the future's dependents, so any thread may be the slow one. */
    @Test
    void closingTheClientWaitsForAWithdrawalThatAnotherThreadIsAboutToBegin() {
        TollgateClient client = client();
        first.script = (op, id) -> waiting();
        CompletableFuture<Reservation> undecided = client.reserve(query("q"));
        loop.pass(1000);
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        loop.beforeNextTask = () -> {
            stalled.complete(true);
            goOn.join();
        };
        CompletableFuture<?> other =
                CompletableFuture.runAsync(() -> undecided.cancel(false), task -> new Thread(task).start());
        stalled.join();
        loop.after(1_000_000, () -> {
            goOn.complete(true);
            other.join();
        });
        client.close();
        goOn.complete(true);
        other.join();
        assertThat(first.endings()).containsExactly("cancel q");
    }

    @Test
    void closingTheClientWaitsForACompletionButNotForAClusterThatIsDown() {
        TollgateClient client = client();
        first.script = (op, id) -> first.after(200, FakeNode.held(id, 30));
        CompletableFuture<?> completion = client.complete("q", null);
        client.close();
        assertThat(completion).isCompleted();

        TollgateClient other = client();
        other.blocking().reserve(query("r"));
        first.paused = second.paused = true;
        long beforeUs = loop.micros();
        other.close();
        assertThat(loop.micros() - beforeUs).isLessThan(6_000_000);
    }

    @Test
    void aDuplicateThatIsCalledOffLeavesTheFirstInLine() {
        first.queries.put("q", Json.parseReply(Json.bytes(Holder.named(query("q"), "earlier")), JsonNode.class));
        first.script = (op, id) -> waiting();
        CompletableFuture<Reservation> duplicate = client().reserve(query("q"));
        loop.pass(1000);
        duplicate.cancel(false);
        loop.pass(10_000);
        assertThat(first.ops()).endsWith("get", "query");
    }

    @Test
    void aReservationWhoseCallerGaveUpIsCancelledUnlessTheCallerComesBack() throws Exception {
        TollgateClient client = client();
        CompletableFuture<Reservation> forgotten = client.reserve(query("forgotten"));
        CompletableFuture<Reservation> polled = client.reserve(query("polled"));
        CompletableFuture<Reservation> unhurried = client.reserve(query("unhurried"));
        giveUpOn(forgotten);
        giveUpOn(polled);
        loop.pass(1000);
        polled.get(0, TimeUnit.SECONDS);
        loop.pass(60_000);
        assertThat(first.endings()).containsExactly("cancel forgotten");
        assertThat(forgotten.join().lost()).isDone();
        assertThat(List.of(polled.join(), unhurried.join())).allMatch(Reservation::mayRun);
    }

    @Test
    void anUnheardAdmissionIsCancelledUnlessItsCallIsRepeated() {
        BlockingClient client = client(
                        options -> options.withUrls(List.of(first.url())).withPatience(Duration.ofSeconds(1)))
                .blocking();
        first.script = (op, id) -> FakeNode.problem(503, 0);
        for (String id : List.of("dropped", "repeated")) {
            assertThatThrownBy(() -> client.reserve(query(id).withLeaseS(600))).isInstanceOf(TollgateException.class);
        }
        loop.pass(60_000);
        first.script = (op, id) -> FakeNode.held(id, 600);
        loop.pass(4000);
        assertThat(client.reserve(query("repeated").withLeaseS(600)).mayRun()).isTrue();
        loop.pass(60_000);
        assertThat(first.endings()).containsExactly("cancel dropped");
    }

    @Test
    void aResumedHoldersRepeatedReplacementIsNotWithdrawn() {
        BlockingClient client = client(
                        options -> options.withUrls(List.of(first.url())).withPatience(Duration.ofSeconds(1)))
                .blocking();
        first.script = (op, id) -> id.equals("q") ? resumed(id, first.resumedBy.get(id), 0) : FakeNode.problem(503, 0);
        Reservation old = client.resume("q");
        assertThatThrownBy(() -> loop.await(old.replace(query("grown").withLeaseS(600))))
                .hasStackTraceContaining("TollgateException");
        first.script = (op, id) -> id.equals("q") ? resumed(id, first.resumedBy.get(id), 0) : FakeNode.held(id, 600);
        assertThat(loop.await(old.replace(query("grown").withLeaseS(600))).mayRun())
                .isTrue();
        loop.pass(60_000);
        assertThat(first.endings()).doesNotContain("cancel grown");
    }

    @Test
    void anUnheardAdmissionThatItsCallerTakesUpAsSharedIsNotWithdrawn() {
        TollgateClient client =
                client(options -> options.withUrls(List.of(first.url())).withPatience(Duration.ofSeconds(1)));
        first.script = (op, id) -> FakeNode.problem(503, 0);
        assertThatThrownBy(() -> client.blocking().reserve(query("q").withLeaseS(600)))
                .isInstanceOf(TollgateException.class);
        first.script = (op, id) -> FakeNode.held(id, 600);
        assertThat(loop.await(client.resumeShared("q")).mayRun()).isTrue();
        loop.pass(60_000);
        assertThat(first.endings()).isEmpty();
    }

    @Test
    void aResumeWaitsForTheDecisionAndThenForTheEarlierHolder() {
        long decidedUs = loop.micros() + 100_000_000;
        long aloneUs = decidedUs + 100_000_000;
        first.script = (op, id) -> loop.micros() < decidedUs
                ? waiting()
                : resumed(id, first.resumedBy.get(id), Math.max(0, (aloneUs - loop.micros()) / 1e6));
        assertThat(client().blocking().resume("q").mayRun()).isTrue();
        assertThat(loop.micros()).isBetween(aloneUs, aloneUs + 1_000_000);
        assertThat(first.ops().stream().filter("renew"::equals)).hasSizeGreaterThanOrEqualTo(10);
    }

    @Test
    void theReplacementOfAResumedQueryBearsItsHoldersName() {
        first.script = (op, id) -> id.equals("q") ? resumed(id, first.resumedBy.get(id), 0) : FakeNode.held(id, 30);
        loop.await(client().blocking().resume("q").replace(query("grown")));
        assertThat(first.queries.get("grown").at("/labels/tollgate.holder").asText())
                .isEqualTo(first.resumedBy.get("q"));
    }

    @Test
    void aHolderWhoseReplacementIsNotHeldHasLostItsLeaseAndEndsOnlyItsOwnPromise() {
        try (Reservation reservation = client().blocking().reserve(query("q"))) {
            Decision no = new Decision.Rejection("grown", Reasons.NOT_HELD, false, null, List.of(), "Resumed.");
            first.script = (op, id) -> Future.succeededFuture(new FakeNode.Answer(200, new QueryRecord(no, null), 0));
            loop.await(reservation.replace(query("grown")));
            assertThat(reservation.lost()).isDone();
        }
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void aResumeThatALaterOneOvertakesMayNotRunAndSaysSo() {
        first.script = (op, id) -> resumed(id, op.equals("resume") ? first.resumedBy.get(id) : "later", 5);
        try (Reservation overtaken = client().blocking().resume("q")) {
            assertThat(overtaken.mayRun()).isFalse();
            assertThat(overtaken.heldByAnother()).isTrue();
        }
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(first.resumedBy.get("q"));
    }

    @Test
    void aHolderWhoseQueryIsResumedLosesItAndSaysWhenItHasStopped() {
        Reservation reservation = client().blocking().reserve(query("q"));
        first.script = (op, id) -> resumed(id, "later", 20);
        assertThat(loop.await(reservation.lost())).contains("resumed");
        assertThat(reservation.mayRun()).isFalse();
        loop.pass(1000);
        assertThat(first.endings()).as("before the work has stopped").isEmpty();
        loop.await(reservation.cancel());
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void aHolderThatSleptThroughAResumeEndsOnlyItsOwnPromise() {
        Reservation reservation = client().blocking().reserve(query("q"));
        loop.freeze(60_000);
        first.script = (op, id) -> resumed(id, "later", 0);
        reservation.close();
        assertThat(reservation.lost()).isDone();
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void anEndingNamesItsHolderAndTellsOfAResume() {
        Reservation completed = client().blocking().reserve(query("q"));
        Reservation cancelled = client().blocking().reserve(query("r"));
        first.script = (op, id) -> resumed(id, "later", 20);
        completed.close();
        loop.await(cancelled.cancel());
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"), firstHolderOf("r"));
        assertThat(completed.lost().getNow("")).contains("resumed");
        assertThat(cancelled.heldByAnother()).isTrue();
    }

    @Test
    void aSharedReservationEndsNothingThatWasResumedEither() {
        Reservation shared = loop.await(client().reserveShared(query("q")));
        first.script = (op, id) -> resumed(id, "later", 20);
        loop.await(shared.cancel());
        assertThat(first.endedBy).containsExactly("no name");
        assertThat(shared.heldByAnother()).isTrue();
    }

    @Test
    void aHolderWhoseQueryAnotherReplacedSaysOnceThatItHasStopped() {
        Reservation reservation = client().blocking().reserve(query("q"));
        first.script = (op, id) -> FakeNode.record(409, id, new Lease(Lease.State.COMPLETED, 0));
        loop.await(reservation.lost());
        assertThat(first.endings()).as("before the work has stopped").isEmpty();
        reservation.close();
        reservation.close();
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void aSubmitterThatIsResumedBeforeItStartsSaysSoAtOnce() {
        first.script = (op, id) -> resumed(id, "later", 20);
        assertThat(client().blocking().reserve(query("q")).mayRun()).isFalse();
        loop.pass(1000);
        assertThat(first.endedBy).containsExactly(firstHolderOf("q"));
    }

    @Test
    void aResumeStartsWithinASecondOfTheEarlierHoldersEnding() {
        long stoppedUs = loop.micros() + 2_500_000;
        first.script = (op, id) -> resumed(id, first.resumedBy.get(id), loop.micros() < stoppedUs ? 25 : 0);
        assertThat(client().blocking().resume("q").mayRun()).isTrue();
        assertThat(loop.micros()).isBetween(stoppedUs, stoppedUs + 1_100_000);
    }

    private String firstHolderOf(String id) {
        return first.queries.get(id).at("/labels/tollgate.holder").asText();
    }

    /** Only a cancellation is answered. */
    private Future<FakeNode.Answer> waiting() {
        FakeNode.Asked last = first.asked.get(first.asked.size() - 1);
        return last.op().equals("cancel")
                ? FakeNode.record(200, last.id(), new Lease(Lease.State.CANCELLED, 0))
                : first.after(100, FakeNode.problem(202, 0));
    }

    private static Future<FakeNode.Answer> resumed(String id, String holder, double waitS) {
        return FakeNode.record(200, id, new Lease(Lease.State.HELD, 30, List.of(), new Lease.Resumed(holder, waitS)));
    }

    private static void giveUpOn(CompletableFuture<Reservation> reservation) {
        assertThatThrownBy(() -> reservation.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
}
