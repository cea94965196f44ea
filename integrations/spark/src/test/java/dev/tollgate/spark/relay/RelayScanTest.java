package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.rows.OwnContextRdd;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark's own readers, through a relay, give the rows of a local scan or fail. */
class RelayScanTest {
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
        folder = new Folder(
                "lake", Folder.normal(new org.apache.hadoop.fs.Path(lake.toUri())), List.of("sin"), null, false);
    }

    @AfterAll
    static void stop() {
        relay.close();
        spark.stop();
    }

    @BeforeEach
    void mend() {
        relay.refused = 0;
    }

    @Test
    void aFailedReadIsNotTheEndOfABzip2File() {
        String path = lake.resolve("bzip2").toString();
        spark.range(0, 200, 1, 1)
                .selectExpr("md5(string(id))")
                .write()
                .option("compression", "bzip2")
                .text(path);
        spark.conf().set("spark.sql.files.maxPartitionBytes", 2000);
        try {
            checkEachFailedRequest(spark.read().text(path));
        } finally {
            spark.conf().unset("spark.sql.files.maxPartitionBytes");
        }
    }

    @Test
    void aFailedReadIsNotAMalformedRecord() throws IOException {
        Path file = Files.writeString(
                lake.resolve("records.json"),
                IntStream.range(0, 30)
                        .mapToObj(id -> "{\"text\": \"" + "x".repeat(1000) + "\"}")
                        .collect(Collectors.joining(",", "[", "]")));
        checkEachFailedRequest(
                spark.read().schema("text STRING").option("multiLine", true).json(file.toString()));
    }

    @Test
    void onlyAFileThatIsItselfCorruptIsSkipped() throws IOException {
        Path path = lake.resolve("lax");
        spark.range(0, 10, 1, 1).write().parquet(path.toString());
        Files.writeString(path.resolve("corrupt.parquet"), "no footer");
        checkEachFailedRequest(spark.read()
                .schema("id LONG")
                .option("ignoreCorruptFiles", true)
                .parquet(path.toString()));
    }

    @Test
    void aFileHasItsOwnTime() throws IOException {
        Path file = Files.writeString(lake.resolve("scan.png"), "picture");
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_700_000_000_123L));
        Dataset<Row> times =
                spark.read().format("binaryFile").load(file.toString()).select("modificationTime");
        assertThat(throughRelay(times).toJavaRDD().map(row -> row.getLong(0)).collect())
                .containsExactly(1_700_000_000_123_000L);
    }

    @Test
    void aFlippedBitFailsTheScan() throws IOException {
        Dataset<Row> rows = lines("rotten");
        Path file = partOf("rotten");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 2] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> throughRelay(rows).count()).hasStackTraceContaining("Checksum error");
    }

    @Test
    void aCopyThatLagsFailsTheScan() throws IOException {
        spark.conf().set("spark.sql.files.ignoreMissingFiles", true);
        try {
            Dataset<Row> rows = lines("lagging");
            Path file = partOf("lagging");
            Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
            Files.writeString(file, "0\n");
            assertThatThrownBy(() -> throughRelay(rows).count()).hasMessageContaining("finds 2.");
            Files.delete(file);
            assertThatThrownBy(() -> throughRelay(rows).count()).hasMessageContaining("cannot read it");
        } finally {
            spark.conf().unset("spark.sql.files.ignoreMissingFiles");
        }
    }

    @Test
    void anyRangeOfACheckedFileIsRight() throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[700_001];
        random.nextBytes(content);
        var path = new org.apache.hadoop.fs.Path(lake.resolve("ranges").toUri());
        try (var out = FileSystem.getLocal(new Configuration()).create(path)) {
            out.write(content);
        }
        try (FSDataInputStream in = open(path)) {
            for (int i = 0; i < 40; i++) {
                int from = i % 2 == 0 ? random.nextInt(content.length) : (int) in.getPos();
                int count = random.nextInt(i % 3 == 0 ? 300_000 : 3000);
                in.seek(from);
                assertThat(in.readNBytes(count))
                        .isEqualTo(Arrays.copyOfRange(content, from, Math.min(content.length, from + count)));
            }
        }
    }

    @Test
    void aSplitIsNotReadFarPastItsEnd() throws IOException {
        Path file = Files.write(lake.resolve("long"), new byte[3 << 20]);
        try (InputStream in = open(new org.apache.hadoop.fs.Path(file.toUri()))) {
            for (int read = 64 << 10; read < 2 << 20; read += 64 << 10) {
                assertThat(in.readNBytes(new byte[64 << 10], 0, 64 << 10)).isEqualTo(64 << 10);
                assertThat(relay.bytesSent.get()).isLessThan((int) (1.2 * read));
            }
        }
    }

    @Test
    void aRelayWithNoPathForItsLifeIsAlive() {
        assertThat(relay.newQuery().isAlive()).isTrue();
    }

    @Test
    void oneScanReadsOneVersion() throws IOException {
        Path file = Files.write(lake.resolve("changing"), new byte[100_000]);
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        try (InputStream in = open(new org.apache.hadoop.fs.Path(file.toUri()))) {
            assertThat(in.read()).isZero();
            Files.writeString(file, "x".repeat(100_000));
            assertThatThrownBy(in::readAllBytes).hasMessageContaining("412");
        }
    }

    private static void checkEachFailedRequest(Dataset<Row> rows) {
        assertThat(checkEachFailedRequest(rows, false)).isGreaterThan(3);
        assertThat(checkEachFailedRequest(rows, true)).isGreaterThan(2);
    }

    /** Returns how many there are. */
    private static int checkEachFailedRequest(Dataset<Row> rows, boolean foreseen) {
        relay.refused = 0;
        assertThat(throughRelay(rows, foreseen).count())
                .isEqualTo(rows.collectAsList().size());
        int requests = relay.requests.get();
        for (int i = 1; i <= requests; i++) {
            relay.refused = i;
            assertThatThrownBy(() -> throughRelay(rows, foreseen).count(), "with request %d refused", i)
                    .hasStackTraceContaining("409");
        }
        return requests;
    }

    private static RDD<InternalRow> throughRelay(Dataset<Row> rows) {
        return throughRelay(rows, true);
    }

    /** In one task, so that every run makes the same requests. */
    private static RDD<InternalRow> throughRelay(Dataset<Row> rows, boolean foreseen) {
        SparkPlan step = Plans.nodes(rows.queryExecution().executedPlan())
                .filter(FileSourceScanExec.class::isInstance)
                .findFirst()
                .orElseThrow();
        FileSourceScanExec scan = new Cutter(
                        new Folders(List.of(folder), "fra"), Residency.ANYWHERE, cache -> Residency.ANYWHERE, null)
                .cut(step)
                .get(0)
                .parts()
                .get(0)
                .shards()
                .get(0)
                .read(options());
        Configuration conf =
                spark.sessionState().newHadoopConfWithOptions(scan.relation().options());
        return new OwnContextRdd<>(new ListedFilesRdd(scan.execute(), conf, Map.of(), foreseen ? scan : null))
                .toJavaRDD()
                .coalesce(1)
                .rdd();
    }

    private static FSDataInputStream open(org.apache.hadoop.fs.Path file) throws IOException {
        Configuration conf = new Configuration();
        options().forEach(conf::set);
        return file.getFileSystem(conf).open(file);
    }

    private static Map<String, String> options() {
        return RelayFileSystem.options(Map.of(folder, relay.newQuery()), new Configuration());
    }

    private static Dataset<Row> lines(String table) {
        String path = lake.resolve(table).toString();
        spark.range(0, 1000, 1, 1).write().csv(path);
        return spark.read().text(path);
    }

    private static Path partOf(String table) throws IOException {
        try (Stream<Path> files = Files.list(lake.resolve(table))) {
            return files.filter(file -> file.getFileName().toString().startsWith("part-"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
