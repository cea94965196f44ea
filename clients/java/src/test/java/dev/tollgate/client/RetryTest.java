package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.vertx.core.Future;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        first.dead = true;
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
        first.script = (op, id) -> first.after(1200, FakeNode.problem(503, 1));
        second.script = first.script;
        FakeNode third = node();
        List<URI> urls = List.of(first.url(), second.url(), third.url());
        client(options -> options.withUrls(urls)).blocking().submit(query("q"));
        assertThat(recorded).extracting(Exchange::status).containsExactly(503, 503, 200);
    }

    @Test
    void aSlowDecisionIsNotMistakenForAPausedNode() {
        first.script = (op, id) -> first.after(2000, FakeNode.held(id, 30));
        client().blocking().submit(query("q"));
        assertThat(recorded).hasSize(1);
    }

    @Test
    void aNodeWhoseCellDoesNotCommitIsLeft() {
        first.health = FakeNode::never;
        first.script = (op, id) -> FakeNode.never();
        assertThat(client().blocking().submit(query("q")).mayRun()).isTrue();
        assertThat(recorded.get(0).answeredUs() - recorded.get(0).sentUs()).isLessThan(5_000_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void nodesThatAreCutOffFromTheirCellAreLeftThoughTheyAnswer(int failAfterMs) {
        FakeNode third = node();
        first.script = second.script = third.script = (op, id) -> FakeNode.held(id, 10);
        Reservation held = client(options -> options.withUrls(List.of(first.url(), second.url(), third.url())))
                .blocking()
                .reserve(query("q").withLeaseS(10));
        for (FakeNode cut : List.of(first, second)) {
            cut.script = (op, id) -> cut.after(3000, FakeNode.problem(503, 1));
            cut.health = () -> cut.after(failAfterMs, FakeNode.problem(503, 1));
        }
        loop.pass(120_000);
        assertThat(held.mayRun()).isTrue();
        assertThat(first.ops()).containsExactly("submit", "renew");
        assertThat(second.ops()).containsExactly("renew");

        first.script = third.script;
        first.health = () -> FakeNode.problem(200, 0);
        loop.pass(20_000);
        assertThat(first.ops()).hasSizeGreaterThan(3);
    }

    @Test
    void aQueryThatItsTenantsDefaultKeepsWaitingOutlastsThePatience() {
        long untilUs = loop.micros() + 300_000_000;
        first.script = (op, id) ->
                loop.micros() < untilUs ? first.after(1000, FakeNode.problem(202, 0)) : FakeNode.held(id, 30);
        TollgateClient client = client(options -> options.withPatience(Duration.ofSeconds(5)));
        assertThat(client.blocking().submit(query("q")).mayRun()).isTrue();
        assertThat(second.asked).isEmpty();
    }

    @Test
    void aHandshakeThatTimesOutIsRetriedAndABadCertificateIsNot() {
        BlockingClient client =
                client(options -> options.withUrls(List.of(first.url()))).blocking();
        first.handshakeFault = new SslHandshakeTimeoutException("handshake timed out after 10000ms");
        loop.after(35_000_000, () -> first.handshakeFault = null);
        assertThat(client.submit(query("q")).mayRun()).isTrue();

        second.handshakeFault = new SSLHandshakeException("PKIX path building failed");
        second.handshakeFault.initCause(new CertificateException("unknown authority"));
        long beforeUs = loop.micros();
        assertThatThrownBy(() -> client(options -> options.withUrls(List.of(second.url())))
                        .blocking()
                        .get("q"))
                .hasMessageContaining("Check the CA file");
        assertThat(loop.micros() - beforeUs).isLessThan(1_000_000);
    }

    @Test
    void anotherIdsRecordIsNoAnswer() {
        first.script = (op, id) -> FakeNode.held("other", 30);
        assertThat(client().blocking().submit(query("q")).id()).isEqualTo("q");
    }

    @Test
    void manyCallsSitOutAnElection() {
        TollgateClient client = answeredOnce();
        Future<FakeNode.Answer> elected = first.after(1500, FakeNode.held("any", 30));
        first.script = (op, id) -> elected.compose(any -> FakeNode.held(id, 30));
        submitMany(client);
        assertThat(second.ops()).isEmpty();
    }

    @Test
    void manyCallsLeaveANodeWhoseCellStaysSilent() {
        TollgateClient client = answeredOnce();
        first.script = (op, id) -> FakeNode.never();
        submitMany(client);
        assertThat(recorded)
                .filteredOn(exchange -> exchange.status() == 0)
                .isNotEmpty()
                .allMatch(exchange -> exchange.answeredUs() - exchange.sentUs() < 5_000_000);
    }

    private TollgateClient answeredOnce() {
        TollgateClient client = client(options -> options.withBatching(ClientOptions.Batching.ALWAYS));
        client.blocking().submit(query("before"));
        first.health = FakeNode::never;
        return client;
    }

    private void submitMany(TollgateClient client) {
        IntStream.range(0, 300)
                .mapToObj(number -> client.submit(query("q" + number)))
                .toList()
                .forEach(loop::await);
    }

    @Test
    void aStallOfAnOverloadedCellMovesNoCall() {
        BlockingClient client = refusedOnce();
        first.health = FakeNode::never;
        first.script = (op, id) -> first.after(2000, FakeNode.held(id, 30));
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
        assertThat(first.asked.get(1).atUs() - first.asked.get(0).atUs()).isGreaterThanOrEqualTo(2_000_000);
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
    void aReadOfFrozenNodesEndsWithItsPatience() {
        first.paused = true;
        BlockingClient client = client(
                        options -> options.withUrls(List.of(first.url())).withPatience(Duration.ofMillis(9500)))
                .blocking();
        long startUs = loop.micros();

        assertThatThrownBy(() -> client.get("q")).hasMessageContaining("No node");

        assertThat(loop.micros() - startUs).isBetween(9_000_000L, 9_600_000L);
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
        ClientOptions options = ClientOptions.of("https://127.0.0.1:1").withAuthority(junk);
        assertThatThrownBy(() -> TollgateClient.connect(options)).hasMessageContaining("ca.pem cannot be read");
    }

    @Test
    void theTokenIsNeverSentInTheClearToAnotherMachine() {
        assertThatThrownBy(() -> ClientOptions.of("http://node.invalid:7000").withToken("s3cret"))
                .hasMessageContaining("Use https");
        assertThat(ClientOptions.of("http://127.0.0.1:1").withToken("s3cret").toString())
                .doesNotContain("s3cret");
    }
}
