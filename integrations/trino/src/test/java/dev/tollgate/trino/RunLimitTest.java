package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.TenantLimit;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunLimitTest {
    private final Bench bench = new Bench();

    /** A start may take 60 s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4.00h   | 15300 | 86400 |                           | true
            100.00d | 15300 | 86400 |                           | false
            4.00h   | 14450 | 86400 |                           | false
            4.00h   | 15300 | 3600  |                           | false
            4.00h   | 15300 | 3600  | query_max_run_time=30m    | true
            4.00h   | 15300 | 86400 | a=b, query_max_run_time=5h | false
            4.00h   | 15300 | 86400 | query_max_run_time=soon   | false
            """)
    void aStatementIsAdmittedOnlyIfTrinoWouldEndItWithinItsLease(
            String trinos, int leaseS, double maxLeaseS, String session, boolean admitted) {
        bench.fra.maxRunTime = trinos;
        bench.iad.maxRunTime = trinos;
        bench.leases.rules =
                Map.of("ann", TenantLimit.named("ann").maxLeaseS(maxLeaseS).build());
        bench.restart("lease_s: " + leaseS);
        Router.Route route = bench.post(
                        request("Query", "SELECT 1"), session == null ? Map.of() : Map.of(Router.SESSION, session))
                .join();
        assertThat(bench.leases.asked).hasSize(admitted ? 1 : 0);
        assertThat(route.errors()).hasSize(admitted ? 0 : 1).allMatch(why -> why.contains("could outlive its lease"));
    }

    @ParameterizedTest
    @CsvSource({"4h, 3600, false", "30m, 3600, true", "1s, 5, false"})
    void norMayItOutliveItsTenantsLongestRun(String trinos, double maxRunS, boolean admitted) {
        bench.fra.maxRunTime = trinos;
        bench.iad.maxRunTime = trinos;
        bench.leases.rules =
                Map.of("ann", TenantLimit.named("ann").maxRunS(maxRunS).build());
        bench.restart("lease_s: 15300");
        Router.Route route = bench.route(request("Query", "SELECT 1"));
        assertThat(bench.leases.asked).hasSize(admitted ? 1 : 0).allMatch(query -> query.leaseS() == maxRunS);
        assertThat(route.errors()).hasSize(admitted ? 0 : 1).allMatch(why -> why.contains("max_run_s"));
    }

    @Test
    void aClusterThatRestartsWithNoLimitIsAvoided() {
        bench.fra.answer = CompletableFuture.failedFuture(new IOException("refused"));
        bench.pass(1);
        bench.fra.answer = CompletableFuture.completedFuture(true);
        bench.fra.maxRunTime = "100.00d";
        bench.pass(1);
        assertThat(bench.route(request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
    }

    @Test
    void aRestartDuringAnOutageSparesAQueryThatIsNearlyAsOldAsTrinoAllows() {
        bench.fra.maxRunTime = "540s";
        bench.restart("lease_s: 600");
        bench.fra.list("old", "ann", bench.admit(), "RUNNING", 525, "");
        bench.pass(1);
        bench.leases.fault = new IllegalStateException("Tollgate is away.");
        bench.restart("lease_s: 600");
        bench.pass(10);
        assertThat(bench.fra.killed).isEmpty();
    }

    @Test
    void aQueryThatGotALongerLimitInsideTrinoIsKilled() {
        bench.fra.sessionsMaxRunTime = "1h";
        bench.fra.run("short", bench.admit());
        bench.pass(1);
        bench.fra.sessionsMaxRunTime = "2d";
        bench.fra.run("long", bench.admit());
        bench.pass(1);
        assertThat(bench.fra.killed).containsOnly("long");
    }

    @ParameterizedTest
    @CsvSource({"SetSession", "ResetSession"})
    void aSessionWhoseLimitIsTooLongCanStillChangeIt(String type) {
        Router.Route route = bench.post(request(type, ""), Map.of(Router.SESSION, "query_max_run_time=10h,a=b"))
                .join();

        assertThat(route.errors()).isEmpty();
        assertThat(route.externalHeaders().get(Router.SESSION)).contains("a=b").doesNotContain("10h");
    }
}
