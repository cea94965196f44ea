package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A statement that may run anywhere goes to fra, unless fra does not enforce the rules. */
class RulesCheckTest {
    private static final CompletableFuture<String> NO_PLUGIN =
            completedFuture("Unknown session property tollgate_rules");

    private final Bench bench = new Bench();

    /** Any table may have a row filter that reads a restricted one, and the router cannot see that. */
    @Test
    void aClusterWithoutTheRulesGetsNotEvenAStatementOnASystemTable() {
        bench.fra.rules = NO_PLUGIN;
        assertThat(bench.route(request("Query", "", "system.runtime.queries")).routingGroup())
                .endsWith("iad");
        assertThat(bench.leases.asked.get(0).computeSites()).containsExactly("iad");

        ObjectNode noUser = request("Query", "");
        noUser.withObject("/trinoRequestUser").putNull("user");
        assertThat(bench.route(noUser).routingGroup()).endsWith("iad");
    }

    @Test
    void whenNoClusterHasTheRulesTheRefusalNamesTheCure() {
        bench.fra.rules = NO_PLUGIN;
        bench.iad.rules = completedFuture("");
        assertThat(route().errors()).singleElement().asString().contains("at fra", "at iad", "tollgate trino-rules");
        assertThat(bench.leases.asked).isEmpty();
    }

    @Test
    void aClusterWithAnotherSitesRulesGetsNothing() {
        bench.fra.enforce("iad", Bench.CATALOG);
        assertThat(route().routingGroup()).endsWith("iad");
    }

    @Test
    void aClusterThatDoesNotAnswerAboutItsRulesGetsNothing() {
        bench.fra.rules = CompletableFuture.failedFuture(new IOException("timed out"));
        assertThat(route().routingGroup()).endsWith("iad");
    }

    @Test
    void aNewRestrictionStopsEachClusterUntilItHasTheNewRules() {
        assertThat(route().routingGroup()).endsWith("fra");
        bench.catalog = with(new Catalog.Table("hive.web.secret", List.of("iad"), 1, List.of("iad")));
        assertThat(route().errors()).singleElement().asString().contains("not those of");

        bench.iad.enforce("iad", bench.catalog);
        bench.pass(1);
        assertThat(route().routingGroup()).endsWith("iad");
    }

    @Test
    void aNewOpenTableNeedsNoNewRules() {
        bench.catalog = with(new Catalog.Table("hive.sales.returns", List.of("iad"), 1, null));
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @Test
    void aCatalogThatRestrictsNothingNeedsNoRules() {
        bench.catalog = new Catalog(List.of(new Catalog.Table("*", List.of("fra"), 1, null)));
        bench.fra.rules = NO_PLUGIN;
        assertThat(route().routingGroup()).endsWith("fra");
    }

    @Test
    void aRestrictedTableOfAnUnlistedCatalogStopsEveryStatement() {
        bench.catalog = with(new Catalog.Table("delta.hr.*", List.of("iad"), 1, List.of("iad")));
        assertThat(route().errors()).singleElement().asString().contains("residency.metastores", "delta.hr.*");
    }

    @Test
    void aClusterThatLosesItsRulesWhileAStatementWaitsDoesNotGetIt() {
        bench.leases.room = new CompletableFuture<>();
        CompletableFuture<Router.Route> waiting = bench.post(request("Query", ""), Map.of());
        bench.fra.rules = NO_PLUGIN;
        bench.pass(1);
        bench.leases.room.complete(true);

        assertThat(waiting.getNow(null).routingGroup()).isEmpty();
        assertThat(bench.leases.states.values()).containsExactly(Lease.State.CANCELLED);
        assertThat(bench.leases.renewed).isEmpty();
    }

    @Test
    void aRepeatedPostDoesNotFollowTheFirstToAClusterThatLostItsRules() {
        ObjectNode request = request("Query", "TABLE scratch.t", "hive.scratch.t");
        assertThat(bench.route(request).routingGroup()).endsWith("fra");
        CompletableFuture<Router.Route> again = bench.post(request, Map.of());
        bench.fra.rules = NO_PLUGIN;
        bench.pass(5);
        assertThat(again.getNow(null).errors()).singleElement().asString().contains("at fra");
    }

    private Router.Route route() {
        return bench.route(request("Query", "", "hive.scratch.t"));
    }

    private static Catalog with(Catalog.Table table) {
        List<Catalog.Table> tables = new ArrayList<>(Bench.CATALOG.tables());
        tables.add(table);
        return new Catalog(tables);
    }
}
