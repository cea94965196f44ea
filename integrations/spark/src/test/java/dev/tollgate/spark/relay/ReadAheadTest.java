package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.rows.OwnContextRdd;
import dev.tollgate.spark.rows.SliceRdd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One task reads four files through a relay. Each test also compares its rows with those of a local scan. */
@Timeout(120)
class ReadAheadTest {
    private record Cost(int roundTrips, int bytes) {}

    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static FakeRelay relay;
    private static Folder folder;

    @BeforeAll
    static void start() throws IOException {
        spark = LocalSpark.start(lake.resolve("warehouse"));
        spark.conf().set("spark.sql.parquet.enableVectorizedReader", false);
        relay = new FakeRelay(lake);
        folder = new Folder("lake", "file:" + lake + "/", List.of("sin"), null, false);
        Dataset<Row> rows = spark.range(0, 80_000, 1, 4)
                .selectExpr(
                        "id",
                        "md5(string(id)) AS a",
                        "xxhash64(id) AS b",
                        "sha(string(id)) AS c",
                        "id % 5 * 2 AS even");
        rows.write().option("parquet.page.row.count.limit", 2000).parquet(lake + "/parquet");
        rows.write().option("parquet.block.size", 1 << 20).parquet(lake + "/groups");
        rows.select("id").write().csv(lake + "/csv");
    }

    @AfterAll
    static void stop() {
        relay.close();
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource({
        "parquet, true, 2",
        "parquet, b IS NOT NULL, 2",
        "parquet, even = 4, 3",
        "parquet, even = 3, 2",
        "parquet, even > 3, 2",
        "groups, even > 3, 3",
        "parquet, id BETWEEN 25000 AND 25010, 3",
        "groups, true, 3",
        "groups, id BETWEEN 25000 AND 45000, 4"
    })
    void aParquetScanTakesAFewRoundTripsAndFetchesNothingThatItsFiltersSkip(
            String table, String filter, int mostRoundTrips) throws Exception {
        Dataset<Row> rows =
                spark.read().parquet(lake + "/" + table).where(filter).select("id", "b", "even");
        scan(rows, false).count();
        int onDemand = relay.bytesSent.get();
        Cost cost = costOf(rows, true);
        assertThat(cost.roundTrips).isBetween(1, mostRoundTrips);
        assertThat(cost.bytes).isLessThanOrEqualTo((int) (1.05 * onDemand) + 4 * (8 << 10));
    }

    @Test
    void aScanThatIsNotForeseenTakesItsRoundTripsForEachFileButNotForEachColumn() throws Exception {
        Dataset<Row> rows = spark.read().parquet(lake + "/parquet").select("id", "b", "even");
        assertThat(costOf(rows, false).roundTrips).isBetween(1 + 2 * 4, 1 + 3 * 4);
    }

    @Test
    void aTextScanTakesTwoRoundTrips() throws Exception {
        assertThat(costOf(spark.read().text(lake + "/csv"), true).roundTrips).isEqualTo(2);
    }

    @Test
    void aLongSplitIsHeldOnlyUpToItsBoundAndFetchedOnce() throws IOException {
        byte[] content = new byte[9_000_001];
        new Random(1).nextBytes(content);
        Files.write(lake.resolve("long"), content);
        int bound = 2 << 20;
        SplitBytes bytes =
                new SplitBytes(OpenFile.open(new FileAddress(relay.newQuery(), "long", false, 0, null), 0), bound);
        bytes.plan(List.of(new Span(0, content.length)));
        byte[] read = new byte[content.length];
        try (RelayInputStream in = new RelayInputStream(bytes, fetched -> {})) {
            for (int done = 0; done < read.length; ) {
                done += in.read(read, done, Math.min(100_000, read.length - done));
                assertThat(bytes.heldBytes()).isLessThanOrEqualTo(bound);
            }
        }
        assertThat(read).isEqualTo(content);
        assertThat(relay.bytesSent).hasValue(content.length);
    }

    private static Cost costOf(Dataset<Row> rows, boolean foreseen) throws Exception {
        JavaRDD<Integer> scan = scan(rows, foreseen);
        relay.holds = true;
        CompletableFuture<List<Integer>> got = CompletableFuture.supplyAsync(scan::collect);
        int roundTrips = RoundTrips.count(relay, got);
        relay.holds = false;
        assertThat(got.get()).isEqualTo(hashes(stepOf(rows).execute()).collect());
        return new Cost(roundTrips, relay.bytesSent.get());
    }

    /** A first partition with no rows begins the reads, as a pinned task does. */
    private static JavaRDD<Integer> scan(Dataset<Row> rows, boolean foreseen) {
        SparkPlan step = stepOf(rows);
        FileSourceScanExec scan = new Cutter(
                        new Folders(List.of(folder), "fra"), Residency.ANYWHERE, cache -> Residency.ANYWHERE, null)
                .cut(step)
                .get(0)
                .parts()
                .get(0)
                .shards()
                .get(0)
                .read(RelayFileSystem.options(Map.of(folder, relay.newQuery()), new Configuration()));
        Configuration conf =
                spark.sessionState().newHadoopConfWithOptions(scan.relation().options());
        RDD<InternalRow> listed = new ListedFilesRdd(scan.execute(), conf, Map.of(), foreseen ? scan : null);
        List<FilePartition> slice = Stream.of(step.execute().partitions())
                .map(FilePartition.class::cast)
                .toList();
        JavaRDD<Integer> hashes = hashes(new OwnContextRdd<>(new SliceRdd(listed, slice)));
        UpcomingReads reads = new UpcomingReads(hashes.rdd(), hashes.partitions());
        return new JavaSparkContext(spark.sparkContext())
                .parallelize(List.<Integer>of(), 1)
                .mapPartitions(none -> {
                    reads.begin(TaskContext.get());
                    return none;
                })
                .union(hashes)
                .coalesce(1);
    }

    private static JavaRDD<Integer> hashes(RDD<InternalRow> rows) {
        return rows.toJavaRDD().map(Object::hashCode);
    }

    private static SparkPlan stepOf(Dataset<Row> rows) {
        return Plans.nodes(rows.queryExecution().executedPlan())
                .filter(FileSourceScanExec.class::isInstance)
                .findFirst()
                .orElseThrow();
    }
}
