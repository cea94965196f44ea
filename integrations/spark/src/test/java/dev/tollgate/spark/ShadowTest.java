package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringWriter;
import java.nio.file.Path;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.WriterAppender;
import org.apache.logging.log4j.core.config.Configurator;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext$;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No Tollgate is running. {@code testing/spark/run shadow} checks the quotes of a real one. */
@Timeout(600)
class ShadowTest {
    private static final String LOGGER = "dev.tollgate.spark";

    @TempDir
    Path lake;

    private final StringWriter log = new StringWriter();
    private final WriterAppender appender =
            WriterAppender.newBuilder().setName("test").setTarget(log).build();

    @BeforeEach
    void listen() {
        appender.start();
        Configurator.setLevel(LOGGER, Level.INFO);
        ((Logger) LogManager.getLogger(LOGGER)).addAppender(appender);
    }

    @AfterEach
    void stop() {
        SparkContext$.MODULE$.getActive().get().stop();
        ((Logger) LogManager.getLogger(LOGGER)).removeAppender(appender);
        Configurator.setLevel(LOGGER, Level.OFF);
    }

    @Test
    void statementsThatWouldBeRefusedRunAsInPlainSparkWhileTollgateIsDown() throws InterruptedException {
        SparkSession spark = start(shadow().set("spark.tollgate.folder.copied.allowedSites", "sin"));

        spark.sql("CREATE DATABASE far LOCATION '" + lake + "/copied'");
        spark.sql("CREATE TABLE far.pay (salary INT) USING parquet CLUSTERED BY (salary) INTO 2 BUCKETS");
        spark.sql("INSERT INTO far.pay VALUES (55555)");
        assertThat(spark.sql("SELECT * FROM far.pay").collectAsList()).hasToString("[[55555]]");
        assertThat(verdictOn("INSERT INTO")).contains("would refuse", "is kept at [fra, sin]");
        assertThat(verdictOn("SELECT *")).contains("would refuse", "may reach only [sin]");

        spark.sql("DROP TABLE far.pay");
        assertThat(lake.resolve("copied/pay")).doesNotExist();
        assertThat(verdictOn("DROP TABLE")).contains("would refuse", "is kept at [fra, sin]");
        assertThat(verdictOn("CREATE DATABASE")).contains("would allow");

        assertThat(spark.sql("SELECT sum(id) FROM range(4)").collectAsList()).hasToString("[[6]]");
        assertThat(verdictOn("SELECT sum")).contains("has no quote");
        assertThat(spark.conf().get("spark.sql.adaptive.enabled")).isEqualTo("true");
        assertThat(spark.sparkContext().conf().contains("spark.speculation.quantile"))
                .isFalse();
        assertThat(lake.resolve("scratch")).doesNotExist();
    }

    @Test
    void icebergsScansAndWritesAreJudgedByTheirFolders() throws InterruptedException {
        SparkSession spark = start(shadow().set("spark.tollgate.folder.copied.allowedSites", "fra,iad")
                .set("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog")
                .set("spark.sql.catalog.ice.type", "jdbc")
                .set("spark.sql.catalog.ice.uri", "jdbc:sqlite:" + lake.resolve("catalog.db"))
                .set("spark.sql.catalog.ice.warehouse", lake.toString()));

        spark.sql("CREATE TABLE ice.copied.pay (salary INT)");
        spark.sql("CREATE TABLE ice.own.open (salary INT)");
        spark.sql("INSERT INTO ice.copied.pay VALUES (55555)");
        spark.sql("INSERT INTO ice.own.open SELECT * FROM ice.copied.pay");
        assertThat(spark.sql("SELECT max(salary) FROM ice.own.open").collectAsList())
                .hasToString("[[55555]]");

        assertThat(verdictOn("CREATE TABLE")).contains("has no quote", "catalog");
        assertThat(verdictOn("INSERT INTO ice.copied")).contains("would refuse", "[fra, sin]");
        assertThat(verdictOn("INSERT INTO ice.own")).contains("would refuse", "may reach only [fra, iad]");
        assertThat(verdictOn("SELECT max")).contains("has no quote", "from metadata");
    }

    @Test
    void aWrongSettingIsLoggedAndTheSessionStarts() {
        assertThat(start(shadow().set("spark.tollgate.vlue", "1")).range(3).count())
                .isEqualTo(3);
        assertThat(log.toString()).contains("would refuse this session", "spark.tollgate.vlue");
    }

    @Test
    void aMisspeltModeStopsTheSession() {
        assertThatThrownBy(() -> start(shadow().set("spark.tollgate.mode", "shadwo")))
                .hasMessageContaining("Give enforce or shadow");
    }

    private SparkConf shadow() {
        return LocalSpark.settings(lake).set("spark.tollgate.mode", "shadow");
    }

    private SparkSession start(SparkConf conf) {
        return SparkSession.builder()
                .master("local[2]")
                .config(conf)
                .config("spark.sql.extensions", TollgateExtension.class.getName())
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", lake + "/own")
                .getOrCreate();
    }

    private String verdictOn(String sql) throws InterruptedException {
        while (!log.toString().contains("(" + sql)) {
            Thread.sleep(20);
        }
        return log.toString()
                .lines()
                .filter(line -> line.contains("(" + sql))
                .findFirst()
                .orElseThrow();
    }
}
