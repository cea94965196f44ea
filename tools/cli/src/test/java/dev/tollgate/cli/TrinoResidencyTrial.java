package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.cli.TrinoCalls.Result;
import dev.tollgate.testbed.cluster.Poll;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The generated rules on two real Trino servers, which share a metastore, its files and a database. The schema hr and the
 * catalog pg may only be at iad. Statements go straight to a cluster where the router would avoid it, since the rules must
 * hold whatever the router does. Only the profile {@code trino} runs it.
 */
@Timeout(300)
class TrinoResidencyTrial {
    private static final String USER = "X-Trino-User";
    private static final String KEPT = "to the sites [iad], and this cluster is at fra";

    private static final String TABLES = """
              - {name: hive.hr.*, sites: [iad], gb: 0.01, allowed_sites: [iad]}
              - {name: pg.*, sites: [iad], gb: 0.01, allowed_sites: [iad]}
              - {name: hive.*, sites: [fra], gb: 0.01}
              - {name: ice.*, sites: [fra, iad], gb: 0.01}
              - {name: delta.*, sites: [fra, iad], gb: 0.01}
            """;

    private static final String OPERATORS_RULES = """
            {"functions": [{"privileges": ["EXECUTE", "GRANT_EXECUTE"]}],
             "procedures": [{"privileges": ["EXECUTE"]}],
             "tables": [
              {"group": "payroll", "table": "t", "privileges": ["SELECT"], "filter": "(SELECT s FROM hive.hr.pay) = 42"},
              {"user": "filtered", "table": "t|nodes", "privileges": ["SELECT"], "filter": "(SELECT s FROM hive.hr.pay) = 42"},
              {"user": "masked", "table": "t|history", "privileges": ["SELECT"],
               "columns": [{"name": "id", "mask": "(SELECT s FROM hive.hr.pay)"}]},
              {"user": "aliasing", "table": "wide", "privileges": ["SELECT"], "columns": [
                {"name": "hidden", "allow": false},
                {"name": "id", "mask": "(SELECT * FROM TABLE(pg.system.query('SELECT 42')))"}]},
              {"user": "barred", "privileges": []},
              {"privileges": ["SELECT", "INSERT", "UPDATE", "DELETE", "OWNERSHIP", "GRANT_SELECT"]}],""";

    private static final List<String> DATA = List.of(
            "CREATE SCHEMA hive.hr",
            "CREATE SCHEMA hive.open",
            "CREATE SCHEMA hive.legacy",
            "CREATE TABLE hive.legacy.checked AS SELECT 1 s",
            "CREATE TABLE hive.hr.pay AS SELECT 42 s",
            "CREATE TABLE hive.hr.parted WITH (partitioned_by = ARRAY['p']) AS SELECT 42 s, 42 p",
            "CREATE TABLE hive.hr.aside WITH (external_location = 'local:///elsewhere/aside') AS SELECT 42 s",
            "CREATE TABLE ice.hr.bonus WITH (location = 'local:///hr/bonus') AS SELECT 42 s",
            "CREATE TABLE delta.hr.stock WITH (location = 'local:///hr/stock', change_data_feed_enabled = true) AS SELECT 42 s",
            "CREATE TABLE ice.hr.changed AS SELECT 41 s",
            "INSERT INTO ice.hr.changed VALUES 42",
            "CREATE TABLE hive.open.t AS SELECT 1 id",
            "CREATE TABLE hive.open.wide AS SELECT 1 id, 2 hidden",
            "CREATE TABLE hive.open.parted WITH (partitioned_by = ARRAY['p']) AS SELECT 1 s, 1 p",
            "CREATE TABLE hive.open.aside WITH (external_location = 'local:///elsewhere/open') AS SELECT 1 s",
            "CREATE TABLE ice.open.rows AS SELECT 1 s",
            "CREATE TABLE ice.open.history AS SELECT 1 id, 2 other",
            "ALTER TABLE ice.open.history DROP COLUMN id",
            "CREATE VIEW hive.open.definer AS TABLE hive.hr.pay",
            "CREATE VIEW hive.open.invoker SECURITY INVOKER AS TABLE hive.open.definer",
            "CREATE VIEW hive.open.passing AS SELECT * FROM TABLE(pg.system.query('SELECT 42 s'))",
            "CREATE VIEW hive.open.harmless AS TABLE hive.open.t",
            "CREATE VIEW hive.hr.t AS TABLE hive.open.t",
            "CREATE MATERIALIZED VIEW ice.hr.summary AS TABLE ice.hr.bonus",
            "REFRESH MATERIALIZED VIEW ice.hr.summary",
            "CREATE MATERIALIZED VIEW ice.open.summary AS SELECT id FROM hive.open.t");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static SignInTokens tokens;
    private static TrinoRig rig;
    private static TrinoCalls trino;

