package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Lease;
import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** What a router does with the leases of the one before it. */
class NextRouterTest {
    private final Bench bench = new Bench();

    @Test
    @KnownBug("KN30")
    void aRestartDuringABriefOutageKillsNoQueryThatIsOlderThanItsLease() {
        bench.restart("lease_s: 600");
        bench.fra.list("old", "ann", bench.admit(), "RUNNING", 700, "");
        bench.pass(1);
        bench.leases.fault = new IllegalStateException("Tollgate is away.");
        bench.restart("lease_s: 600");
        bench.pass(10);

        assertThat(bench.fra.killed).as("the queries that were killed").isEmpty();
    }

    /** The identity is made of the router's authority and its first cluster's URL. */
    @Test
    @KnownBug("KN40")
    void aRouterWithANewAuthorityReleasesAStatementThatNeverStarted() {
        String id = bench.admit();
        bench.identity = "the same clusters under a new authority";
        bench.restart();
        bench.pass(600);

        assertThat(bench.leases.states.get(id)).isEqualTo(Lease.State.CANCELLED);
    }
}
