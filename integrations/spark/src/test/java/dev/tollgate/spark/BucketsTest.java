package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.testing.KnownBug;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which plans read by bucket. The trial's {@code Layouts} compares their rows with plain Spark's. */
class BucketsTest {
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path lake) {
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
    void uncache() {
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
                "SELECT sum(id), rand(1) FROM own GROUP BY k",
                "SELECT rand(1) FROM own a JOIN own b USING (k)"
            })
    void aSampleKeepsTheBuckets(String sql) {
        assertThat(steps(sql)).anyMatch(BucketsTest::readsBuckets).noneMatch(ShuffleExchangeExec.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(id) FROM own GROUP BY k",
                "SELECT a.id * b.id FROM own a JOIN own b USING (k)",
                "SELECT * FROM own CLUSTER BY k",
                "SELECT /*+ REPARTITION(4, k) */ * FROM own"
            })
    void aQueryThatNeedsOnlyRowsShufflesInstead(String sql) {
        assertThat(steps(sql)).noneMatch(BucketsTest::readsBuckets).anyMatch(ShuffleExchangeExec.class::isInstance);
    }

    @Test
    void aCacheKeepsTheBuckets() {
        assertThat(stepsOfCache("SELECT * FROM own")).anyMatch(BucketsTest::readsBuckets);
    }

    @Test
    void restrictedRowsAreSummedFolderByFolderForACache() {
        assertThat(stepsOfCache("SELECT sum(id) FROM counted GROUP BY k")).noneMatch(BucketsTest::readsBuckets);
    }

    @Test
    void aCheckpointKeepsTheBuckets() {
        assertThat(partitionsOfCheckpoint(spark.sql("SELECT k, sum(id) FROM own GROUP BY k")))
                .isEqualTo(4);
    }

    @Test
    void aCheckpointOfAPlannedDataFrameKeepsTheBuckets() {
        Dataset<Row> sums = spark.sql("SELECT k, sum(id) FROM own GROUP BY k");
        sums.queryExecution().executedPlan();

        assertThat(partitionsOfCheckpoint(sums)).isEqualTo(4);
    }

    @Test
    void pythonsRddOfAPlannedDataFrameKeepsTheBuckets() {
        var sums = (org.apache.spark.sql.classic.Dataset<Row>) spark.sql("SELECT k, sum(id) FROM own GROUP BY k");
        SparkPlan plan = sums.queryExecution().executedPlan();

        sums.javaToPython();

        assertThat(plan.outputPartitioning().numPartitions()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM cached TABLESAMPLE (10 PERCENT) REPEATABLE (3)",
                "SELECT * FROM cached WHERE rand(3) < 0.1",
                "SELECT n, randstr(5, 1) FROM cached",
                "SELECT (SELECT max(n) FROM cached WHERE randn(3) > 1)"
            })
    void aSampleOfRestrictedSumsInACacheIsRefused(String sql) {
        spark.sql("SELECT sum(id) AS n FROM counted GROUP BY k").cache().createOrReplaceTempView("cached");

        assertThatThrownBy(() -> spark.sql(sql).collectAsList()).hasMessageContaining("would pick other rows");
    }

    /** Each gets as far as the listing of the table, which has no files. */
    @ParameterizedTest
    @CsvSource({"k, n", "k, rand()", "k, uuid()", "id, rand(3)"})
    void otherQueriesOfSuchACacheAreNotRefused(String key, String column) {
        Dataset<Row> sums =
                spark.sql("SELECT sum(id) AS n FROM counted GROUP BY " + key).cache();

        assertThatThrownBy(() -> sums.selectExpr(column).collectAsList()).hasMessageContaining("sees nothing in");
    }

    @Test
    @KnownBug("NEW2503")
    void aRandomColumnWithNoSeedIsNotRefusedAsASample() {
        Dataset<Row> sums =
                spark.sql("SELECT sum(id) AS n FROM counted GROUP BY k").cache();

        assertThatThrownBy(() -> sums.select(functions.rand()).collectAsList()).hasMessageContaining("sees nothing in");
    }

    @Test
    @KnownBug("NEW2500")
    void restrictedSumsHavePlainSparksPartitions() {
        assertThat(partitionsOfCheckpoint(spark.sql("SELECT k, sum(id) FROM counted GROUP BY k")))
                .isEqualTo(4);
    }

    @Test
    void aSortedWriteKeepsTheBuckets() throws Exception {
        spark.sql("CREATE TABLE sums (k BIGINT, n BIGINT) USING csv");
        var state = spark.sessionState();
        var insert = state.sqlParser().parsePlan("INSERT INTO sums SELECT k, sum(id) FROM own GROUP BY k SORT BY k");

        assertThat(steps(state.executePlan(insert, CommandExecutionMode.SKIP()).executedPlan()))
                .anyMatch(BucketsTest::readsBuckets);
    }

    private static int partitionsOfCheckpoint(Dataset<Row> rows) {
        return ((LogicalRDD) rows.localCheckpoint(false).queryExecution().logical())
                .outputPartitioning()
                .numPartitions();
    }

    private static List<SparkPlan> steps(String sql) {
        return steps(spark.sql(sql).queryExecution().executedPlan());
    }

    private static List<SparkPlan> stepsOfCache(String sql) {
        var cached = (InMemoryRelation) spark.sql(sql).cache().queryExecution().withCachedData();
        return steps(cached.cachedPlan());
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
