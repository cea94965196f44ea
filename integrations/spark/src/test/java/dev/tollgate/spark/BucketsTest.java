package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.run.PlacedExec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.functions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reads of a bucketed table are refused. The trial's {@code Layouts} compares their rows with plain Spark's. */
class BucketsTest {
    private static final String ENABLED = "spark.sql.sources.bucketing.enabled";

    @TempDir
    static Path lake;

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.sql.autoBroadcastJoinThreshold", "-1",
                        "spark.tollgate.folder.counted.path", lake + "/counted",
                        "spark.tollgate.folder.counted.sites", "sin",
                        "spark.tollgate.folder.counted.allowedSites", "sin",
                        "spark.tollgate.folder.counted.aggregatesMayLeave", "true"));
        for (String table : List.of("own", "counted")) {
            spark.sql("CREATE TABLE " + table + " (id BIGINT, k BIGINT) USING csv CLUSTERED BY (k) INTO 4 BUCKETS"
                    + " LOCATION '" + lake.resolve(table) + "/t'");
        }
    }

    @AfterEach
    void reset() {
        spark.conf().unset(ENABLED);
        spark.catalog().clearCache();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(id) FROM own TABLESAMPLE (10 PERCENT) REPEATABLE (3) GROUP BY k",
                "SELECT sum(id) FROM counted GROUP BY k",
                "SELECT a.id * b.id FROM own a JOIN own b USING (k)",
                "SELECT * FROM own WHERE k = 1",
                "SELECT (SELECT max(n) FROM (SELECT sum(id) AS n FROM own GROUP BY k))"
            })
    void aReadByBucketIsRefusedUntilBucketsAreOff(String sql) {
        assertRefused(() -> steps(sql));

        spark.conf().set(ENABLED, false);
        assertThat(steps(sql)).isNotEmpty().noneMatch(BucketsTest::readsBuckets);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT sum(k) FROM own WHERE id > 1 GROUP BY id", "SELECT * FROM own CLUSTER BY k"})
    void aQueryForWhichPlainSparkIgnoresTheBucketsIsNotRefused(String sql) {
        assertThat(steps(sql)).anyMatch(FileSourceScanExec.class::isInstance).noneMatch(BucketsTest::readsBuckets);
    }

    @Test
    void aCacheOrAnRddByBucketIsRefused() {
        String sums = "SELECT k, sum(id) FROM counted GROUP BY k";

        assertRefused(() -> spark.table("own").cache());
        assertRefused(() -> spark.sql(sums).localCheckpoint(false));
        assertRefused(() -> spark.sql(sums).rdd());

        assertThat(spark.sharedState().cacheManager().isEmpty()).isTrue();
    }

    /** It gets as far as the listing of the table, which has no files. */
    @Test
    void aRandomColumnOfCachedSumsIsNotRefusedWithBucketsOff() {
        spark.conf().set(ENABLED, false);
        Dataset<Row> sums =
                spark.sql("SELECT sum(id) AS n FROM counted GROUP BY k").cache();

        assertThatThrownBy(() -> sums.select(functions.rand()).collectAsList()).hasMessageContaining("sees nothing in");
    }

    @Test
    void aFilterThatWouldSkipBucketsOnceTheyAreOnAgainIsRefused() {
        spark.conf().set(ENABLED, false);
        Dataset<Row> rows = spark.sql("SELECT * FROM own WHERE k = 1");
        rows.queryExecution().executedPlan();
        spark.conf().set(ENABLED, true);

        assertRefused(rows::collectAsList);
    }

    @Test
    void aRefusedOverwriteLeavesItsTable() throws IOException {
        spark.sql("CREATE TABLE sums (k BIGINT, n BIGINT) USING csv");
        Path rows = Files.writeString(lake.resolve("own/sums/rows.csv"), "1,2");
        String sums = "SELECT k, sum(id) AS n FROM own GROUP BY k SORT BY k";

        assertRefused(() -> spark.sql("INSERT OVERWRITE sums " + sums));
        assertRefused(() -> spark.sql(sums).write().mode("overwrite").saveAsTable("sums"));

        assertThat(spark.catalog().tableExists("sums")).isTrue();
        assertThat(rows).hasContent("1,2");
    }

    private static void assertRefused(ThrowingCallable read) {
        assertThatThrownBy(read).isInstanceOf(PlacementException.class).hasMessageContaining(ENABLED + "=false");
    }

    private static List<SparkPlan> steps(String sql) {
        return steps(spark.sql(sql).queryExecution().executedPlan());
    }

    private static List<SparkPlan> steps(SparkPlan plan) {
        return Plans.nodes(plan)
                .flatMap(step -> step instanceof PlacedExec placed ? Plans.nodes(placed.plan()) : Stream.of(step))
                .toList();
    }

    private static boolean readsBuckets(SparkPlan step) {
        return step instanceof FileSourceScanExec scan && scan.bucketedScan();
    }
}