    @BeforeAll
    static void start() throws Exception {
        tokens = new SignInTokens();
        rig = new TrinoRig(folder);
        describeTheLake();
        rig.start();
        trino = new TrinoCalls(rig);
        trino.backend("add", rig.backend("fra"));
        trino.backend("add", rig.backend("iad"));
        Map<String, String> errors = new LinkedHashMap<>();
        for (String sql : DATA) {
            errors.put(sql, trino.runAt("iad", sql, USER, "admin").error());
        }
        assertThat(errors).allSatisfy((sql, error) -> assertThat(error).isEmpty());
        await(() -> trino.run("TABLE hive.open.t").site().equals("fra"));
        await(() -> trino.run("TABLE hive.hr.pay").site().equals("iad"));
    }

    private static void describeTheLake() throws Exception {
        String files = """
                fs.native-local.enabled=true
                local.location=%s
                hive.metastore.catalog.dir=local:///
                """.formatted(Files.createDirectory(folder.resolve("lake")));
        rig.addCatalog("hive", "hive", files + """
                hive.metastore=file
                hive.iceberg-catalog-name=ice
                hive.non-managed-table-writes-enabled=true
                hive.allow-register-partition-procedure=true
                """);
        rig.addCatalog("ice", "iceberg", files + """
                iceberg.catalog.type=TESTING_FILE_METASTORE
                iceberg.register-table-procedure.enabled=true
                iceberg.add-files-procedure.enabled=true
                """);
        rig.addCatalog("delta", "delta_lake", files + """
                hive.metastore=file
                delta.register-table-procedure.enabled=true
                delta.enable-non-concurrent-writes=true
                """);
        rig.addCatalog("unlisted", "hive", files + "hive.metastore=file\n");
        rig.plugins.add("geospatial"); // The PostgreSQL connector needs its type.
        rig.addCatalog("pg", "postgresql", "connection-url=" + rig.postgres() + "\nconnection-user=gateway\n");
        rig.moreTables = TABLES;
        rig.residency = "{metastores: [[tpch], [hive, ice, delta], [pg]], administrators: [admin],"
                + " own_storage: [tpch.*, hive.open.*, hive.open.aside, hive.n.*, hive.legacy.checked],"
                + " pass_through_routines: [pg.system.query]}";
        rig.operatorsRules = rules -> OPERATORS_RULES + rules.substring(1);
        rig.configOfFra = config -> config.replace("=PASSWORD", "=PASSWORD,OAUTH2") + tokens.properties();
    }

