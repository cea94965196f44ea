package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Lease;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster at fra lists its running queries, but its ended ones take too long. */
class LongHistoryTest {
    private final Bench bench = new Bench();

    @BeforeEach
    void growTheHistory() {
        bench.fra.historyIsTooLong = true;
    }

    @Test
    void theClusterIsUsedAfterAPostThatNeverStartsAndAfterARestart() {
        String abandoned = bench.admit();
        for (int second = 0; second < 130; second++) {
            bench.pass(1);
            assertThat(bench.route(request("", "").put("method", "GET")).routingGroup())
                    .endsWith("fra");
        }
        assertThat(bench.leases.states).containsEntry(abandoned, Lease.State.CANCELLED);
        bench.restart();
        assertThat(bench.route(request("Query", "", "hive.sales.pay")).errors()).isEmpty();
    }

    @Test
    void aQueryWhoseEventIsLostIsReleasedOnlyIfTrinoSaysThatItHasEnded() {
        String ended = bench.admit();
        String unlisted = bench.admit();
        bench.fra.run("ended", ended);
        bench.fra.run("unlisted", unlisted);
        bench.pass(1);
        bench.fra.end("ended");
        bench.fra.inUnknownState.add("unlisted");
        bench.pass(5);
        assertThat(bench.leases.states)
                .containsEntry(ended, Lease.State.COMPLETED)
                .containsEntry(unlisted, Lease.State.HELD);
    }
}
