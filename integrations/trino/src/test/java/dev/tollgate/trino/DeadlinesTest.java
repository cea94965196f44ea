package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Lease;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlinesTest {
    private final Bench bench = new Bench();

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void aStatementsCallsShareOnePatienceAndALateAdmissionIsNotKept(int maxWaitS) {
        bench.restart("max_wait_s: " + maxWaitS);
        bench.leases.topology = new CompletableFuture<>();
        bench.leases.home = new CompletableFuture<>();
        bench.leases.room = new CompletableFuture<>();
        CompletableFuture<Router.Route> post = bench.post(Bench.request("Query", "", "hive.sales.orders"), Map.of());
        bench.pass(4);
        bench.leases.topology.complete(true);
        bench.pass(4);
        bench.leases.home.complete(true);
        bench.pass(1 + maxWaitS);
        assertThat(post).isNotDone();

        bench.pass(1);
        assertThat(post)
                .isCompletedWithValueMatching(route -> route.errors().toString().contains("cannot be reached"));
        bench.leases.room.complete(true);
        assertThat(bench.leases.states.values()).containsExactly(Lease.State.CANCELLED);
        assertThat(bench.leases.renewed).isEmpty();
    }
}