    @AfterAll
    static void stop() throws Exception {
        rig.close();
        tokens.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ann      | TABLE hive.hr.pay
            admin    | TABLE hive.hr.pay
            ann      | SELECT count(*) FROM hive.hr.pay
            ann      | SHOW STATS FOR hive.hr.pay
            ann      | EXPLAIN ANALYZE TABLE hive.hr.pay
            ann      | TABLE hive.open.definer
            ann      | TABLE hive.open.invoker
            ann      | TABLE hive.open.passing
            ann      | TABLE ice.hr.summary
            ann      | TABLE ice.hr."summary$materialized_view_storage"
            ann      | TABLE ice.hr.bonus
            ann      | TABLE hive.hr.bonus
            ann      | TABLE delta.hr.stock
            ann      | SELECT * FROM ice.hr.bonus FOR TIMESTAMP AS OF current_timestamp - INTERVAL '0.001' SECOND
            ann      | TABLE ice.hr."bonus$files"
            ann      | TABLE hive.hr."parted$partitions"
            ann      | TABLE delta.hr."stock$history"
            ann      | SELECT * FROM TABLE(delta.system.table_changes('hr', 'stock'))
            ann      | SELECT * FROM TABLE(pg.system.query('SELECT 42'))
            ann      | SELECT * FROM TABLE(system.builtin.exclude_columns(TABLE(hive.hr.parted), DESCRIPTOR(p)))
            ann      | EXECUTE IMMEDIATE 'TABLE hive.hr.pay'
            filtered | TABLE hive.open.t
            filtered | TABLE system.runtime.nodes
            masked   | TABLE hive.open.t
            aliasing | SELECT a FROM hive.open.wide AS x(a, b)
            """)
    void aRestrictedTableIsReadOnlyAtItsAllowedSite(String user, String sql) throws Exception {
        assertThat(trino.runAt("fra", sql, USER, user).error()).contains(KEPT);
        assertThat(trino.runAt("iad", sql, USER, user).error()).isEmpty();
    }

    @Test
    void aFilterThatDependsOnATokensGroupsIsHeldToo() throws Exception {
        assertThat(signedIn("sales").rows()).isEqualTo("[[1]]");
        assertThat(signedIn("payroll").error()).contains(KEPT);
    }

    private static Result signedIn(String group) throws Exception {
        return trino.runAt(
                "fra",
                "TABLE hive.open.t",
                "Authorization",
                "Bearer " + tokens.of("ann", group),
                "X-Forwarded-Proto",
                "https");
    }

    @Test
    void aMaskOnAColumnThatOnlyAnOlderVersionHasIsHeldToo() throws Exception {
        String first = snapshot("min_by", "ice.open.\"history$snapshots\"");
        String sql = "SELECT * FROM ice.open.history FOR VERSION AS OF " + first + " + 0";
        assertThat(trino.runAt("fra", "TABLE ice.open.history", USER, "masked").rows())
                .isEqualTo("[[2]]");
        assertThat(trino.runAt("fra", sql, USER, "masked").error()).contains(KEPT);
        assertThat(trino.runAt("iad", sql, USER, "masked").rows()).isEqualTo("[[42,2]]");
        assertThat(trino.run(sql.replace("*", "h.*") + " h, hive.open.wide", USER, "masked")
                        .rows())
                .isEqualTo("[[42,2]]");
    }

    @Test
    void icebergsTableChangesChecksItsTable() throws Exception {
        String table = "ice.hr.\"changed$snapshots\"";
        String sql = "SELECT s FROM TABLE(ice.system.table_changes('hr', 'changed', %s, %s))"
                .formatted(snapshot("min_by", table), snapshot("max_by", table));
        assertThat(trino.runAt("fra", sql).error()).contains(KEPT);
        assertThat(trino.runAt("iad", sql).rows()).isEqualTo("[[42]]");
    }

    private static String snapshot(String pick, String snapshots) throws Exception {
        return trino.runAt("iad", "SELECT " + pick + "(snapshot_id, committed_at) FROM " + snapshots)
                .rows()
                .replaceAll("[\\[\\]]", "");
    }

    /** Even at iad, since the new name could then be read anywhere. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE hive.open.n (s int) WITH (external_location = 'local:///hr/pay')          | property external_location
            CREATE TABLE hive.open.n (s int) WITH ("EXTERNAL_LOCATION" = 'local:///hr/pay')        | property external_location
            CREATE TABLE hive.hr.n WITH (external_location = 'local:///open/n') AS TABLE hive.hr.pay | property external_location
            CREATE TABLE hive.open.n (s int) WITH (extra_properties = MAP(ARRAY['a'], ARRAY['b'])) | property extra_properties
            CREATE TABLE hive.open.n (s int, p int) WITH (partitioned_by = ARRAY['p'], partition_projection_location_template = 'local:///hr/parted/p=${p}') | property partition_projection
            CREATE TABLE ice.open.n (s int) WITH (location = 'local:///hr/bonus')                  | property location
            CREATE TABLE delta.open.n (s int) WITH (location = 'local:///hr/stock')                | property location
            ALTER TABLE ice.hr.bonus SET PROPERTIES data_location = 'local:///open/t'              | property data_location
            CREATE MATERIALIZED VIEW ice.hr.n WITH (storage_schema = 'open') AS TABLE hive.hr.pay  | property storage_schema
            CREATE SCHEMA hive.n WITH (location = 'local:///hr')                                   | property location
            CREATE TABLE hive.open.n (LIKE hive.hr.aside INCLUDING PROPERTIES)                     | outside its allowed_sites
            CREATE TABLE hive.hr.n (LIKE hive.open.aside INCLUDING PROPERTIES)                     | outside its allowed_sites
            CALL ice.system.register_table('open', 'n', 'local:///hr/bonus')                       | ice.system.register_table can reach
            CALL delta.system.register_table('open', 'n', 'local:///hr/stock')                     | delta.system.register_table can reach
            CALL hive.system.register_partition('open', 'parted', ARRAY['p'], ARRAY['2'], 'local:///hr/pay') | hive.system.register_partition can reach
            CALL ice.system.migrate('hr', 'pay')                                                   | ice.system.migrate can reach
            CALL pg.system.execute('SELECT 1')                                                     | pg.system.execute can reach
            ALTER TABLE ice.open.rows EXECUTE add_files('local:///hr/pay', 'ORC')                  | execute add_files
            ALTER TABLE ice.open.rows EXECUTE add_files_from_table('hr', 'pay')                    | execute add_files_from_table
            ALTER TABLE hive.hr.pay RENAME TO hive.open.n                                          | outside its allowed_sites
            ALTER TABLE ice.hr.bonus RENAME TO ice.open.n                                          | outside its allowed_sites
            ALTER TABLE hive.open.aside RENAME TO hive.hr.n                                        | outside its allowed_sites
            ALTER MATERIALIZED VIEW ice.hr.summary RENAME TO ice.open.n                            | outside its allowed_sites
            ALTER SCHEMA hive.hr RENAME TO n                                                       | outside its allowed_sites
            ALTER SCHEMA ice.hr RENAME TO n                                                        | outside its allowed_sites
            TABLE unlisted.hr.pay                                                                  | catalog unlisted reaches
            CREATE TABLE hive.open."n " AS SELECT 1 s                                              | another spelling
            CREATE TABLE hive.open.n AS TABLE hive.hr.pay                                          | outside its allowed_sites
            CREATE TABLE hive.open.n AS TABLE hive.open.invoker                                    | outside its allowed_sites
            CREATE MATERIALIZED VIEW ice.open.n AS TABLE hive.hr.pay                               | outside its allowed_sites
            INSERT INTO hive.open.t SELECT * FROM TABLE(pg.system.query('SELECT 42'))              | outside its allowed_sites
            EXPLAIN ANALYZE INSERT INTO hive.open.t TABLE hive.hr.pay                              | outside its allowed_sites
            UPDATE ice.open.rows SET s = (SELECT s FROM hive.hr.pay)                                       | outside its allowed_sites
            UPDATE ice.open.rows SET s = 0 WHERE s < (TABLE hive.open.definer)                     | outside its allowed_sites
            DELETE FROM ice.open.rows WHERE s < (SELECT s FROM hive.hr.pay)                                | outside its allowed_sites
            MERGE INTO ice.open.rows r USING hive.hr.pay p ON r.s = p.s WHEN NOT MATCHED THEN INSERT VALUES (p.s) | outside its allowed_sites
            """)
    void noStatementGivesRestrictedFilesOrRowsAnOpenName(String sql, String why) throws Exception {
        assertThat(trino.runAt("iad", sql).error()).contains("Tollgate's rules", why);
        assertThat(trino.runAt("iad", "SHOW TABLES FROM hive.open LIKE 'n%'").rows())
                .isEqualTo("[]");
        assertThat(trino.runAt("fra", "TABLE hive.open.t UNION ALL TABLE ice.open.rows")
                        .rows())
                .isEqualTo("[[1],[1]]");
    }

