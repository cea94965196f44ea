package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.collection.immutable.Map$;

/** The driver is at fra. Both folders stay at sin and are partitioned by person, and only the sums of {@code counted} may leave. */
class PartitionValuesTest {
    private static final String SECRET = "lovelace";

    @TempDir
    static Path lake;

    private static SparkSession spark;

    @BeforeAll
    static void start() throws IOException {
        Map<String, String> settings =
                new HashMap<>(Map.of("spark.tollgate.folder.counted.aggregatesMayLeave", "true"));
        for (String name : List.of("wards", "counted")) {
            String key = "spark.tollgate.folder." + name;
            Path folder = lake.resolve(name + "/origin=sin");
            settings.putAll(Map.of(key + ".path", "" + folder, key + ".sites", "sin", key + ".allowedSites", "sin"));
            Files.writeString(
                    Files.createDirectories(folder.resolve("who=" + SECRET)).resolve("rows.csv"), "1\n");
        }
        Files.createSymbolicLink(
                Files.createDirectories(lake.resolve("own/linked")).resolve("origin=sin"),
                lake.resolve("wards/origin=sin"));
        spark = LocalSpark.withRules(lake, settings);

        // As a driver at sin would, in a catalog that both share.
        SparkSession plain = new org.apache.spark.sql.classic.SparkSession(
                spark.sparkContext(),
                Option.apply(spark.sharedState()),
                Option.empty(),
                new SparkSessionExtensions(),
                Map$.MODULE$.empty(),
                Map$.MODULE$.empty());
        String columns = " (id INT, origin STRING, who STRING) USING csv PARTITIONED BY (origin, who)";
        for (String name : List.of("wards", "counted")) {
            plain.sql("CREATE TABLE " + name + columns + " LOCATION '" + lake.resolve(name) + "'");
            plain.sql("MSCK REPAIR TABLE " + name);
        }
        plain.sql("CREATE TABLE spare" + columns + " LOCATION '" + lake + "/wards'");
        plain.sql("CREATE TABLE unwanted" + columns + " LOCATION '" + lake + "/wards'");
        plain.sql("CREATE TABLE open" + columns);
        plain.sql("CREATE TABLE apart" + columns);
        plain.sql("ALTER TABLE apart ADD PARTITION (origin = 'sin', who = '" + SECRET + "') LOCATION '" + lake
                + "/wards/origin=sin/who=" + SECRET + "'");
        plain.sql("CREATE VIEW seen AS SELECT * FROM wards");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SHOW PARTITIONS wards",
                "SHOW PARTITIONS apart",
                "SHOW PARTITIONS IDENTIFIER('wa' || 'rds')",
                "EXECUTE IMMEDIATE 'SHOW PARTITIONS spark_catalog.default.wards'",
                "DESCRIBE wards PARTITION (origin = 'sin', who = 'lovelace')",
                "SHOW TABLE EXTENDED LIKE 'wards' PARTITION (origin = 'sin', who = 'lovelace')",
                "MSCK REPAIR TABLE spare",
                "ANALYZE TABLE wards PARTITION (origin, who) COMPUTE STATISTICS NOSCAN",
                "SELECT * FROM wards WHERE who > 'k'",
                "SELECT * FROM apart",
                "SELECT * FROM seen",
                "SELECT * FROM text.`LAKE/wards`",
                "SELECT * FROM text.`LAKE/w*/*/who=z*`",
                "SELECT * FROM text.`LAKE/own/linked`",
                "ALTER TABLE open ADD PARTITION (origin = 'sin', who = 'x') LOCATION 'LAKE/wards/origin=sin'",
                "ALTER TABLE open SET LOCATION 'LAKE/wards'",
                "CREATE TABLE found USING text LOCATION 'LAKE/wards'",
                "CREATE TEMPORARY VIEW found USING text OPTIONS (path 'LAKE/wards')"
            })
    void noStatementListsAFolderOfWhichNothingMayLeave(String sql) {
        assertThatThrownBy(() -> spark.sql(sql.replace("LAKE", lake.toString())))
                .hasMessageContaining("wards may reach only [sin]. Spark would list")
                .hasMessageNotContaining(SECRET);
    }

    @ParameterizedTest
    @ValueSource(strings = {"enabled", "dualRunWithLegacy"})
    void sparksOtherAnalyzerIsNoWayAround(String name) {
        String key = "spark.sql.analyzer.singlePassResolver." + name;
        assertThatThrownBy(() -> spark.newSession().sql("SET " + key + "=true")).hasMessageContaining("Cannot modify");

        SparkSession connected = spark.newSession();
        connected.sessionState().conf().setConfString(key, "true");
        assertThatThrownBy(() -> connected.sql("SELECT * FROM wards"))
                .hasMessageContaining("would skip Tollgate's checks");
    }

    @Test
    void aReaderDoesNotListItEither() {
        assertThatThrownBy(
                        () -> spark.read().schema("id INT").csv(lake + "/wards").inputFiles())
                .hasMessageContaining("wards may reach only [sin]. Spark would list");
    }

    @Test
    void aTableThatIsRefusedForItsOwnFolderHasNoPartitionFetched() throws Exception {
        assertThat(callsToRefuse("wards")).isNotEmpty().doesNotContain("listPartitions");
    }

    @Test
    @KnownBug("MA20")
    void norHasOneThatIsRefusedForAPartitionOutsideItsFolder() throws Exception {
        assertThat(callsToRefuse("apart")).doesNotContain("listPartitions");
    }

    /** Those that the driver makes to the catalog. */
    private static List<String> callsToRefuse(String table) throws Exception {
        List<String> calls = new ArrayList<>();
        Object shared = spark.sharedState().externalCatalog();
        Object real = FieldUtils.readField(shared, "delegate", true);
        Object watched = Proxy.newProxyInstance(
                ExternalCatalog.class.getClassLoader(),
                new Class<?>[] {ExternalCatalog.class},
                (proxy, method, arguments) -> {
                    calls.add(method.getName());
                    return method.invoke(real, arguments);
                });
        FieldUtils.writeField(shared, "delegate", watched, true);
        try {
            assertThatThrownBy(() -> spark.sql("SELECT * FROM " + table)).hasMessageContaining("Spark would list");
        } finally {
            FieldUtils.writeField(shared, "delegate", real, true);
        }
        return calls;
    }

    @Test
    void partitionValuesMayLeaveWhereAGroupsKeysMay() {
        assertThat(spark.sql("SHOW PARTITIONS counted").collectAsList().get(0).getString(0))
                .contains(SECRET);
    }

    @Test
    void suchATableCanStillBeDropped() {
        spark.sql("DROP TABLE unwanted");

        assertThat(spark.sessionState().catalog().externalCatalog().tableExists("default", "unwanted"))
                .isFalse();
    }
}
