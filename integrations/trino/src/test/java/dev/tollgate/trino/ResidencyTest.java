package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.testing.KnownBug;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** hive.us.* may only be at iad, hive.scratch.* is at fra, and a statement that may run anywhere goes to fra. */
class ResidencyTest {
    private static final Coordinator.Behind READS_US = new Coordinator.Behind(Set.of("hive.us.p"), Set.of());

    private final Bench bench = new Bench();

    /** The tables are those that the real gateway lists. The outcome is a site, or part of a refusal. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Query               | TABLE scratch.t                                      | hive.scratch.t           | fra
            Query               | TABLE scratch.v                                      | hive.scratch.v           | iad
            ShowStats           | SHOW STATS FOR scratch.v                             | hive.scratch.v           | iad
            Query               | SELECT * FROM scratch.v, pay                         | hive.scratch.v hive.sales.pay | the view hive.scratch.v
            Query               | TABLE scratch.secret                                 | hive.scratch.secret      | Access Denied
            DropView            | DROP VIEW scratch.secret                             | hive.scratch.secret      | fra
            CreateView          | CREATE OR REPLACE VIEW scratch.n AS TABLE us.p       | hive.scratch.n hive.us.p | outside its allowed_sites
            CreateView          | CREATE VIEW scratch.n AS TABLE scratch.v             | hive.scratch.n hive.scratch.v | outside its allowed_sites
            CreateView          | CREATE VIEW us.n AS TABLE scratch.v                  | hive.us.n hive.scratch.v | iad
            CreateTableAsSelect | CREATE TABLE IF NOT EXISTS scratch.n AS TABLE us.p   | hive.scratch.n hive.us.p | outside its allowed_sites
            Insert              | INSERT INTO scratch.t TABLE us.p                     | hive.scratch.t hive.us.p | outside its allowed_sites
            Insert              | INSERT INTO us.p TABLE scratch.t                     | hive.scratch.t hive.us.p | iad
            Insert              | INSERT INTO scratch.t SELECT us.p.a update us.p set  | hive.scratch.t hive.us.p | outside its allowed_sites
            Update              | UPDATE scratch.t SET a = (TABLE us.p)                | hive.us.p                | outside its allowed_sites
            RenameTable         | ALTER TABLE us.p RENAME TO scratch.p                 | hive.us.p hive.scratch.p | outside its allowed_sites
            RenameTable         | ALTER TABLE us.p RENAME TO q                         | hive.us.p hive.us.q      | iad
            RenameSchema        | ALTER SCHEMA us RENAME TO web                        |                          | outside its allowed_sites
            RenameSchema        | ALTER SCHEMA sales RENAME TO web                     |                          | outside its allowed_sites
            Explain             | EXPLAIN UPDATE us.p SET a = 1                        |                          | iad
            Explain             | EXPLAIN (TYPE IO) EXECUTE p                          |                          | EXPLAIN EXECUTE
            ExplainAnalyze      | EXPLAIN ANALYZE VERBOSE EXECUTE p                    |                          | EXPLAIN EXECUTE
            ShowStats           | SHOW STATS FOR (WITH nope AS (TABLE nope) TABLE nope) |                         | hive.sales.nope
            DescribeOutput      | DESCRIBE OUTPUT p                                    |                          | iad
            DescribeOutput      | DESCRIBE OUTPUT open                                 |                          | fra
            DescribeOutput      | DESCRIBE OUTPUT long                                 |                          | compressed
            ShowGrants          | SHOW GRANTS ON TABLE us.p                            |                          | iad
            Grant               | GRANT SELECT ON hive.us.p TO bob                     |                          | iad
            Revoke              | REVOKE SELECT ON SCHEMA us FROM bob                  |                          | iad
            CreateTable         | CREATE TABLE us.n (LIKE pay)                         | hive.us.n                | allowed_sites
            Query               | SELECT * FROM TABLE(query(query => 'TABLE p'))       | hive.scratch.query       | full name
            Query               | SELECT * FROM TABLE(scratch.query('TABLE us.p'))     | hive.scratch.query       | hive.*
            Query               | SELECT * FROM TABLE(sequence(1, 3))                  | hive.scratch.sequence    | fra
            Call                | CALL system.execute(query => 'DELETE FROM us.p')     |                          | hive.*
            Call                | CALL hive.system.sync_partition_metadata('us', 'p', 'FULL') |                   | iad
            Call                | CALL system.vacuum(schema_name => 'web', table_name => 'c') |                   | fra
            Delete              | DELETE FROM scratch.t WHERE a IN (TABLE us.p)        | hive.scratch.t hive.us.p | outside its allowed_sites
            Delete              | DELETE FROM scratch.t WHERE a IN (TABLE scratch.v)   | hive.scratch.t hive.scratch.v | outside its allowed_sites
            Delete              | DELETE FROM us.p WHERE a IN (TABLE scratch.t)        | hive.scratch.t hive.us.p | iad
            ExplainAnalyze      | EXPLAIN ANALYZE DELETE FROM scratch.t WHERE (TABLE us.p) | hive.scratch.t hive.us.p | outside its allowed_sites
            ExplainAnalyze      | EXPLAIN ANALYZE TABLE us.p                           | hive.us.p                | iad
            Merge               | MERGE INTO scratch.t USING us.p ON true WHEN MATCHED THEN DELETE | hive.scratch.t hive.us.p | outside its allowed_sites
            Query               | SELECT 1 FROM scratch.t update scratch.v set         | hive.scratch.t hive.scratch.v | iad
            Analyze             | ANALYZE us.p                                         | hive.us.p                | iad
            Copy                | COPY us.p TO scratch.t                               | hive.us.p                | cannot tell what
            Copy                | COPY scratch.v TO scratch.t                          | hive.scratch.v           | cannot tell what
            Copy                | COPY scratch.u TO scratch.t                          | hive.scratch.u           | fra
            TableExecute        | ALTER TABLE ice.s.t EXECUTE optimize                 |                          | fra
            TableExecute        | ALTER TABLE ice.s.t EXECUTE optimize WHERE (TABLE us.p) | hive.us.p             | outside its allowed_sites
            TableExecute        | ALTER TABLE ice.s.t EXECUTE add_files_from_table('us', 'p') |                   | outside its allowed_sites
            TableExecute        | ALTER TABLE ice.us.t EXECUTE add_files_from_table('us', 'p') |                  | iad
            Call                | CALL ice.system.execute('INSERT INTO s.t TABLE us.p') |                         | allowed_sites differ
            Call                | CALL ice.system.flush_metadata_cache()               |                          | iad
            Call                | CALL pg.system.execute('DELETE FROM p')              |                          | iad
            RenameSchema        | ALTER SCHEMA ice.us RENAME TO mixed                  |                          | outside its allowed_sites
            RenameView          | ALTER VIEW scratch.v RENAME TO w                     | hive.scratch.v hive.scratch.w | does not say where hive.sales.w
            RenameView          | ALTER VIEW scratch.v RENAME TO scratch.w             | hive.scratch.v hive.scratch.w | outside its allowed_sites
            Query               | TABLE us."a.information_schema.b"                    | hive.us.a.information_schema.b | iad
            Query               | WITH u AS (SELECT * FROM (u)) TABLE u                |                          | iad
            Query               | TABLE scratch.f                                      | hive.scratch.f           | iad
            CreateTableAsSelect | CREATE TABLE scratch.n AS TABLE scratch.f            | hive.scratch.n hive.scratch.f | outside its allowed_sites
            RenameView          | ALTER VIEW us.v RENAME TO orders                     | hive.us.v hive.us.orders | through hive.sales.orders
            RenameMaterializedView | ALTER MATERIALIZED VIEW us.v RENAME TO orders     | hive.us.v hive.us.orders | through hive.sales.orders
            ExplainAnalyze      | EXPLAIN ANALYZE REFRESH MATERIALIZED VIEW scratch.v  | hive.scratch.v           | outside its allowed_sites
            Query               | TABLE scratch."v$materialized_view_storage"          | hive.scratch.v$materialized_view_storage | iad
            Query               | TABLE scratch."r$files"                              | hive.scratch.r$files     | iad
            Update              | UPDATE scratch."t " SET a = 1                        |                          | ends with a space
            Update              | UPDATE scratch.r SET a = 1                           |                          | outside its allowed_sites
            Update              | UPDATE us.r SET a = 1                                |                          | iad
            CreateTableAsSelect | CREATE OR REPLACE TABLE scratch.r AS TABLE scratch.r | hive.scratch.r           | outside its allowed_sites
            Insert              | INSERT INTO us.open TABLE us.p                       | hive.us.open hive.us.p   | through ice.s.open
            RenameTable         | ALTER TABLE us.r RENAME TO q                         | hive.us.r hive.us.q      | cannot tell what
            CreateView          | CREATE OR REPLACE VIEW scratch.secret AS VALUES 1    | hive.scratch.secret      | fra
            DropTable           | DROP TABLE unlisted.t                                | hive.unlisted.t          | does not say where
            ShowCreate          | SHOW CREATE TABLE scratch.r                          | hive.scratch.r           | iad
            AddColumn           | ALTER TABLE scratch.r ADD COLUMN z int               | hive.scratch.r           | iad
            DropTable           | DROP TABLE scratch.r                                 | hive.scratch.r           | iad
            DropTable           | DROP TABLE scratch.t                                 | hive.scratch.t           | fra
            RenameSchema        | ALTER SCHEMA mixed RENAME TO web                     |                          | take ice.mixed.* outside
            RenameSchema        | ALTER SCHEMA mixed RENAME TO us                      |                          | iad
            RenameSchema        | ALTER SCHEMA scratch RENAME TO web                   |                          | fra
            Call                | CALL ice.system.migrate('sales', 'pay')              |                          | take hive.sales.pay outside
            Call                | CALL ice.system.migrate('us', 'p')                   |                          | iad
            Call                | CALL lake.system.migrate(table_name => 'p', schema_name => 'us') |              | outside its allowed_sites
            TableExecute        | ALTER TABLE ice.us.t EXECUTE add_files_from_table('sales', 'pay') |             | take hive.sales.pay outside
            Query               | TABLE scratch.masked                                 | hive.scratch.masked      | iad
            Query               | TABLE scratch.byfunction                             | hive.scratch.byfunction  | iad
            Query               | SELECT * FROM scratch.masked, pay                    | hive.scratch.masked hive.sales.pay | column mask of hive.scratch.masked
            CreateTableAsSelect | CREATE TABLE scratch.n AS TABLE scratch.masked       | hive.scratch.n hive.scratch.masked | outside its allowed_sites
            Insert              | INSERT INTO us.p TABLE scratch.masked                | hive.us.p hive.scratch.masked | iad
            Delete              | DELETE FROM scratch.masked                           | hive.scratch.masked      | outside its allowed_sites
            Query               | TABLE scratch.mv                                     | hive.scratch.mv          | fra
            RefreshMaterializedView | REFRESH MATERIALIZED VIEW scratch.mv             | hive.scratch.mv          | outside its allowed_sites
            Query               | TABLE scratch.untold                                 | hive.scratch.untold      | does not tell
            DropTable           | DROP TABLE scratch.untold                            | hive.scratch.untold      | fra
            RenameTable         | ALTER TABLE scratch.untold RENAME TO q               | hive.scratch.untold hive.scratch.q | fra
            """)
    void aStatementKeepsToTheAllowedSitesOfAllThatItTouches(String type, String sql, String tables, String outcome) {
        for (Bench.FakeCoordinator cluster : Set.of(bench.fra, bench.iad)) {
            cluster.views.put("hive.scratch.v", Set.of("hive.scratch.v", "hive.us.p"));
            cluster.redirects.putAll(
                    Map.of("hive.scratch.r", "ice.us.r", "hive.us.r", "ice.us.r", "hive.us.open", "ice.s.open"));
            cluster.views.put("hive.scratch.secret", null);
            cluster.views.put("hive.sales.u", Set.of("hive.us.p"));
            cluster.viewTexts.put("hive.scratch.f", "SELECT * FROM TABLE(pg.system.query('TABLE p'))");
            cluster.views.put("hive.scratch.mv", Set.of("hive.scratch.mv", "hive.scratch.masked"));
            cluster.rules.put("ann  hive.scratch.masked", READS_US);
            cluster.rules.put(
                    "ann  hive.scratch.byfunction",
                    new Coordinator.Behind(Set.of(), Set.of("a IN (SELECT * FROM TABLE(pg.system.query('')))")));
            cluster.rules.put("ann  hive.scratch.untold", null);
        }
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
        bench.fra.views.put("hive.scratch.v", Set.of("hive.us.p"));
        assertThat(bench.route(request("Query", "", "hive.scratch.v")).routingGroup())
                .endsWith("iad");
    }

    @Test
    void aNameThatTheGatewayCannotPlaceIsRefusedWithTheCure() {
        ObjectNode request = request("Query", "SELECT * FROM TABLE(sequence(1, 3))");
        request.withObjectProperty("trinoQueryProperties").put("errorMessage", "Name not fully qualified");
        assertThat(bench.route(request).errors()).singleElement().asString().contains("system.builtin.sequence");
    }

    @Test
    @KnownBug("NEW190")
    void whatASystemTablesRowFilterReadsCounts() {
        bench.fra.rules.put("ann  system.runtime.queries", READS_US);
        assertThat(bench.route(request("Query", "", "system.runtime.queries")).routingGroup())
                .endsWith("iad");
    }

    @Test
    void aPostInAnotherRoleDoesNotInheritALease() {
        bench.fra.rules.put("ann system=ROLE{hr} hive.scratch.t", READS_US);
        ObjectNode request = request("Query", "TABLE scratch.t", "hive.scratch.t");
        assertThat(bench.route(request).routingGroup()).endsWith("fra");
        CompletableFuture<Router.Route> inRole = bench.post(request, Map.of(Router.ROLE, "system=ROLE{hr}"));
        bench.pass(5);
        assertThat(inRole.getNow(null).routingGroup()).endsWith("iad");
    }

    /** For a view of a table function, Trino lists no table but the view. An empty outcome is a refusal. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            TABLE(pg.system.query(query => 'TABLE p'))                              | iad
            TABLE /* ( */ ("PG" . system."query" ('TABLE p'))                       | iad
            TABLE(exclude_columns(TABLE(SELECT * FROM TABLE(pg.system.query('')))))  | iad
            TABLE(ice.system.harmless())                                            | fra
            TABLE(sequence(1, 3))                                                   | fra
            TABLE(system.builtin.sequence(1, 3))                                    | fra
            (VALUES 'TABLE(pg.system.query())')                                     | fra
            TABLE(query('TABLE p'))                                                 |
            TABLE(system.query('TABLE p'))                                          |
            TABLE(hive.system.query('TABLE p'))                                     |
            """)
    void aViewOfATableFunctionIsNotTakenForOneOfNoTables(String source, String site) {
        for (Bench.FakeCoordinator cluster : Set.of(bench.fra, bench.iad)) {
            cluster.viewTexts.put("hive.scratch.f", "SELECT * FROM " + source);
        }
        assertThat(bench.route(request("Query", "", "hive.scratch.f")).routingGroup())
                .isEqualTo(site == null ? "" : Router.groupOf(site));
    }

    private static String encoded(String sql) {
        return URLEncoder.encode(sql, StandardCharsets.UTF_8);
    }
}
