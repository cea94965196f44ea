package dev.tollgate.trino;

import static dev.tollgate.model.Lease.State.CANCELLED;
import static dev.tollgate.model.Lease.State.COMPLETED;
import static dev.tollgate.model.Lease.State.HELD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The bench's start timeout is 30 s. */
class StrayLeasesTest {
    private final Bench bench = new Bench();

    @Test
    void whatEndsDuringAnOutageIsReleasedAfterIt() {
        String running = running("q1");
        String ended = running("q2");
        String unstarted = bench.admit();
        bench.leases.fault = new IllegalStateException("Tollgate is down.");
        bench.leases.releasesFail = true;
        bench.fra.end("q2");
        bench.pass(60);
        bench.leases.fault = null;
        bench.leases.releasesFail = false;
        bench.leases.missingCells = List.of("eu");
        bench.pass(20);
        assertThat(bench.leases.states.values()).containsOnly(HELD);

        bench.leases.missingCells = List.of();
        bench.pass(15);
        assertThat(bench.leases.states).containsEntry(ended, COMPLETED);
        bench.pass(30);
        assertThat(bench.leases.states).containsEntry(unstarted, CANCELLED).containsEntry(running, HELD);
        assertThat(bench.leases.renewed).containsOnly(running);
        assertThat(bench.fra.killed).isEmpty();
    }

    @Test
    void aNewRouterReleasesWhatTrinoDoesNotListButWaitsForALateStart() {
        String forgotten = running("q1");
        String late = bench.admit();
        bench.fra.queries.clear();
        bench.restart();
        bench.pass(25);
        bench.fra.run("q2", late);
        bench.pass(15);
        assertThat(bench.leases.states).containsEntry(forgotten, CANCELLED).containsEntry(late, HELD);
        assertThat(bench.leases.renewed).containsOnly(late);
        assertThat(bench.fra.killed).isEmpty();
    }

    @Test
    void aStrayIsKeptWhileItMayRunUnseen() {
        String id = running("q1");
        bench.fra.answer = CompletableFuture.failedFuture(new IllegalStateException("It is silent."));
        bench.leases.down = List.of("fra");
        bench.restart();
        bench.pass(100);
        assertThat(bench.leases.states).containsEntry(id, HELD);
        bench.fra.answer = CompletableFuture.failedFuture(new Coordinator.NotRunning("Connection refused"));
        bench.pass(2);
        assertThat(bench.leases.states).containsEntry(id, CANCELLED);
    }

    @Test
    void theLeasesOfARouterOfOtherClustersAreLeftAlone() {
        String id = bench.admit();
        bench.identity = "another";
        bench.fra.node = new Coordinator.Node("test", "another", "elsewhere");
        bench.restart();
        bench.pass(100);
        assertThat(bench.leases.states).containsEntry(id, HELD);
    }

    private String running(String queryId) {
        String id = bench.admit();
        bench.fra.run(queryId, id);
        bench.pass(1);
        return id;
    }
}
