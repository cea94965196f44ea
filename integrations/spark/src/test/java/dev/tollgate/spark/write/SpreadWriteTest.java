package dev.tollgate.spark.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.iceberg.IcebergTable;
import dev.tollgate.spark.iceberg.NewFiles;
import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.PhysicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.CollapseCodegenStages;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.V2ExistingTableWriteExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to an Iceberg table whose files are in several folders. Plain Spark runs each folder's step, with no admission. */
class SpreadWriteTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static Folders folders;

    @BeforeAll
    static void start() {
        spark = LocalSpark.builder(lake, none -> {})
                .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
                .config("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.ice.type", "jdbc")
                .config("spark.sql.catalog.ice.uri", "jdbc:sqlite:" + lake.resolve("catalog.db"))
                .config("spark.sql.catalog.ice.warehouse", lake + "/own")
                .config("spark.sql.catalog.ice.cache-enabled", false)
                .config("spark.sql.iceberg.vectorization.enabled", false)
                .config("spark.sql.optimizer.runtime.rowLevelOperationGroupFilter.enabled", false)
                .config("spark.sql.autoBroadcastJoinThreshold", -1)
                .config("spark.sql.shuffle.partitions", 2)
                .getOrCreate();
        folders = new Folders(List.of(folder("own", "fra"), folder("near", "fra"), folder("far", "sin")), "fra");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @AfterEach
    void dropTable() throws IOException {
        spark.sql("DROP TABLE ice.db.t");
        for (String folder : List.of("own", "near", "far")) {
            FileUtils.deleteDirectory(lake.resolve(folder).toFile());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            copy-on-write | uuid()
            merge-on-read | uuid()
            copy-on-write | string(monotonically_increasing_id())
            merge-on-read | string(rand(7)) WHERE id IN (SELECT id FROM range(40))
            """)
    void aRandomValueIsNotRepeatedInAnotherFolder(String mode, String value) throws Exception {
        spread("TBLPROPERTIES ('write.update.mode' = '" + mode + "')");

        run("UPDATE ice.db.t SET name = " + value);

        assertThat(texts("SELECT name FROM ice.db.t")).hasSize(40).doesNotHaveDuplicates();
    }

    @Test
    void rowsStayUnderTheTablesEarlierDataPath() throws Exception {
        spread("");

        run("UPDATE ice.db.t SET name = 'b'");

        assertThat(directories()).containsExactlyInAnyOrder("far/t/data", "own/db/t/data");
    }

    @ParameterizedTest
    @CsvSource({"near, own/db/t/data", "far, far/_iceberg-"})
    void anImportedTablesDirectoryGetsNoFile(String folder, String directory) throws Exception {
        Path old = imported(folder + "/old");

        run("DELETE FROM ice.db.t WHERE id = 5");

        assertThat(spark.read().parquet(old.toString()).count()).isEqualTo(20);
        assertThat(directories()).singleElement().asString().startsWith(directory);
        FileUtils.deleteDirectory(old.toFile());
        run("DELETE FROM ice.db.t WHERE id = 6");
        assertThat(texts("SELECT string(id) FROM ice.db.t")).hasSize(18);
    }

    @ParameterizedTest
    @ValueSource(strings = {"far", "far/tables"})
    void anImportedTableBeneathAFormerDataPathGetsNoFile(String former) throws Exception {
        Path old = imported("far/tables/old");
        spark.sql("ALTER TABLE ice.db.t SET TBLPROPERTIES ('write.data.path' = '" + lake.resolve(former) + "')");
        spark.sql("ALTER TABLE ice.db.t UNSET TBLPROPERTIES ('write.data.path')");

        run("DELETE FROM ice.db.t WHERE id = 5");

        assertThat(spark.read().parquet(old.toString()).count()).isEqualTo(20);
        assertThat(directories()).containsExactly(former);
    }

    @Test
    void aChangeIsRefusedIfTheImportedTableIsItsWholeFolder() {
        imported("far");

        assertThatThrownBy(() -> run("DELETE FROM ice.db.t WHERE id = 5")).hasMessageContaining("another table's");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aWriterOfDeletesLearnsOnlyOfItsOwnFoldersEarlierOnes(int format) throws Exception {
        spread("PARTITIONED BY (name) TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'format-version' = "
                + format + ")");
        run("DELETE FROM ice.db.t WHERE id % 10 = 3");
        var write = planned("DELETE FROM ice.db.t WHERE id % 10 = 7");
        var table = Spark3Util.loadIcebergTable(spark, "ice.db.t");
        List<FileScanTask> files = new ArrayList<>();
        try (var all = table.newScan().planFiles()) {
            all.forEach(files::add);
        }

        List<String> sent = new ArrayList<>();
        for (NewFiles place : NewFiles.beside(files, IcebergTable.of(new SparkTable(table, false), folders))) {
            var writers = place.aim(
                    write.write().toBatch().createBatchWriterFactory(new PhysicalWriteInfoImpl(1)),
                    new JavaSparkContext(spark.sparkContext()));
            var deletes = (Broadcast<?>) FieldUtils.readField(writers, "rewritableDeletesBroadcast", true);
            assertThat((Map<?, ?>) deletes.value()).hasSize(1);
            String bytes = new String(SerializationUtils.serialize((Serializable) deletes.value()), ISO_8859_1);
            sent.add(place.site()
                    + Stream.of("at-home", "abroad").filter(bytes::contains).toList());
        }
        assertThat(sent).containsExactlyInAnyOrder("fra[at-home]", "sin[abroad]");

        run("DELETE FROM ice.db.t WHERE id % 10 = 7");
        assertThat(texts("SELECT name FROM ice.db.t")).hasSize(32);
    }

    /** Its data path is at fra again afterwards. */
    private static void spread(String clauses) {
        spark.sql("CREATE TABLE ice.db.t USING iceberg " + clauses
                + " AS SELECT id, 'at-home' AS name FROM range(0, 20, 1, 1)");
        spark.sql("ALTER TABLE ice.db.t SET TBLPROPERTIES ('write.data.path' = '" + lake + "/far/t/data')");
        spark.sql("INSERT INTO ice.db.t SELECT id, 'abroad' FROM range(20, 40, 1, 1)");
        spark.sql("ALTER TABLE ice.db.t UNSET TBLPROPERTIES ('write.data.path')");
    }

    private static Path imported(String directory) {
        Path old = lake.resolve(directory);
        spark.range(0, 20, 1, 1).write().parquet(old.toString());
        spark.sql("CREATE TABLE ice.db.t (id BIGINT) USING iceberg");
        spark.sql("CALL ice.system.add_files('db.t', '`parquet`.`" + old + "`')");
        return old;
    }

    private static void run(String sql) throws Exception {
        var write = planned(sql);
        Table table = AllowList.icebergTarget((SparkPlan) write).orElseThrow();
        BatchWrite batch = write.write().toBatch();
        IcebergWrite guard = new IcebergWrite(table, folders);
        guard.commit(
                batch,
                guard.steps(write, write.query(), batch, IcebergTable.of(table, folders)).stream()
                        .flatMap(step -> Stream.of(compiled(step).executeCollect()))
                        .map(row -> SerializationUtils.<WriterCommitMessage>deserialize(row.getBinary(0)))
                        .toArray(WriterCommitMessage[]::new));
    }

    /** Without generated code, Spark cannot run a merge-on-read UPDATE that has a random value. */
    private static SparkPlan compiled(SparkPlan step) {
        spark.conf().set("spark.sql.codegen.wholeStage", true);
        try {
            return new CollapseCodegenStages(new AtomicInteger()).apply(step);
        } finally {
            spark.conf().set("spark.sql.codegen.wholeStage", false);
        }
    }

    private static V2ExistingTableWriteExec planned(String sql) throws Exception {
        var state = spark.sessionState();
        return (V2ExistingTableWriteExec)
                state.executePlan(state.sqlParser().parsePlan(sql), CommandExecutionMode.SKIP())
                        .executedPlan();
    }

    private static List<String> directories() {
        return texts("SELECT DISTINCT _file FROM ice.db.t").stream()
                .map(file -> lake.relativize(
                                Path.of(file.replaceFirst("^file:", "")).getParent())
                        .toString())
                .distinct()
                .toList();
    }

    private static List<String> texts(String sql) {
        return spark.sql(sql).as(Encoders.STRING()).collectAsList();
    }

    private static Folder folder(String name, String site) {
        return new Folder(name, "file:" + lake.resolve(name) + "/", List.of(site), null, false);
    }
}
