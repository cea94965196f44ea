package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table has four buckets, each with files at fra and at sin. */
class BucketsTest {
    private static SparkSession spark;
    private static Folders folders;

    @BeforeAll
    static void start(@TempDir Path lake) {
        spark = LocalSpark.start(lake);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.shuffle.partitions", 3);
        spark.sql("CREATE TABLE t USING csv PARTITIONED BY (o) CLUSTERED BY (k) INTO 4 BUCKETS"
                + " AS SELECT id, id % 37 AS k, if(id % 2 = 0, 'fra', 'sin') AS o FROM range(0, 200, 1, 1)");
        folders = new Folders(
                Stream.of("fra", "sin")
                        .map(site ->
                                new Folder(site, "file:" + lake + "/t/o=" + site + "/", List.of(site), null, false))
                        .toList(),
                "fra");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(id) FROM t TABLESAMPLE (10 PERCENT) REPEATABLE (3) GROUP BY k",
                "SELECT id, rand(1) FROM t WHERE k = 5"
            })
    void aSampleGetsPlainSparksPartitions(String sql) {
        Scan scan = cut(plan(sql)).get(0).scans.get(0);

        assertThat(scan.keepsPartitions()).isTrue();
        assertThat(partitions(scan.readAll(Map.of()))).isEqualTo(partitions(scan.step));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(id) FROM t GROUP BY k",
                "SELECT max(id) OVER (PARTITION BY k) FROM t",
                "SELECT a.id * b.id FROM t a JOIN t b USING (k)",
                "SELECT t.id FROM t JOIN range(9) r ON k = r.id"
            })
    void aQueryThatNeedsOnlyRowsShufflesInstead(String sql) {
        List<Fragment> fragments = cut(plan(sql));
        SparkPlan shuffling = fragments.get(fragments.size() - 1).plan;

        assertThat(Plans.nodes(plan(sql))).anyMatch(Buckets::areReadBy);
        assertThat(Plans.nodes(shuffling)).noneMatch(Buckets::areReadBy);
        assertThat(rows(shuffling)).isNotEmpty().isEqualTo(rows(plan(sql)));
    }

    private static SparkPlan plan(String sql) {
        return spark.sql(sql).queryExecution().executedPlan();
    }

    private static List<Fragment> cut(SparkPlan plan) {
        return new Cutter(folders, Residency.ANYWHERE, cache -> Residency.ANYWHERE, null).cut(plan);
    }

    private static List<Long> rows(SparkPlan plan) {
        return partitions(plan).stream().flatMap(List::stream).sorted().toList();
    }

    private static List<List<Long>> partitions(SparkPlan plan) {
        return plan.execute().toJavaRDD().map(row -> row.getLong(0)).glom().collect().stream()
                .map(List::copyOf)
                .toList();
    }
}