    @Test
    void aSecondNameThatAnAdministratorMadeIsNotReadElsewhere() throws Exception {
        assertThat(aliasOfPay("hive.open.alias").error()).contains("until own_storage lists that very name");

        assertThat(trino.runAt("fra", "TABLE hive.open.alias").rows()).doesNotContain("42");
    }

    /** It is made while the rules of iad restrict nothing, as another engine would make it. */
    @Test
    void aSecondNameThatIsOlderThanTheRulesIsNotRead() throws Exception {
        Path catalog = folder.resolve("catalog.yaml");
        String before = Files.readString(catalog);
        try {
            Files.writeString(catalog, before.replace(", allowed_sites: [iad]", ""));
            rig.installRules("iad");
            assertThat(aliasOfPay("hive.legacy.alias").error()).isEmpty();
            assertThat(trino.runAt("iad", "TABLE hive.legacy.alias").rows()).isEqualTo("[[42]]");
        } finally {
            Files.writeString(catalog, before);
            rig.installRules("iad");
        }

        assertThat(trino.runAt("fra", "TABLE hive.legacy.alias").error()).contains("is a second name");
        assertThat(trino.runAt("iad", "CREATE TABLE hive.open.n AS TABLE hive.legacy.alias")
                        .error())
                .contains("is a second name");
        await(() -> trino.run("TABLE hive.legacy.checked").site().equals("fra"));
        assertThat(trino.runAt("fra", "TABLE hive.legacy.checked").rows()).isEqualTo("[[1]]");
    }

