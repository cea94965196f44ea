package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetryTest extends ClientRig {
    @Test
    void aPendingQueryIsSentAgainUnderItsId() {
        first.script = (op, id) -> first.asked.size() < 3 ? FakeNode.problem(202, 0) : FakeNode.held(id, 30);
        assertThat(client().blocking().submit(query("q@a")).mayRun()).isTrue();
        assertThat(recorded).extracting(Exchange::status).containsExactly(202, 202, 200);
        assertThat(first.asked).extracting(FakeNode.Asked::id).containsOnly("q@a");
    }

    @Test
    void aDeadNodeIsPassedOver() {
        TollgateClient client = client();
        first.close();
        assertThat(client.blocking().submit(query("q")).mayRun()).isTrue();
        assertThat(recorded).extracting(Exchange::status).containsExactly(Exchange.NO_REPLY, 200);
    }

    @Test
    void aPausedNodeIsLeftBeforeTheRequestTimesOutAndIsUsedAgainOnceItAnswers() {
        BlockingClient client = client().blocking();
        first.paused = true;
        second.script = (op, id) -> FakeNode.held(id, 2);
        assertThat(client.submit(query("q").withMaxWaitS(600)).lease().remainingS())
                .isEqualTo(2);
        assertThat(recorded.get(0).answeredUs() - recorded.get(0).sentUs()).isLessThan(10_000_000);
        first.paused = false;
        while (first.asked.isEmpty()) {
            client.get("q");
        }
    }

    @Test
    void twoNodesThatAreSlowToFailDoNotKeepACallFromAThird() {
        first.script = (op, id) -> FakeNode.after(1200, FakeNode.problem(503, 1));
        second.script = first.script;
        try (FakeNode third = new FakeNode()) {
            List<URI> urls = List.of(first.url(), second.url(), third.url());
            client(options -> ClientOptions.of(urls).withRecorder(recorded::add))
                    .blocking()
                    .submit(query("q"));
        }
        assertThat(recorded).extracting(Exchange::status).containsExactly(503, 503, 200);
    }

    @Test
    void aSlowDecisionIsNotMistakenForAPausedNode() {
        first.script = (op, id) -> FakeNode.after(2000, FakeNode.held(id, 30));
        client().blocking().submit(query("q"));
        assertThat(recorded).hasSize(1);
    }

    @Test
    void aNodeWhoseCellDoesNotCommitIsLeft() {
        first.cellCommits = false;
        first.script = (op, id) -> FakeNode.never();
        assertThat(client().blocking().submit(query("q")).mayRun()).isTrue();
        assertThat(recorded.get(0).answeredUs() - recorded.get(0).sentUs()).isLessThan(5_000_000);
    }

    @Test
    void aStallOfAnOverloadedCellMovesNoCall() {
        BlockingClient client = refusedOnce();
        first.cellCommits = false;
        first.script = (op, id) -> FakeNode.after(2000, FakeNode.held(id, 30));
        client.submit(query("q"));
        assertThat(recorded).extracting(Exchange::status).containsExactly(429, 200);
    }

    @Test
    void aPausedNodeIsLeftInAnOverloadToo() {
        BlockingClient client = refusedOnce();
        first.paused = true;
        assertThat(client.submit(query("q")).mayRun()).isTrue();
        assertThat(recorded.get(1).answeredUs() - recorded.get(1).sentUs()).isLessThan(5_000_000);
    }

    private BlockingClient refusedOnce() {
        first.script = (op, id) -> FakeNode.problem(429, 1);
        BlockingClient client = client(options -> options.withRetryBusy(false)).blocking();
        assertThatThrownBy(() -> client.submit(query("refused"))).hasMessage("Problem 429");
        return client;
    }

    @Test
    void retryAfterBarsOneNodeOn503AndAllOn429() {
        first.script = (op, id) -> first.asked.size() == 1 ? FakeNode.problem(503, 2) : FakeNode.held(id, 30);
        second.script = (op, id) -> FakeNode.problem(429, 1);
        client().blocking().submit(query("q"));
        for (int i = 1; i < recorded.size(); i++) {
            if (recorded.get(i - 1).status() == 429) {
                assertThat(recorded.get(i).sentUs() - recorded.get(i - 1).answeredUs())
                        .isGreaterThan(999_999);
            }
        }
        assertThat(second.asked).isNotEmpty();
        assertThat(first.asked.get(1).atUs() - first.asked.get(0).atUs()).isGreaterThan(2_000_000);
    }

    @Test
    void patienceEndsWithAnUnknownOutcome() {
        first.script = second.script = (op, id) -> FakeNode.problem(503, 0);
        BlockingClient client =
                client(options -> options.withPatience(Duration.ofMillis(300))).blocking();
        assertThatThrownBy(() -> client.submit(query("q")))
                .isInstanceOfSatisfying(
                        TollgateException.class,
                        fault -> assertThat(fault.status()).isZero())
                .hasMessageContaining("Problem 503");
    }

    @Test
    void aRefusalIsNotRetried() {
        first.script = (op, id) ->
                id.equals("bad") ? FakeNode.problem(400, 0) : FakeNode.record(409, id, new Lease(Lease.State.HELD, 9));
        BlockingClient client = client().blocking();
        assertThatThrownBy(() -> client.submit(query("bad"))).hasMessage("Problem 400");
        assertThatThrownBy(() -> client.reserve(query("taken")))
                .isInstanceOfSatisfying(
                        TollgateException.class,
                        fault -> assertThat(fault.original()).isNotNull());
        // The third, without the holder's label, tells another query from another holder.
        assertThat(recorded).hasSize(3).extracting(Exchange::query).doesNotHaveDuplicates();
    }

    @Test
    void aReplyThatIsNoRecordIsNoAnswer() {
        first.script = (op, id) -> FakeNode.problem(200, 0);
        assertThat(client().blocking().submit(query("q")).mayRun()).isTrue();
        assertThat(second.asked).hasSize(1);
    }

    @Test
    void closingFailsWhatIsOpenAndWhatComesLater() {
        first.script = (op, id) -> FakeNode.never();
        TollgateClient client = client();
        CompletableFuture<QueryRecord> open = client.submit(query("q"));
        client.close();
        assertThatThrownBy(open::join).hasMessageContaining("closed");
        assertThatThrownBy(() -> client.blocking().get("q")).hasMessageContaining("closed");
    }

    @Test
    void aCaFileWithNoCertificateIsRefusedAtOnce(@TempDir Path folder) throws IOException {
        Path junk = Files.writeString(folder.resolve("ca.pem"), "junk");
        assertThatThrownBy(() -> client(options -> options.withAuthority(junk)))
                .hasMessageContaining("ca.pem cannot be read");
    }

    @Test
    void theTokenIsSentButNeverInTheClearToAnotherMachine() {
        client(options -> options.withToken("s3cret")).blocking().get("q");
        assertThat(first.authorization).isEqualTo("Bearer s3cret");
        assertThatThrownBy(() -> ClientOptions.of("http://node.invalid:7000").withToken("s3cret"))
                .hasMessageContaining("Use https");
        assertThat(ClientOptions.of(List.of(first.url())).withToken("s3cret").toString())
                .doesNotContain("s3cret");
    }
}
