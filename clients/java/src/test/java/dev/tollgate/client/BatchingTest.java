package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingTest extends ClientRig {
    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void queriesThatTakeSecondsDoNotKeepTheOthersFromLeaving(String scheme) {
        FakeNode node = node(scheme);
        node.script = (op, id) -> node.after(id.startsWith("slow") ? 3000 : 10, FakeNode.held(id, 30));
        TollgateClient client = client(options -> options.withUrls(List.of(node.url())));
        waitsBeside(client, "quick", 1000);

        assertThat(waitsBeside(client, "slow", 6000).getMax()).isLessThan(250_000);
    }

    @Test
    void steadyTrafficWithFarQueriesGetsTheConnectionsThatItNeeds() {
        FakeNode node = node("https");
        node.script = (op, id) -> node.after(id.startsWith("far") ? 250 : 10, FakeNode.held(id, 30));
        TollgateClient client = client(options -> options.withUrls(List.of(node.url())));
        waitsBeside(client, "far-early", 10_000);

        assertThat(waitsBeside(client, "far", 2000).getAverage()).isLessThan(15_000);
    }

    @Test
    void aStallOpensFewConnectionsThatNeedAHandshake() {
        FakeNode node = node("https");
        node.script = (op, id) -> node.after(id.startsWith("slow") ? 4000 : 10, FakeNode.held(id, 30));
        waitsBeside(client(options -> options.withUrls(List.of(node.url()))), "slow", 4000);

        assertThat(node.connections).hasValueLessThan(32 + 4 * 10 + 5);
    }

    /** Sends a quick query and one with that prefix every 2 ms. Returns the quick ones' waits in microseconds. */
    private LongSummaryStatistics waitsBeside(TollgateClient client, String prefix, int millis) {
        LongSummaryStatistics waits = new LongSummaryStatistics();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int round = 0; round < millis / 2; round++) {
            long sentUs = loop.micros();
            answers.add(client.submit(query(prefix + round)));
            answers.add(client.submit(query("q" + sentUs)).thenRun(() -> waits.accept(loop.micros() - sentUs)));
            loop.pass(2);
        }
        answers.forEach(loop::await);
        return waits;
    }

    @Test
    void lightTrafficIsNeverBatched() {
        TollgateClient client = client();
        IntStream.range(0, 10).forEach(i -> client.blocking().submit(query("q" + i)));
        assertThat(first.batchSizes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBurstIsBatchedAndEachCallGetsItsOwnRecord(boolean streamed) {
        first.streams = second.streams = streamed;
        first.script = (op, id) -> first.after(200 + Math.floorMod(id.hashCode(), 50), FakeNode.held(id, 30));
        List<CompletableFuture<QueryRecord>> answers = submit(client(), "q", 2000);
        for (int i = 0; i < answers.size(); i++) {
            assertThat(loop.await(answers.get(i)).id()).isEqualTo("q" + i);
        }
        assertThat(first.batchSizes).anyMatch(size -> size > 1).allMatch(size -> size <= 1000);
    }

    @Test
    void submitsThatNeverEndHoldUpNothingElse() {
        first.script = second.script = (op, id) -> id.startsWith("stuck") ? FakeNode.never() : FakeNode.held(id, 30);
        TollgateClient client = client();
        List<CompletableFuture<QueryRecord>> stuck = submit(client, "stuck", 500);
        List<CompletableFuture<QueryRecord>> quick = submit(client, "quick", 50);
        assertThat(client.blocking().renew("other").mayRun()).isTrue();
        quick.forEach(loop::await);
        assertThat(stuck).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aBusyClientBatchesAcrossTheSitesThatAnswer() {
        first.script = (op, id) -> first.after(50, FakeNode.held(id, 30));
        TollgateClient client = client();
        submitAtTwelveSites(client, "early", 100);
        first.paths.clear();
        List<CompletableFuture<QueryRecord>> answers = submitAtTwelveSites(client, "q", 100);
        answers.forEach(loop::await);
        assertThat(first.paths).hasSizeLessThan(answers.size() / 5);
    }

    @Test
    void aSiteThatStopsAnsweringLeavesTheSharedBatches() {
        first.script = (op, id) -> first.after(50, FakeNode.held(id, 30));
        TollgateClient client = client();
        submitAtTwelveSites(client, "early", 100);
        first.script = (op, id) -> id.endsWith("@s0") ? FakeNode.never() : first.after(50, FakeNode.held(id, 30));
        submitAtTwelveSites(client, "meanwhile", 100);
        loop.pass(30);
        first.batchSizes.clear();
        List<CompletableFuture<QueryRecord>> answers = submitAtTwelveSites(client, "q", 1);
        loop.pass(60);
        assertThat(answers.get(0)).isNotDone();
        assertThat(answers.subList(1, 12)).allMatch(CompletableFuture::isDone);
        assertThat(first.batchSizes).containsExactly(11);
    }

    /** One query for each site in each round, and the rounds 4 ms apart. */
    private List<CompletableFuture<QueryRecord>> submitAtTwelveSites(TollgateClient client, String prefix, int rounds) {
        List<CompletableFuture<QueryRecord>> answers = new ArrayList<>();
        for (int round = 0; round < rounds; round++) {
            for (int site = 0; site < 12; site++) {
                answers.add(client.submit(query(prefix + round + "@s" + site)));
            }
            loop.pass(4);
        }
        return answers;
    }

    @Test
    void aStalledNodeIsNotDialledAgainAndAgain() {
        first.paused = true;
        TollgateClient client = client(options -> options.withUrls(List.of(first.url())));
        List<CompletableFuture<QueryRecord>> answers = new ArrayList<>();
        for (int round = 0; round < 400; round++) {
            answers.addAll(submit(client, "r" + round + "-", 2));
            loop.pass(10);
        }
        first.paused = false;
        answers.forEach(loop::await);
        assertThat(first.connections).hasValueLessThan(Dials.MOST_CONNECTIONS);
    }

    @Test
    void anIdThatAPathCannotCarryGoesInABatch() {
        assertThat(client().blocking().submit(query("..")).id()).isEqualTo("..");
        assertThat(first.batchSizes).containsExactly(1);
    }

    private static List<CompletableFuture<QueryRecord>> submit(TollgateClient client, String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> client.submit(query(prefix + i)))
                .toList();
    }
}
