package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Lease;
import dev.tollgate.testing.KnownBug;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a router does with the leases of the one before it. */
class NextRouterTest {
    private final Bench bench = new Bench();

    /** The limit is raised after the admission, to stand for a router of 0.4.0, which did not look at it. */
    @Test
    @KnownBug("NEW2327")
    void aRestartDuringABriefOutageSparesAQueryThatAnOlderRouterAdmittedWithAShortLease() {
        bench.fra.maxRunTime = "540s";
        bench.iad.maxRunTime = "540s";
        bench.restart("lease_s: 600");
        String id = bench.admit();
        bench.fra.maxRunTime = "800s";
        bench.fra.list("old", "ann", id, "RUNNING", 700, "");
        bench.leases.fault = new IllegalStateException("Tollgate is away.");
        bench.restart("lease_s: 900");
        bench.pass(10);

        assertThat(bench.fra.killed).as("the queries that were killed").isEmpty();
    }

    /** Trino ends a query at its limit, so the oldest is just below that, less the margin for a kill. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            600,   800,   600, false
            600,   540,   600, true
            15300, 14400, 600, true
            15300, 14400, 10,  true
            """)
    void aRestartDuringABriefOutageKillsNoQueryThatWasAdmitted(
            int leaseS, int limitS, int nextLeaseS, boolean admitted) {
        bench.fra.maxRunTime = limitS + "s";
        bench.iad.maxRunTime = limitS + "s";
        bench.restart("lease_s: " + leaseS);
        String id = bench.admit();
        if (id != null) {
            bench.fra.list("old", "ann", id, "RUNNING", limitS - 15, "");
        }
        bench.pass(1);
        bench.leases.fault = new IllegalStateException("Tollgate is away.");
        bench.restart("lease_s: " + nextLeaseS);
        bench.pass(10);

        assertThat(bench.fra.killed).as("the queries that were killed").isEmpty();
        assertThat(id != null).as("whether it was admitted").isEqualTo(admitted);
    }

    /** The identity is made of the router's authority and its first cluster's URL. */
    @Test
    void aRouterWithANewAuthorityReleasesAStatementThatNeverStarted() {
        String id = bench.admit();
        bench.identity = "the same clusters under a new authority";
        bench.restart();
        bench.pass(600);

        assertThat(bench.leases.states.get(id)).isEqualTo(Lease.State.CANCELLED);
    }

    @Test
    @KnownBug("NEW2382")
    void aRouterWithANewAuthorityReleasesALeaseForACoordinatorThatWasReplaced() {
        String id = bench.admit();
        bench.identity = "a new authority";
        bench.fra.node = new Coordinator.Node("test", "a new pod", "its new address");
        bench.restart();
        bench.pass(600);

        assertThat(bench.leases.states.get(id)).isEqualTo(Lease.State.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            url,                    CANCELLED
            authority id,           CANCELLED
            authority address,      CANCELLED
            authority id address,   HELD
            authority environment,  HELD
            authority url,          HELD
            url id,                 HELD
            url address,            HELD
            """)
    void aLeaseWithAnotherTagIsReleasedOnlyIfItIsForTheSameCoordinator(String differences, Lease.State state) {
        String id = bench.admit();
        BinaryOperator<String> next = (what, was) -> differences.contains(what) ? was + "2" : was;
        Coordinator.Node node = bench.fra.node;
        bench.identity = next.apply("authority", bench.identity);
        bench.urlOfFra = next.apply("url", bench.urlOfFra);
        bench.fra.node = new Coordinator.Node(
                next.apply("environment", node.environment()),
                next.apply("id", node.id()),
                next.apply("address", node.address()));
        bench.fra.answer = new CompletableFuture<>();
        bench.restart();
        bench.pass(20);
        bench.fra.answer.complete(true);
        bench.pass(40);

        assertThat(bench.leases.states).containsEntry(id, state);
    }
}
