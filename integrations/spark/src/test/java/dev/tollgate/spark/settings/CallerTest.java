package dev.tollgate.spark.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SQLExecution;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.Option;

class CallerTest {
    private static final String MAX_USD = "spark.tollgate.maxUsd";
    private static final String WAIT = "spark.tollgate.maxWaitSeconds";

    private static Settings settings;
    private static SparkSession application;

    private SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path lake) {
        SparkConf conf = LocalSpark.settings(lake).set(MAX_USD, "5").set("spark.tollgate.tenant", "etl");
        settings = Settings.of(conf);
        application = (SparkSession) LocalSpark.builder(lake, extensions -> Caller.addTo(extensions, settings))
                .config(conf)
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        application.sparkContext().setLocalProperties(new Properties());
        application.stop();
    }

    @BeforeEach
    void newSessionAndNoProperties() {
        spark = application.newSession();
        spark.sparkContext().setLocalProperties(new Properties());
    }

    @ParameterizedTest
    @CsvSource({"spark.tollgate.maxUsd, 1", "spark.tollgate.tenant, finance"})
    void aThreadMayNotChangeWhatTheApplicationSets(String key, String value) {
        spark.sparkContext().setLocalProperty(key, value);
        assertThatThrownBy(this::callerOfAStatement).hasMessageContainingAll(key, "local property", "newSession");
    }

    @Test
    void aThreadMayNotChangeWhatItsSessionSetsUntilThatIsReset() {
        spark.sql("SET " + WAIT + " = 60");
        spark.sparkContext().setLocalProperty(WAIT, "0");
        assertThatThrownBy(this::callerOfAStatement).hasMessageContainingAll(WAIT, "local property");

        spark.sql("RESET " + WAIT);
        assertThat(callerOfAStatement().terms().maxWaitS()).isZero();
    }

    @Test
    void aThreadMayRepeatItsSessionsValue() {
        spark.sparkContext().setLocalProperty(MAX_USD, "1");
        spark.sql("SET " + MAX_USD + " = 1");
        assertThat(callerOfAStatement().terms().maxUsd()).isEqualTo(1);
    }

    @Test
    void aRunningStatementKeepsItsTermsWhenItsSessionChanges() {
        Caller caller = SQLExecution.withNewExecutionId(spark.range(1).queryExecution(), Option.empty(), () -> {
            spark.conf().set(MAX_USD, "1");
            spark.sql("SELECT 1");
            return Caller.of(spark, settings);
        });
        assertThat(caller.terms().maxUsd()).isEqualTo(5);
    }

    private Caller callerOfAStatement() {
        return SQLExecution.withNewExecutionId(
                spark.sql("SELECT 1").queryExecution(), Option.empty(), () -> Caller.of(spark, settings));
    }
}
