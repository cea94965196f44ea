package dev.tollgate.testbed.bench;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Reserves and completes through the Java client, as a program with {@code window} queries open at once would. */
final class JavaRoundClient implements RoundClient {
    private final ClientOptions options;
    private final RoundQueries queries;
    private final int window;
    private final RoundTally tally;
    private final AtomicInteger next = new AtomicInteger();

    JavaRoundClient(ClientOptions options, RoundQueries queries, int window, RoundTally tally) {
        this.options = options;
        this.queries = queries;
        this.window = window;
        this.tally = tally;
    }

    @Override
    public void runUntil(long endUs) {
        try (TollgateClient client = TollgateClient.connect(options)) {
            List<CompletableFuture<Boolean>> loops = Stream.generate(CompletableFuture<Boolean>::new)
                    .limit(window)
                    .toList();
            loops.forEach(ended -> round(client, endUs, ended));
            loops.forEach(CompletableFuture::join);
        }
    }

    /** The client's recorder has passed on every exchange already. */
    @Override
    public void testify() {}

    private void round(TollgateClient client, long endUs, CompletableFuture<Boolean> ended) {
        long sentUs = ClientClock.micros();
        if (sentUs >= endUs) {
            ended.complete(true);
            return;
        }
        var unused = client.reserve(queries.query(next.getAndIncrement()))
                .thenCompose(reservation -> {
                    boolean admitted = reservation.record().held();
                    tally.submitted(sentUs, ClientClock.micros(), 1, 1, admitted ? 1 : 0);
                    return admitted
                            ? reservation.complete(null)
                            : CompletableFuture.completedFuture(reservation.record());
                })
                .whenComplete((record, fault) -> {
                    if (fault == null) {
                        round(client, endUs, ended);
                    } else {
                        ended.completeExceptionally(fault);
                    }
                });
    }
}
