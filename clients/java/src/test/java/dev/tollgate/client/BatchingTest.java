package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingTest extends ClientRig {
    @Test
    void aLaneSpreadsItsConnectionsOverTheWaitsOfASlowCell() {
        assertThat(Lane.gatheringMs(15)).isZero();
        assertThat(Lane.gatheringMs(80)).isEqualTo(5);
        assertThat(IntStream.range(0, 128).map(Lane::gatheringMs).sum()).isGreaterThan(1500);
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
        assertThat(first.connections).hasValueLessThan(Dials.to(first.url()).mostConnections);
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
