package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.testing.KnownBug;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** hive.us.* may only be at iad, hive.scratch.* is at fra, and a statement that may run anywhere goes to fra. */
class RoutingByAllowedSitesTest {
    private final Bench bench = new Bench();

    /** The tables are those that the real gateway lists. The outcome is a site, or part of a refusal. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Query          | TABLE scratch.t                                       | hive.scratch.t                 | fra
            Query          | TABLE scratch.v                                       | hive.scratch.v                 | iad
            ShowStats      | SHOW STATS FOR scratch.v                              | hive.scratch.v                 | iad
            Query          | SELECT * FROM scratch.v, pay                          | hive.scratch.v hive.sales.pay  | deny hive.scratch.v
            DropView       | DROP VIEW scratch.v                                   | hive.scratch.v                 | fra
            CreateView     | CREATE VIEW scratch.n AS TABLE scratch.v              | hive.scratch.n hive.scratch.v  | iad
            Insert         | INSERT INTO us.p TABLE scratch.t                      | hive.scratch.t hive.us.p       | iad
            Update         | UPDATE us.r SET a = 1                                 |                                | iad
            RenameTable    | ALTER TABLE us.p RENAME TO q                          | hive.us.p hive.us.q            | iad
            RenameTable    | ALTER TABLE us.p RENAME TO hive.us.q                  | hive.us.p hive.hive.us         | iad
            RenameView     | ALTER VIEW us.p RENAME TO hive.us.q                   | hive.us.p hive.hive.us         | iad
            RenameSchema   | ALTER SCHEMA mixed RENAME TO us                       |                                | iad
            RenameSchema   | ALTER SCHEMA scratch RENAME TO web                    |                                | fra
            RenameView     | ALTER VIEW scratch.v RENAME TO w                      | hive.scratch.v hive.scratch.w  | does not say where hive.sales.w
            Explain        | EXPLAIN UPDATE us.p SET a = 1                         |                                | iad
            Explain        | EXPLAIN (TYPE IO) EXECUTE p                           |                                | EXPLAIN EXECUTE
            ExplainAnalyze | EXPLAIN ANALYZE VERBOSE EXECUTE p                     |                                | EXPLAIN EXECUTE
            ExplainAnalyze | EXPLAIN ANALYZE TABLE us.p                            | hive.us.p                      | iad
            ShowStats      | SHOW STATS FOR (WITH nope AS (TABLE nope) TABLE nope) |                                | hive.sales.nope
            DescribeOutput | DESCRIBE OUTPUT p                                     |                                | iad
            DescribeOutput | DESCRIBE OUTPUT open                                  |                                | fra
            DescribeOutput | DESCRIBE OUTPUT long                                  |                                | fra
            ShowGrants     | SHOW GRANTS ON TABLE us.p                             |                                | iad
            Grant          | GRANT SELECT ON hive.us.p TO bob                      |                                | iad
            Revoke         | REVOKE SELECT ON SCHEMA us FROM bob                   |                                | iad
            CreateTable    | CREATE TABLE us.n (LIKE pay)                          | hive.us.n                      | allowed_sites
            Query          | SELECT * FROM TABLE(pg.system.query('TABLE p'))       | pg.system.query                | iad
            Query          | SELECT * FROM TABLE(sequence(1, 3))                   | hive.scratch.sequence          | fra
            Call           | CALL hive.system.sync_partition_metadata('us', 'p', 'FULL') |                          | iad
            Call           | CALL system.vacuum(schema_name => 'web', table_name => 'c') |                          | fra
            Call           | CALL system.drop_stats(table_name => 'p', schema_name => 'us') |                       | iad
            Call           | CALL pg.system.execute('DELETE FROM p')               |                                | iad
            Analyze        | ANALYZE us.p                                          | hive.us.p                      | iad
            TableExecute   | ALTER TABLE ice.s.t EXECUTE optimize                  |                                | fra
            TableExecute   | ALTER TABLE ice.us.t EXECUTE optimize                 |                                | iad
            Query          | TABLE us."a.information_schema.b"                     | hive.us.a.information_schema.b | iad
            Query          | TABLE us."r$files"                                    | hive.us.r$files                | iad
            Query          | SELECT * FROM ice.sales.pay, us.p                     | ice.sales.pay hive.us.p        | allowed_sites
            DropTable      | DROP TABLE unlisted.t                                 | hive.unlisted.t                | does not say where
            """)
    void aStatementGoesWhereAllThatItNamesIsAllowed(String type, String sql, String tables, String outcome) {
        bench.fra.deniedViews.add("hive.scratch.v");
        String prepared = "p=" + encoded("SELECT a, b FROM web.c, us.p") + ", long=$zstd:KLUv, open="
                + encoded("SELECT a, pay FROM web.c");
        Router.Route route = bench.post(
                        request(type, sql, tables == null ? new String[0] : tables.split(" ")),
                        Map.of("X-Trino-Prepared-Statement", prepared))
                .getNow(null);
        if (outcome.matches("fra|iad")) {
            assertThat(route.routingGroup()).as("%s", route).endsWith(outcome);
            assertThat(bench.leases.asked.get(0).computeSites().contains("fra")).isEqualTo(outcome.equals("fra"));
        } else {
            assertThat(route.errors()).singleElement().asString().contains(outcome);
            assertThat(bench.leases.asked).isEmpty();
        }
    }

    @Test
    void aViewIsLookedUpAgainForEachStatement() {
        assertThat(bench.route(request("Query", "", "hive.scratch.v")).routingGroup())
                .endsWith("fra");
        bench.fra.deniedViews.add("hive.scratch.v");
        assertThat(bench.route(request("Query", "", "hive.scratch.v")).routingGroup())
                .endsWith("iad");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DropSchema | DROP SCHEMA sales CASCADE
            Call       | CALL ice.system.rollback_to_snapshot('open', 't', 1)
            """)
    void aStatementWhoseTablesTrinoDoesNotCheckGoesWhereAllOfThemAreAllowed(String type, String sql) {
        keepOnlyCardsToIad();
        ObjectNode request = request(type, sql);
        request.withObject("/trinoQueryProperties").putArray("catalogSchemas").add("hive.sales");
        assertThat(bench.route(request).routingGroup()).endsWith("iad");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hive.sales.cards | ''                            | enable_dynamic_filtering=false
            hive.sales.cards | a=b,c=d                       | a=b,c=d,enable_dynamic_filtering=false
            hive.sales.cards | enable_dynamic_filtering=true | enable_dynamic_filtering=true
            hive.sales.open  | a=b                           |
            """)
    void dynamicFilteringIsOffByDefaultWhereARestrictedTableMayBeRead(String table, String given, String sent) {
        keepOnlyCardsToIad();
        Router.Route route = bench.post(request("Query", "", table), Map.of(Router.SESSION, given))
                .join();
        assertThat(route.errors()).isEmpty();
        assertThat(route.externalHeaders().get(Router.SESSION))
                .isEqualTo(
                        sent == null
                                ? null
                                : sent
                                        + ",predicate_pushdown_use_table_properties=false,optimize_metadata_queries=false");
    }

    private void keepOnlyCardsToIad() {
        bench.catalog = Bench.parse("""
                tables:
                  - {name: hive.sales.cards, sites: [iad], gb: 1, allowed_sites: [iad]}
                  - {name: "*", sites: [fra], gb: 1}
                """, Catalog.class);
        bench.fra.enforce("fra", bench.catalog);
        bench.iad.enforce("iad", bench.catalog);
    }

    @Test
    void aNameThatTheGatewayCannotPlaceIsRefusedWithTheCure() {
        ObjectNode request = request("Query", "SELECT * FROM TABLE(sequence(1, 3)), orders");
        request.withObjectProperty("trinoQueryProperties").remove("defaultSchema");
        request.withObjectProperty("trinoQueryProperties").put("errorMessage", "Name not fully qualified");
        assertThat(bench.route(request).errors()).singleElement().asString().contains("their full names");
    }

    /** SEQ stands for a call of sequence by its short name. The catalog does not cover the schema "other". */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FROM SEQ                                                                    |
            SELECT a, b.c.d FROM SEQ s(n), hive.us.p AS q(a, b) ORDER BY a, b                    | hive.us.p
            SELECT * FROM (hive.us.p JOIN SEQ USING (a)) JOIN hive.us.q ON f(a, b), hive.us.r    | hive.us.p hive.us.q hive.us.r
            SELECT * FROM SEQ JOIN hive.us.p ON CASE WHEN a THEN ARRAY[a, b] = c END, hive.us.q  | hive.us.p hive.us.q
            SELECT extract(day FROM d), a IS DISTINCT FROM b, (TABLE hive.us.p) FROM SEQ         | hive.us.p
            WITH a AS (SELECT * FROM SEQ), b AS (TABLE hive.us.p) SELECT * FROM a, b, UNNEST(c)  | hive.us.p
            SELECT * FROM UNNEST(c) WITH ORDINALITY, hive.us.p, (VALUES 1, 2), LATERAL (SELECT 1 FROM SEQ) | hive.us.p
            SELECT * FROM TABLE(exclude_columns(input => TABLE(hive.us.p), columns => DESCRIPTOR(a, b))) | hive.us.p
            CREATE TABLE IF NOT EXISTS hive.us.p (a) AS SELECT * FROM SEQ                        | hive.us.p
            INSERT INTO hive.us.p (a, b) SELECT 1, 2 FROM SEQ                                    | hive.us.p
            """)
    void aBuiltInTableFunctionNeedsNoSchema(String sql, String tables) {
        String text = sql.replace("SEQ", "TABLE(sequence(1, 3))");
        ObjectNode noSchema = request("Query", text);
        noSchema.withObjectProperty("trinoQueryProperties")
                .put("errorMessage", "Name not fully qualified")
                .remove(List.of("defaultCatalog", "defaultSchema"));
        ObjectNode otherSchema = request("Query", text, "hive.other.sequence");
        otherSchema.withObjectProperty("trinoQueryProperties").put("defaultSchema", "other");

        assertThat(bench.route(noSchema).errors()).isEmpty();
        assertThat(bench.route(otherSchema).errors()).isEmpty();
        assertThat(bench.leases.asked)
                .hasSize(2)
                .allSatisfy(query -> assertThat(query.inputs().stream()
                                .filter(input -> input.gb() > 0)
                                .map(Input::name))
                        .containsExactly(tables == null ? new String[0] : tables.split(" ")));
    }

    @Test
    void aStatementWhoseRowFilterWasDeniedGoesToAnAllowedClusterNextTime() {
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "now");
        event.putObject("context").put("traceToken", bench.admit());
        event.putObject("failureInfo")
                .put("failureMessage", "Access Denied: Tollgate's rules keep hive.us.p to the sites [iad], and so on");
        bench.router.event(event);

        assertThat(bench.route(request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
        assertThat(bench.route(request("Query", "", "hive.scratch.t")).routingGroup())
                .endsWith("fra");
    }

    @Test
    void aStatementWhoseRowFilterReadsARestrictedTableGoesToAnAllowedClusterAtOnce() {
        bench.fra.filteredUsers.add("ann");

        assertThat(bench.route(request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
    }

    @Test
    @KnownBug("NEW3261")
    void aRowFilterOnATableThatNeedsAnExtraCredentialIsSeenToo() {
        bench.fra.filteredUsers.add("ann");
        bench.fra.needsExtraCredential = true;

        Router.Route route = bench.post(
                        request("Query", "", "hive.sales.orders"), Map.of("X-Trino-Extra-Credential", "key=secret"))
                .join();
        assertThat(route.routingGroup()).endsWith("iad");
    }

    @ParameterizedTest
    @CsvSource({
        "TABLE system.runtime.nodes, system.runtime.nodes",
        "SELECT * FROM orders FOR VERSION AS OF 1, hive.sales.orders"
    })
    void aDenialThatOnlyTheWholeStatementShowsIsAvoided(String sql, String table) {
        bench.fra.deniedViews.add(sql);

        assertThat(bench.route(request("Query", sql, table)).routingGroup()).endsWith("iad");
    }

    @Test
    void aStatementOfManyTablesTakesOnePlaceInItsAnalystsQueue() {
        bench.route(request("Query", "", "hive.sales.orders", "hive.scratch.a", "hive.scratch.b"));

        assertThat(bench.fra.probesAsAnalysts).isOne();
    }

    private static String encoded(String sql) {
        return URLEncoder.encode(sql, StandardCharsets.UTF_8);
    }
}