    private static Result aliasOfPay(String name) throws Exception {
        return trino.runAt(
                "iad", "CREATE TABLE " + name + " (s int) WITH (external_location = 'local:///hr/pay')", USER, "admin");
    }

    @Test
    void aMasksRowsAreNotStoredUnderAnOpenName() throws Exception {
        for (String sql : List.of(
                "CREATE TABLE hive.open.n AS TABLE hive.open.t", "REFRESH MATERIALIZED VIEW ice.open.summary")) {
            assertThat(trino.runAt("iad", sql, USER, "masked").error()).as(sql).contains("outside its allowed_sites");
        }
    }

    @Test
    void aSecondNameIsDeniedThroughTheGatewayToo() throws Exception {
        assertThat(trino.run("CREATE TABLE hive.open.n (s int) WITH (external_location = 'local:///hr/pay')")
                        .error())
                .contains("property external_location");
        assertThat(trino.run("CALL ice.system.register_table('open', 'n', 'local:///hr/bonus')")
                        .error())
                .contains("register_table can reach");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fra | ann      | TABLE hive.open.t
            fra | ann      | TABLE hive.open.harmless
            fra | ann      | CREATE TABLE hive.open.made WITH (format = 'PARQUET', bucketed_by = ARRAY['id'], bucket_count = 2) AS TABLE hive.open.t
            any | ann      | CALL hive.system.sync_partition_metadata('open', 'parted', 'FULL')
            any | ann      | ALTER TABLE ice.open.history EXECUTE expire_snapshots
            any | ann      | SELECT * FROM system.jdbc.columns WHERE table_cat = 'hive'
            iad | ann      | TABLE hive.open.invoker
            iad | ann      | TABLE hive.open.passing
            iad | ann      | TABLE ice.hr.bonus
            iad | ann      | SELECT * FROM TABLE(delta.system.table_changes('hr', 'stock'))
            iad | ann      | CREATE TABLE ice.hr.made AS SELECT s FROM hive.hr.pay, hive.open.t
            iad | ann      | COMMENT ON TABLE hive.hr.parted IS 'by pay'
            iad | ann      | SHOW CREATE TABLE hive.hr.pay
            iad | filtered | TABLE hive.hr.t
            iad | filtered | TABLE hive.open.t
            iad | masked   | TABLE hive.open.t
            iad | filtered | TABLE system.runtime.nodes
            """)
    void ordinaryStatementsAreRoutedToAClusterThatRunsThem(String site, String user, String sql) throws Exception {
        Result result = trino.run(sql, USER, user);
        assertThat(result.error()).isEmpty();
        assertThat(result.site()).matches(site.replace("any", "fra|iad"));
    }

    @Test
    void aJoinWithAnOpenTableRunsOnlyWithoutDynamicFilters() throws Exception {
        String join = "SELECT count(*) FROM hive.open.t JOIN hive.hr.pay ON id = s";
        assertThat(trino.run(join).rows()).isEqualTo("[[0]]");
        assertThat(trino.run(join, "x-trino-session", "join_distribution_type=BROADCAST")
                        .rows())
                .isEqualTo("[[0]]");
        assertThat(trino.run("EXPLAIN " + join).rows()).contains("Join").doesNotContain("dynamicFilter");
        assertThat(trino.run(join, "X-Trino-Session", "enable_dynamic_filtering=true")
                        .error())
                .contains("dynamic filters");
        assertThat(trino.run("WITH SESSION enable_dynamic_filtering = true " + join)
                        .error())
                .contains("dynamic filters");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DROP SCHEMA hive.hr CASCADE
            CALL ice.system.rollback_to_snapshot('hr', 'changed', 1)
            ALTER TABLE hive.hr.pay SET AUTHORIZATION bob
            WITH SESSION spatial_partitioning_table_name = 'hive.hr.pay' SELECT 1
            """)
    void aTableThatTrinoDoesNotCheckIsNotTouchedElsewhere(String sql) throws Exception {
        assertThat(trino.runAt("fra", sql).error()).contains("Tollgate's rules");
    }

