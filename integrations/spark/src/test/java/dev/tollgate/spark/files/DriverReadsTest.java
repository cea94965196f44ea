package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.runtime.BoxedUnit;

/** The driver is at fra, and the wards stay at sin. They have no files, so a refusal came before Spark looked for any. */
class DriverReadsTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        SparkConf conf = new SparkConf(false)
                .set("spark.tollgate.url", "http://localhost:7400")
                .set("spark.tollgate.driverSite", "fra")
                .set("spark.tollgate.folder.wards.path", lake + "/wards")
                .set("spark.tollgate.folder.wards.sites", "sin")
                .set("spark.tollgate.folder.wards.allowedSites", "sin")
                .set("spark.tollgate.folder.wards.aggregatesMayLeave", "true");
        for (String key : List.of("fra.hosts", "fra.relay", "fra.scratch", "sin.hosts", "sin.relay", "sin.scratch")) {
            conf.set("spark.tollgate.site." + key, "unused");
        }
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", lake.resolve("warehouse").toString())
                .withExtensions(extensions -> {
                    DriverReads.addTo(extensions, Settings.of(conf));
                    return BoxedUnit.UNIT;
                })
                .create();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM ORC.`LAKE/wards/day=1`",
                "SELECT * FROM orc.`LAKE`",
                "WITH w AS (SELECT * FROM orc.`LAKE/wards`) SELECT * FROM w, w",
                "SELECT 1 WHERE EXISTS (SELECT * FROM IDENTIFIER('orc.`LAKE' || '/wards`'))",
                "SELECT * FROM orc.`LAKE/wards` VERSION AS OF 1",
                "INSERT INTO orc.`LAKE/wards` VALUES (1)",
                "CREATE VIEW v AS SELECT * FROM json.`LAKE/wards`",
                "CREATE TABLE t USING orc OPTIONS (path 'LAKE/wards')",
                "ADD JAR 'LAKE/wards/a'",
                "ADD ARCHIVE 'LAKE/wards/a'"
            })
    void refusesBeforeAFileIsOpened(String sql) {
        assertThatThrownBy(() -> spark.sql(sql.replace("LAKE", lake.toString())))
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining("wards may reach only [sin]");
    }

    @Test
    void refusesAnotherLibrarysSourceEvenWithASchema() {
        assertThatThrownBy(() -> spark.read().schema("id INT").format("delta").load(lake + "/wards"))
                .hasMessageContaining("on the driver, at fra");
    }

    @Test
    void refusesATableWhoseCatalogHasNoSchema() throws Exception {
        spark.sql("CREATE TABLE bare (id INT) USING orc LOCATION '" + lake + "/wards'");
        SessionCatalog catalog = spark.sessionState().catalog();
        catalog.externalCatalog().alterTableDataSchema("default", "bare", new StructType());
        assertThatThrownBy(() -> spark.table("default.bare")).hasMessageContaining("Give the schema");
    }

    @Test
    void letsAPatternMatchItsNeighbours() {
        spark.range(3).write().orc(lake + "/wages");
        assertThat(spark.read().orc(lake + "/wag*").count()).isEqualTo(3);
    }
}
