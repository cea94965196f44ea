package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cuts the plans of Spark's own planner, for a driver at fra. Each fragment is shown by its kind, then the number of its parts
 * if it is split, a * if it reads plain Spark's partitions, and the sites that its rows may reach if that is not all.
 */
class CutterTest {
    @TempDir
    static Path lake;

    private static final List<Folder> FOLDERS = new ArrayList<>();
    private static SparkSession spark;

    @BeforeAll
    static void createTables() throws IOException {
        spark = LocalSpark.start(lake.resolve("warehouse"));
        spark.conf().set("spark.sql.exchange.reuse", false);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        table("t", List.of("fra", "iad", "sin"), null, false);
        table("small", List.of("iad"), null, false);
        table("home", List.of("fra"), List.of("fra"), false);
        table("locked", List.of("sin"), List.of("sin"), false);
        table("counted", List.of("sin"), List.of("sin"), true);
        table("polled", List.of("iad"), List.of("iad"), true);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT 1 + id FROM range(3)                                                    | FINAL
            SELECT id FROM t WHERE k > 1                                                   | SPLIT3
            SELECT id FROM t WHERE origin = 'sin'                                          | SPLIT1
            SELECT k, sum(id) FROM t GROUP BY k                                            | SPLIT3 FINAL
            SELECT id FROM t ORDER BY k LIMIT 3                                            | SPLIT3 FINAL
            SELECT explode(array(id, k)) FROM t LIMIT 3                                    | SPLIT3 FINAL
            SELECT id, rank() OVER (PARTITION BY k ORDER BY id) FROM t                     | SPLIT3 FINAL
            SELECT /*+ BROADCAST(small) */ count(*) FROM t JOIN small USING (k)            | SPLIT1 SPLIT3 FINAL
            SELECT count(*) FROM t JOIN small USING (k)                                    | WHOLE FINAL
            SELECT /*+ BROADCAST(s) */ * FROM t FULL JOIN small s ON t.k < s.k             | SPLIT3 SPLIT1 FINAL
            SELECT * FROM t JOIN VALUES (1), (2) v(k) USING (k)                            | SPLIT3 FINAL
            SELECT k FROM t UNION ALL SELECT k FROM small                                  | SPLIT3 SPLIT1 FINAL
            SELECT sum(k) FROM t UNION ALL SELECT sum(k) FROM t                            | SPLIT3 FINAL
            """)
    void cutsWhatIsKnownToBeSafe(String sql, String fragments) {
        assertThat(cut(spark.sql(sql))).isEqualTo(fragments);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT count(*) FROM t TABLESAMPLE (10 PERCENT) REPEATABLE (1)                 | WHOLE* FINAL
            SELECT id, rand(1) FROM t WHERE k > 1                                          | WHOLE*
            SELECT spark_partition_id() FROM (SELECT /*+ REPARTITION(2) */ id FROM t)      | WHOLE*
            SELECT id FROM t WHERE input_file_name() LIKE '%sin%'                          | WHOLE*
            SELECT rand(1) FROM (SELECT id FROM t UNION ALL VALUES (1))                    | SPLIT3* FINAL
            SELECT input_file_name() FROM (SELECT /*+ COALESCE(1) */ * FROM (SELECT id FROM t UNION ALL VALUES (1))) | FINAL*
            SELECT k, sum(id), rand(1) FROM t GROUP BY k                                   | WHOLE
            WITH r AS (SELECT id, uuid() u FROM t) SELECT * FROM r a JOIN r b USING (id, u) | WHOLE* FINAL
            """)
    void runsWholeWhatDependsOnPartitions(String sql, String fragments) {
        assertThat(cut(spark.sql(sql))).isEqualTo(fragments);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM t WHERE k > 1                                                    | SPLIT3*
            SELECT /*+ BROADCAST(small) */ * FROM t JOIN small USING (k)                   | SPLIT1* SPLIT3*
            SELECT k FROM t UNION ALL SELECT k FROM small                                  | SPLIT3* SPLIT1* FINAL
            SELECT * FROM t SORT BY k                                                      | WHOLE*
            SELECT /*+ REPARTITION(2) */ id FROM t                                         | SPLIT3* FINAL
            SELECT k, sum(id) FROM t GROUP BY k                                            | SPLIT3 FINAL
            SELECT id FROM t ORDER BY k LIMIT 3                                            | SPLIT3 FINAL
            SELECT id FROM t LIMIT 3                                                       | SPLIT3 FINAL
            SELECT k, avg(id) FROM counted GROUP BY k                                      | SPLIT1 FINAL
            SELECT * FROM home                                                             | SPLIT1*[fra]
            """)
    void aCacheOrAnRddGetsPlainSparksPartitions(String sql, String fragments) {
        Dataset<Row> rows = spark.sql(sql);
        assertThat(describe(cutter(Residency.ANYWHERE).cutKeepingPartitions(planOf(rows))))
                .isEqualTo(fragments);
    }

    @Test
    void aSubquerysBadPatternFailsOnlyARowThatReachesIt() {
        String sql = "SELECT id FROM t WHERE IF(k < 0, string(id) RLIKE (SELECT max(origin) FROM t), true)";
        String reached = sql.replace("k < 0", "k > 0");
        // Without it, Spark falls back on its interpreter, which hides the fault.
        spark.conf().set("spark.sql.codegen.wholeStage", true);
        try {
            assertThat(withValue(sql, "(").executeCollect()).hasSize(3);
            assertThat(withValue(reached, "2").executeCollect()).isEmpty();
            assertThatThrownBy(withValue(reached, "(")::executeCollect).hasStackTraceContaining("Unclosed group");
        } finally {
            spark.conf().set("spark.sql.codegen.wholeStage", false);
        }
    }

    @Test
    void aSubquerysValuePrunesFoldersAndTellsExchangesApart() {
        String pruned = "SELECT id FROM t WHERE origin = (SELECT max(origin) FROM t)";
        assertThat(describe(cutter(Residency.ANYWHERE).cut(withValue(pruned, "sin"))))
                .isEqualTo("SPLIT1");
        String sql = "SELECT id, (SELECT max(origin) FROM t) FROM t";
        assertThat(withValue(sql, "a").sameResult(withValue(sql, "a"))).isTrue();
        assertThat(withValue(sql, "a").sameResult(withValue(sql, "b"))).isFalse();
    }

    @Test
    void anUnknownStepStaysAtHomeAndGetsPlainSparksPartitions() {
        MapPartitionsFunction<Row, Boolean> any =
                rows -> List.of(rows.hasNext()).iterator();
        assertThat(cut(spark.table("t").mapPartitions(any, Encoders.BOOLEAN()))).isEqualTo("SPLIT3* FINAL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM home                                                             | SPLIT1[fra]
            SELECT /*+ BROADCAST(home) */ t.id FROM t JOIN home USING (k)                  | SPLIT1[fra] SPLIT3[fra]
            SELECT count(*) FROM t WHERE k IN (SELECT k FROM home)                         | WHOLE[fra] FINAL[fra]
            SELECT k, avg(id) FROM counted GROUP BY k                                      | SPLIT1 FINAL
            SELECT count(DISTINCT id) FROM counted                                         | WHOLE FINAL
            SELECT count(*) FROM t JOIN counted USING (k)                                  | WHOLE FINAL
            SELECT /*+ BROADCAST(counted) */ count(*) FROM t JOIN counted USING (k)        | WHOLE FINAL
            SELECT * FROM (SELECT k, count(*) FROM counted GROUP BY k) JOIN (SELECT k, count(*) FROM polled GROUP BY k) USING (k) | SPLIT1 SPLIT1 FINAL
            """)
    void residencyFollowsTheRows(String sql, String fragments) {
        assertThat(cut(spark.sql(sql))).isEqualTo(fragments);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM locked                                                           | locked-sin may reach only [sin]
            SELECT count(*) FROM locked                                                    | would bring them to fra
            SELECT t.id FROM t WHERE k IN (SELECT k FROM counted)                          | would bring them to fra
            SELECT DISTINCT k FROM counted                                                 | would bring them to fra
            SELECT collect_list(id) FROM counted                                           | would bring them to fra
            SELECT count(*), first(id) FROM counted                                        | would bring them to fra
            SELECT count(*) FROM counted JOIN polled USING (k)                             | would bring them to fra
            SELECT /*+ BROADCAST(home) */ count(*) FROM counted JOIN home USING (k)        | needs them at one site
            """)
    void refusesWhatWouldCarryRowsTooFar(String sql, String why) {
        assertThatThrownBy(() -> cut(spark.sql(sql)))
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining(why);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(id) FROM counted GROUP BY session_window(timestamp_seconds(k), '1 hour')",
                "SELECT max(a) FROM (SELECT collect_list(id) a FROM counted)",
                "SELECT a, count(*) FROM (SELECT collect_list(id) a FROM counted) GROUP BY a",
                "SELECT min(string(a)) FROM (SELECT k, collect_set(id) a FROM counted GROUP BY k)",
                "SELECT max(a) FROM (SELECT collect_list(id) OVER (PARTITION BY k) a FROM counted)"
            })
    void anAggregateThatHoldsSingleRowsIsNoSummary(String sql) {
        assertThatThrownBy(() -> cut(spark.sql(sql))).hasMessageContaining("would bring them to fra");
    }

    @Test
    void theGreatestTextOrSizeOfAListIsASummary() {
        assertThat(cut(spark.sql("SELECT max(string(id)) FROM counted"))).isEqualTo("SPLIT1 FINAL");
        assertThat(cut(spark.sql("SELECT max(size(a)) FROM (SELECT k, collect_set(id) a FROM counted GROUP BY k)")))
                .isEqualTo("WHOLE FINAL");
    }

    @Test
    void aSubquerysValueHoldsBackEveryFragment() {
        Residency value = Residency.of(new Folder("x", "file:/x/", List.of("fra"), List.of("fra", "iad"), true));
        assertThat(cut(spark.sql("SELECT count(*) FROM t"), value)).isEqualTo("SPLIT3[fra, iad] FINAL[fra, iad]");
    }

    @Test
    void refusesATableWithAShardThatTheDriverCannotSee() throws IOException {
        table("partly", List.of("fra"), null, false);
        FOLDERS.add(new Folder("unseen", "file:" + lake + "/partly/origin=sin/", List.of("sin"), null, false));
        assertThatThrownBy(() -> cut(spark.table("partly"))).hasMessageContaining("sees nothing in");
        Path shard = Files.createDirectory(lake.resolve("partly/origin=sin"));
        assertThatThrownBy(() -> cut(spark.table("partly"))).hasMessageContaining("sees nothing in");
        Files.createFile(shard.resolve("_SUCCESS"));
        assertThat(cut(spark.table("partly"))).isEqualTo("SPLIT1");
    }

    @Test
    void aCatalogThatKnowsNothingOfTheUnseenShardIsNoExcuse() throws IOException {
        table("listed", List.of("fra"), null, false);
        FOLDERS.add(new Folder("unlisted", "file:" + lake + "/listed/origin=sin/", List.of("sin"), null, false));
        spark.sql(
                "CREATE TABLE default.known (id INT, k INT, origin STRING) USING csv PARTITIONED BY (origin) LOCATION '"
                        + lake.resolve("listed") + "'");
        spark.sql("MSCK REPAIR TABLE default.known");
        for (String rows : List.of("known", "known WHERE origin = 'sin'")) {
            assertThatThrownBy(() -> cut(spark.sql("SELECT id FROM " + rows))).hasMessageContaining("sees nothing in");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), collect_list(DISTINCT id) FROM counted",
                "SELECT k, sum(id), collect_set(DISTINCT id) FROM counted GROUP BY k, 'constant'",
                "SELECT count(id), collect_list(DISTINCT id), count(DISTINCT k) FROM counted",
                "SELECT collect_list(DISTINCT id) FILTER (WHERE k > 0) FROM counted",
                "SELECT count(DISTINCT id), count(DISTINCT k), first(origin) FROM counted",
                "SELECT * FROM counted EXCEPT ALL SELECT * FROM counted WHERE k > 9",
                "SELECT * FROM counted INTERSECT ALL SELECT * FROM counted",
                "SELECT id, (SELECT count(*) FROM counted c WHERE c.id = t.id) FROM t",
                "SELECT id, n FROM t, LATERAL (SELECT max(k) n FROM counted c WHERE c.id = t.id)"
            })
    void keysThatSparkAddsDoNotLeave(String sql) {
        assertThatThrownBy(() -> cut(spark.sql(sql))).hasMessageContaining("would bring them to fra");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT count(*), count(DISTINCT id) FROM counted                               | WHOLE FINAL
            SELECT k, sum(id), count(DISTINCT id) FROM counted GROUP BY k                  | WHOLE FINAL
            SELECT origin, sum(id), count(DISTINCT id), count(DISTINCT k) FROM counted GROUP BY 1 | WHOLE FINAL
            SELECT count(*) FROM (SELECT * FROM counted EXCEPT ALL SELECT * FROM counted WHERE k > 9) | WHOLE FINAL
            SELECT count(*) FROM t WHERE k > (SELECT avg(k) FROM counted c WHERE c.id = t.id) | WHOLE FINAL
            SELECT k, count_if(id > 1), sum(decimal(id)) FROM counted GROUP BY ROLLUP (k)  | SPLIT1 FINAL
            SELECT k, count(DISTINCT id) FROM counted GROUP BY k                           | WHOLE FINAL
            """)
    void suchKeysAreSummedUpWhereTheyAreKept(String sql, String fragments) {
        assertThat(cut(spark.sql(sql))).isEqualTo(fragments);
    }

