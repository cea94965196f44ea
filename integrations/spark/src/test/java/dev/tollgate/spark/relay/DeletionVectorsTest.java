package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.DeletionVector;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Shard;
import dev.tollgate.spark.rows.OwnContextRdd;
import io.delta.sql.DeltaSparkSessionExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.delta.catalog.DeltaCatalog;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Delta table has one file of ten rows in a partition at sin. One is deleted, by a vector in the root, at fra and sin. */
class DeletionVectorsTest {
    @TempDir
    static Path table;

    private static SparkSession spark;
    private static Folders folders;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse, new DeltaSparkSessionExtension()::apply);
        spark.conf().set("spark.sql.catalog.spark_catalog", DeltaCatalog.class.getName());
        spark.conf().set("spark.databricks.delta.snapshotPartitions", 1);
        spark.conf().set("spark.sql.shuffle.partitions", 1);
        spark.conf().set("spark.sql.files.ignoreMissingFiles", true);
        spark.conf().set("spark.sql.files.ignoreCorruptFiles", true);
        spark.sql("CREATE TABLE t USING delta PARTITIONED BY (origin) LOCATION '" + table
                + "' TBLPROPERTIES (delta.enableDeletionVectors = true)"
                + " AS SELECT id, 'sin' AS origin FROM range(0, 10, 1, 1)");
        spark.sql("DELETE FROM t WHERE id = 7");
        folders = new Folders(
                List.of(
                        new Folder("root", "file:" + table + "/", List.of("fra", "sin"), null, false),
                        new Folder("partition", "file:" + table + "/origin=sin/", List.of("sin"), null, false)),
                "fra");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** On one machine, a site's copy is the driver's own file, changed after the driver has looked at it. */
    @Test
    void aCopyWhoseVectorIsDamagedOrMissingFailsTheScan() throws IOException {
        Shard shard = shard();
        Path file = Path.of(vectorOf(shard).file().toUri());
        byte[] bytes = Files.readAllBytes(file);
        FileTime time = Files.getLastModifiedTime(file);
        try (FakeRelay relay = new FakeRelay(table)) {
            RDD<?> rows = rows(shard, relay, Map.of());
            assertThat(rows.count()).isEqualTo(10);
            Files.setLastModifiedTime(Files.write(file, new byte[bytes.length]), time);
            assertThatThrownBy(rows::count).hasMessageContainingAll("finds other bytes", "deletion_vector");
            Files.delete(file);
            assertThatThrownBy(rows::count).hasMessageContainingAll("cannot read it", "deletion_vector");
        } finally {
            Files.write(file, bytes);
        }
    }

    @Test
    void aVectorInAnotherFolderIsReadAlongThatFoldersRoute() throws IOException {
        Shard shard = shard();
        try (FakeRelay root = new FakeRelay(table);
                FakeRelay partition = new FakeRelay(table.resolve("origin=sin"))) {
            var relays =
                    Map.of(shard.folder(), partition.newQuery(), vectorOf(shard).folder(), root.newQuery());
            assertThat(rows(
                                    shard,
                                    root,
                                    RelayFileSystem.options(relays, shard.scan().conf()))
                            .count())
                    .isEqualTo(10);
            assertThat(root.bytesSent.get()).isGreaterThan((int) vectorOf(shard).bytes());
        }
    }

    private static DeletionVector vectorOf(Shard shard) {
        return shard.vectors().values().iterator().next();
    }

    private static Shard shard() {
        return new Cutter(folders, Residency.ANYWHERE, cache -> Residency.ANYWHERE, null)
                .cut(spark.table("t").queryExecution().executedPlan())
                .get(0)
                .parts()
                .get(0)
                .shards()
                .get(0);
    }

    /** With the deleted one, which a filter above the scan takes out. */
    private static RDD<?> rows(Shard shard, FakeRelay root, Map<String, String> options) {
        FileSourceScanExec scan = shard.read(options);
        var copies = new ListedCopies(
                site -> root.newQuery().at("copies"), "fra", "sin", shard.scan().conf());
        return new OwnContextRdd<>(new ListedFilesRdd(
                scan.execute(),
                spark.sessionState().newHadoopConfWithOptions(scan.relation().options()),
                copies.of(shard),
                scan));
    }
}