    @ParameterizedTest
    @ValueSource(strings = {"predicate_pushdown_use_table_properties", "optimize_metadata_queries"})
    void aRestrictedTablesPartitionsDoNotFilterAnOpenTablesScan(String property) throws Exception {
        String join = "SELECT id FROM hive.open.t WHERE id IN (SELECT DISTINCT p FROM hive.hr.parted)";

        assertThat(trino.run("EXPLAIN " + join).rows()).contains("hive:open:t").doesNotContain("integer '42'");
        assertThat(trino.run(join, "X-Trino-Session", property + "=true").error())
                .contains("pushdowns could send values of hive.hr.parted");
    }

    @Test
    void theOperatorsOwnRulesStillApply() throws Exception {
        assertThat(trino.runAt("fra", "TABLE hive.open.t", USER, "barred").error())
                .contains("Cannot select from table");
    }

    @Test
    void aClusterGetsNothingUntilItHasTheRulesOfTheCatalog() throws Exception {
        Path catalog = folder.resolve("catalog.yaml");
        String before = Files.readString(catalog);
        try {
            Files.writeString(
                    catalog, before + "  - {name: hive.open.wide, sites: [iad], gb: 1, allowed_sites: [iad]}\n");
            await(() -> trino.run("SELECT 1").error().contains("install what tollgate trino-rules writes"));
            rig.installRules("iad");
            await(() -> trino.run("TABLE hive.open.t").site().equals("iad"));
            rig.installRules("fra");
            await(() -> trino.run("TABLE hive.open.t").site().equals("fra"));
            assertThat(trino.runAt("fra", "TABLE hive.open.wide").error()).contains(KEPT);
        } finally {
            Files.writeString(catalog, before);
            rig.installRules("fra");
            rig.installRules("iad");
        }
        await(() -> trino.run("TABLE hive.open.wide").site().equals("fra"));
    }

    @Test
    void aClusterWithHalfItsRulesDeniesEverythingAndGetsNothing() throws Exception {
        Path rules = folder.resolve("fra/etc/tollgate.rules");
        String whole = Files.readString(rules);
        try {
            Files.writeString(rules, whole.substring(0, whole.indexOf("table ")));
            assertThat(trino.runAt("fra", "TABLE hive.hr.pay").error()).contains("incomplete");
            await(() -> trino.run("TABLE hive.open.t").site().equals("iad"));
        } finally {
            rig.installRules("fra");
        }
        await(() -> trino.run("TABLE hive.open.t").site().equals("fra"));
    }

    /** It also shows that it is the rules which deny the other tests' statements. */
    @Test
    void aClusterThatRestartsWithoutTheRulesGetsNothing() throws Exception {
        Path config = folder.resolve("fra/etc/config.properties");
        String sound = Files.readString(config);
        try {
            Files.writeString(config, sound.replace("etc/tollgate.properties,", ""));
            rig.restartTrino("fra");
            // For its first seconds, Trino knows no node that has the catalog.
            await(() -> !trino.runAt("fra", "TABLE hive.open.t").error().contains("No nodes available"));
            assertThat(trino.runAt("fra", "TABLE hive.open.t", USER, "masked").rows())
                    .isEqualTo("[[42]]");
            await(() -> trino.run("SELECT 1").site().equals("iad")
                    && rig.router.output().contains("fra: it does not show that it enforces"));
            assertThat(trino.run("TABLE hive.open.t", USER, "masked").site()).isEqualTo("iad");
        } finally {
            Files.writeString(config, sound);
            rig.restartTrino("fra");
        }
        await(() -> trino.run("TABLE hive.open.t").site().equals("fra"));
    }

    private static void await(Poll.Condition condition) throws Exception {
        assertThat(Poll.until(Duration.ofSeconds(50), condition))
                .as("the router says:%n%s", rig.router.output())
                .isTrue();
    }
}
