package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTableCatalog;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Map$;

/** Each refusal must come before {@link OtherLibrary} is asked to read or change anything. */
class AllowListTest {
    private static final String OTHER = OtherLibrary.class.getName();
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path lake) {
        spark = LocalSpark.withRules(lake, Map.of("spark.sql.catalog.other", OTHER));
        spark.sql("CREATE TABLE people USING " + OTHER);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void forgetCalls() {
        OtherLibrary.CALLS.clear();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(salary) FROM other.db.people",
                "SELECT * FROM other.db.people.files",
                "SELECT (SELECT max(salary) FROM IDENTIFIER('oth' || 'er.db.people'))",
                "SELECT other.system.bucket(4, 1)",
                "CALL other.system.expire_snapshots('db.people')",
                "EXECUTE IMMEDIATE 'CALL other.system.expire_snapshots(1)'",
                "DROP TABLE other.db.people PURGE",
                "CREATE TABLE other.db.people AS SELECT 1",
                "DESCRIBE EXTENDED other.db.people",
                "USE other"
            })
    void anUnknownCatalogIsNeverLoaded(String sql) {
        refused(() -> spark.sql(sql), "the catalog other");
    }

    @Test
    void aWriterOrANewSessionCannotLoadAnUnknownCatalog() {
        refused(() -> spark.range(1).write().mode("overwrite").saveAsTable("other.db.people"), "the catalog other");
        refused(() -> spark.newSession().table("other.db.people"), "the catalog other");
    }

    @Test
    void anUnknownCatalogThatAProgramHasLoadedIsRefusedToo() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.early", OTHER);
        session.withActive(() -> session.sessionState().catalogManager().catalog("early"));
        assertThat(OtherLibrary.CALLS).containsExactly("initialize");
        OtherLibrary.CALLS.clear();
        refused(() -> session.sql("CALL early.system.expire_snapshots(1)"), "the catalog early");
    }

    @Test
    void anUnknownCatalogCannotStandInForSparksOwn() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.spark_catalog", OTHER);
        refused(() -> session.sql("DROP TABLE people PURGE"), "the catalog spark_catalog");
    }

    @Test
    void aDatabasesCatalogIsLoaded() {
        spark.conf().set("spark.sql.catalog.database", JDBCTableCatalog.class.getName());
        assertThatThrownBy(() -> spark.sql("SHOW TABLES IN database")).hasMessageContaining("'url' is required");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM people", "SELECT (SELECT max(salary) FROM people)"})
    void anUnknownSourceCannotAnswerFromItsMetadata(String sql) {
        refused(() -> spark.sql(sql).collectAsList(), "cannot tell where the data");
    }

    @Test
    void aUserCannotLeaveOutTheCheckOfSources() {
        SparkSession session = spark.newSession();
        String rule = session.sessionState().optimizer().preCBORules().last().ruleName();
        session.conf().set("spark.sql.optimizer.excludedRules", rule);
        refused(() -> session.read().format(OTHER).load().collectAsList(), "cannot tell where the data");
    }

    @Test
    void anUnknownCommandIsNotRun() {
        refused(() -> spark.sql("TRUNCATE TABLE people"), "TruncateTableExec");
        refused(() -> spark.executeCommand(OTHER, "purge", Map$.MODULE$.empty()), "ExternalCommandExecutor");
    }

    private static void refused(ThrowingCallable statement, String why) {
        assertThatThrownBy(statement).isInstanceOf(PlacementException.class).hasMessageContaining(why);
        assertThat(OtherLibrary.CALLS).isEmpty();
    }
}