    private static String cut(Dataset<?> rows) {
        return cut(rows, Residency.ANYWHERE);
    }

    private static String cut(Dataset<?> rows, Residency constants) {
        return describe(cutter(constants).cut(planOf(rows)));
    }

    private static SparkPlan withValue(String sql, String value) {
        return Plans.replaceSubqueries(planOf(spark.sql(sql)), subquery -> Literal.create(value, subquery.dataType()));
    }

    private static SparkPlan planOf(Dataset<?> rows) {
        Summaries.noteWritten(rows.queryExecution().analyzed());
        return rows.queryExecution().executedPlan();
    }

    private static Cutter cutter(Residency constants) {
        return new Cutter(new Folders(FOLDERS, "fra"), constants, cache -> Residency.ANYWHERE, new HashMap<>());
    }

    private static String describe(List<Fragment> fragments) {
        return fragments.stream().map(CutterTest::describe).collect(Collectors.joining(" "));
    }

    private static String describe(Fragment fragment) {
        return fragment.kind
                + (fragment.kind == Fragment.Kind.SPLIT ? "" + fragment.parts.size() : "")
                + (fragment.interleaving != null || fragment.scans.stream().anyMatch(Scan::keepsPartitions) ? "*" : "")
                + (fragment.output().isAnywhere() ? "" : fragment.output().sites());
    }

    private static void table(String name, List<String> sites, List<String> allowed, boolean aggregatesMayLeave)
            throws IOException {
        for (String site : sites) {
            Path shard = Files.createDirectories(lake.resolve(name + "/origin=" + site));
            Files.writeString(shard.resolve("rows.csv"), "1,1\n");
            FOLDERS.add(
                    new Folder(name + "-" + site, "file:" + shard + "/", List.of(site), allowed, aggregatesMayLeave));
        }
        spark.read().schema("id INT, k INT").csv(lake.resolve(name).toString()).createOrReplaceTempView(name);
    }
}
