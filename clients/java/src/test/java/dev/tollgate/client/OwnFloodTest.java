package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client's renewals beside its own flood of submits. */
class OwnFloodTest extends ClientRig {
    @Test
    void theSubmitsThatALostNodeLeavesAreTakenUpOverManyTurns() {
        first.script = (op, id) -> FakeNode.never();
        TollgateClient client = client();
        List<CompletableFuture<?>> submits = new ArrayList<>();
        IntStream.range(0, 10 * SubmitQueue.IN_A_TURN)
                .forEach(number -> submits.add(client.submit(query("q" + number))));
        loop.pass(100);
        first.paused = true;
        submits.forEach(loop::await);

        Map<Long, Long> failedAtOnce = recorded.stream()
                .filter(exchange -> exchange.status() == Exchange.NO_REPLY)
                .collect(Collectors.groupingBy(Exchange::answeredUs, Collectors.counting()));
        assertThat(failedAtOnce.values()).isNotEmpty().allMatch(count -> count <= 2 * SubmitQueue.IN_A_TURN);
    }

    @Test
    void aNewSubmitPassesABacklogOfRetriesWhichStillMoves() {
        SubmitQueue queue = new SubmitQueue(loop);
        List<String> done = new ArrayList<>();
        IntStream.range(0, 10 * SubmitQueue.IN_A_TURN).forEach(step -> queue.add(true, () -> done.add("retry")));
        done.clear();
        IntStream.range(0, 10 * SubmitQueue.IN_A_TURN).forEach(step -> queue.add(false, () -> done.add("new")));
        loop.pass(100);

        assertThat(done).hasSize(19 * SubmitQueue.IN_A_TURN);
        assertThat(done.subList(0, 80)).filteredOn("retry"::equals).hasSize(10);
    }

    @Test
    void aRenewalNeedsNoNewConnectionWhileSubmitsHoldAllOthers() {
        first.script = (op, id) -> op.equals("submit") ? FakeNode.never() : FakeNode.held(id, 30);
        TollgateClient client =
                client(options -> options.withUrls(List.of(first.url())).withBatching(ClientOptions.Batching.NEVER));
        client.blocking().renew("held");
        for (int number = 0; number < 400; number++) {
            var unused = client.submit(query("q" + number).withMaxWaitS(number % 2));
        }
        loop.pass(200);
        int connections = first.connections.get();

        for (int round = 0; round < 3; round++) {
            long beforeUs = loop.micros();
            assertThat(client.blocking().renew("held").mayRun()).isTrue();
            assertThat(loop.micros() - beforeUs).as("one round trip").isEqualTo(1000);
            loop.pass(10);
        }
        assertThat(first.connections).hasValue(connections);
    }
}
