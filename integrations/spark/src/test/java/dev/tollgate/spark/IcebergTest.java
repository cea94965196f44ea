package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericAppenderFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.ApplyColumnarRulesAndInsertTransitions;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the extension makes of Iceberg's statements before any admission. {@code testing/spark/run iceberg} runs them. */
class IcebergTest {
    private static Path lake;
    private static SparkSession spark;
    private static SparkSession plain;
    private static Folders folders;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        lake = folder.resolve("lake");
        Map<String, String> settings = new HashMap<>(Map.of(
                "spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog",
                "spark.sql.catalog.ice.type", "jdbc",
                "spark.sql.catalog.ice.uri", "jdbc:sqlite:" + folder.resolve("catalog.db"),
                "spark.sql.catalog.ice.warehouse", lake + "/unknown",
                "spark.sql.catalog.ice.cache-enabled", "false",
                "spark.sql.shuffle.partitions", "2",
                "spark.tollgate.folder.secret.allowedSites", "sin",
                "spark.tollgate.folder.summed.allowedSites", "sin",
                "spark.tollgate.folder.summed.aggregatesMayLeave", "true"));
        for (String name : List.of("far", "secret", "summed", "unmounted")) {
            settings.put("spark.tollgate.folder." + name + ".path", lake + "/" + name);
            settings.put("spark.tollgate.folder." + name + ".sites", "sin");
        }
        settings.put("spark.tollgate.folder.homely.path", lake + "/homely");
        settings.put("spark.tollgate.folder.homely.sites", "fra");
        settings.put("spark.tollgate.folder.homely.allowedSites", "fra");
        settings.put("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions");
        settings.put("spark.sql.catalog.ice.jdbc.schema-version", "V1");
        spark = LocalSpark.withRules(lake, settings);
        spark.conf().set("spark.sql.catalog.ice.jdbc.init-catalog-tables", false); // Or it locks the other out.
        folders = Settings.of(spark.sparkContext().conf()).folders();
        plain = SparkSession.builder().create();

        create("sharded", "own", "'write.delete.mode' = 'merge-on-read'");
        moveData("sharded", "far");
        plain("INSERT INTO ice.db.sharded SELECT id, 'b', named_struct('x', id) FROM range(100, 200, 1, 1)");
        moveData("sharded", "own");
        plain("DELETE FROM ice.db.sharded WHERE id IN (107, 108)");
        moveData("sharded", "far");
        plain("ALTER TABLE ice.db.sharded RENAME COLUMN name TO label");
        plain("ALTER TABLE ice.db.sharded ADD COLUMN name STRING");
        deleteByEquality("sharded", Map.of("id", 120L));
        create("vectors", "far", "'write.delete.mode' = 'merge-on-read', 'format-version' = '3'");
        plain("DELETE FROM ice.db.vectors WHERE id % 3 = 0");
        create("orc", "far", "'write.format.default' = 'orc'");
        create("avro", "far", "'write.format.default' = 'avro'");
        create("secret", "secret", "'a' = 'b'");
        create("summed", "summed", "'a' = 'b'");
        create("copied", "copied", "'a' = 'b'");
        create("apart", "own", "'write.data.path' = '" + lake + "/secret/apart'");
        moveData("apart", "own"); // Only its manifests now show where its rows are.
        create("homely", "homely", "'a' = 'b'");
        create("twice", "own", "'write.data.path' = '" + lake + "/copied/twice'");
        plain("TRUNCATE TABLE ice.db.twice");
        create("spread", "far", "'write.merge.mode' = 'merge-on-read'");
        moveData("spread", "own");
        create("borrowed", "far", "'gc.enabled' = 'false', 'write.delete.mode' = 'merge-on-read'");
        moveData("borrowed", "own");
        create("stray", "own", "'write.data.path' = '" + lake + "/unknown/stray'");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM ice.db.sharded",
                "SELECT id, label, name, _pos, _file, input_file_name() FROM ice.db.sharded WHERE id > 90",
                "SELECT count(*), max(id) FROM ice.db.sharded",
                "SELECT * FROM ice.db.sharded.snapshots",
                "SELECT id FROM ice.db.vectors",
                "SELECT count(*) FROM ice.db.vectors",
                "SELECT id, name FROM ice.db.orc",
                "SELECT * FROM ice.db.avro"
            })
    void aScanOfTheSnapshotsFilesGivesIcebergsRowsHoweverTheyAreSplit(String sql) {
        List<InternalRow> right = plain.withActive(
                () -> List.of(plain.sql(sql).queryExecution().executedPlan().executeCollect()));
        for (boolean batches : List.of(true, false)) {
            spark.conf().set("spark.sql.codegen.wholeStage", batches);
            spark.conf().set("spark.sql.files.maxPartitionBytes", batches ? "1m" : "500");
            assertThat(spark.withActive(() -> executable(placed(sql)).executeCollect()))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(right);
        }
    }

    @Test
    void eachFoldersFilesArePlacedWithTheirDeleteFiles() {
        assertThat(cut("SELECT sum(id) FROM ice.db.sharded").get(0).parts())
                .map(part -> part.shards().stream()
                        .map(shard -> shard.folder().name() + " "
                                + shard.paths().size() + "+" + shard.deletes().size())
                        .toList())
                .containsExactly(List.of("far 1+0", "own 0+2"), List.of("own 1+0"));
    }

    @Test
    void aDeleteByTwoColumnsRemovesTheSameRowWhicheverColumnsAnEarlierScanRead() throws Exception {
        plain("CREATE TABLE ice.db.pairs USING iceberg LOCATION '" + lake
                + "/own/pairs' AS SELECT id div 4 AS a, id % 4 AS b FROM range(0, 16, 1, 1)");
        deleteByEquality("pairs", Map.of("a", 1L, "b", 2L));
        assertThat(List.of("a", "b"))
                .map(column ->
                        spark.withActive(() -> Stream.of(executable(placed("SELECT " + column + " FROM ice.db.pairs"))
                                        .executeCollect())
                                .mapToLong(row -> row.getLong(0))
                                .sum()))
                .containsExactly(23L, 22L);
    }

    @Test
    void aCommittedChangeSucceedsThoughACachedQueryOfItsTableIsNowRefused() {
        create("emptied", "own", "'a' = 'b'");
        create("joined", "own", "'a' = 'b'");
        var joined = spark.table("ice.db.joined");
        var cached = spark.table("ice.db.emptied").join(joined, "id").cache();
        moveData("joined", "secret");
        plain("INSERT INTO ice.db.joined SELECT * FROM ice.db.avro");
        var relation = (DataSourceV2Relation)
                joined.queryExecution().analyzed().collectLeaves().head();
        ((SparkTable) relation.table()).table().refresh();

        spark.sql("DELETE FROM ice.db.emptied WHERE id < 1000");

        assertThat(plain("SELECT * FROM ice.db.emptied")).isEmpty();
        assertThat(cached.storageLevel().useMemory()).isFalse();
    }

    @Test
    void aMissingFileIsNeverSkipped() throws IOException {
        create("lacking", "own", "'a' = 'b'");
        FileUtils.deleteDirectory(lake.resolve("own/lacking/data").toFile());
        spark.conf().set("spark.sql.files.ignoreMissingFiles", true);
        spark.conf().set("spark.sql.files.ignoreCorruptFiles", true);
        assertThatThrownBy(() -> spark.withActive(
                        () -> executable(placed("SELECT * FROM ice.db.lacking")).executeCollect()))
                .hasStackTraceContaining("does not exist");
    }

    /** Avro's reader stops in silence at any early end after the file's header. */
    @ParameterizedTest
    @CsvSource({
        "rows, data, .*\\d\\.avro",
        "deletes, data, .*-deletes\\.avro",
        "manifest, metadata, .*-m0\\.avro",
        "list, metadata, snap-.*\\.avro"
    })
    void aCopyThatIsCutShortIsNeverRead(String name, String directory, String pattern) throws IOException {
        String table = "short_" + name;
        create(table, "copied", "'write.format.default' = 'avro', 'write.delete.mode' = 'merge-on-read'");
        plain("DELETE FROM ice.db." + table + " WHERE id % 2 = 0");
        Supplier<InternalRow[]> read = () -> spark.withActive(
                () -> executable(placed("SELECT id FROM ice.db." + table)).executeCollect());
        assertThat(read.get()).hasSize(50);

        Path folder = lake.resolve("copied/" + table + "/" + directory);
        for (Path file : files()) {
            if (folder.equals(file.getParent()) && file.getFileName().toString().matches(pattern)) {
                byte[] whole = Files.readAllBytes(file);
                Files.write(file, Arrays.copyOf(whole, whole.length - 20));
                Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
            }
        }
        assertThatThrownBy(read::get).hasStackTraceContaining("Bring the folder's copies up to date");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cherry-pick-snapshot-id", "Current-Snapshot-Id"})
    void aPropertyBringsNoRestrictedSnapshotBackIntoLooserMetadata(String property) throws IOException {
        String table = "freed" + property.length();
        create(table, "homely", "'a' = 'b'");
        long old = plain("SELECT snapshot_id FROM ice.db." + table + ".snapshots")
                .get(0)
                .getLong(0);
        plain("REPLACE TABLE ice.db.%s USING iceberg LOCATION '%s/own/%1$s' AS SELECT 1L AS id".formatted(table, lake));
        List<Path> files = files();

        refused(
                () -> spark.sql(
                        "ALTER TABLE ice.db.%s SET TBLPROPERTIES ('%s' = '%d')".formatted(table, property, old)),
                "whose rules are looser");
        assertThat(files()).isEqualTo(files);
    }

    @Test
    void aRestrictedTableMayBeReplacedWhereItIs() {
        create("renewed", "homely", "'a' = 'b'");

        spark.sql("REPLACE TABLE ice.db.renewed (id INT) USING iceberg");

        assertThat(plain("SELECT * FROM ice.db.renewed")).isEmpty();
    }

    @Test
    void metadataThatMayDescribeRestrictedRowsIsNotReadAsPlainFiles() throws IOException {
        List<Path> metadata = files().stream()
                .filter(file -> lake.resolve("own/apart/metadata").equals(file.getParent())
                        && !file.toString().endsWith(".crc"))
                .toList();
        assertThat(metadata).hasSize(4);
        for (Path file : metadata) {
            refused(() -> cut("SELECT content FROM binaryFile.`" + file + "`"), "least and greatest values");
            refused(() -> spark.sql("ADD FILE '" + file + "'"), "into a copy");
        }
    }

    @Test
    void otherFilesInADirectoryCalledMetadataHaveTheRulesOfTheFoldersBesideIt() {
        assertThat(Stream.of("metadata/other.avro", "metadata/notes.csv", "own/metadata/other.avro"))
                .map(name -> folders.residencyOfCopy(new org.apache.hadoop.fs.Path(lake + "/" + name))
                        .allows("fra"))
                .containsExactly(false, true, true);
    }

    /** The files are gone, so any attempt to open one would give another error. */
    @ParameterizedTest
    @CsvSource({"secret, .json", "own, .avro"})
    void aRefusedTablesMetadataIsNotOpened(String folder, String ending) throws IOException {
        String table = "unopened_" + folder;
        create(table, folder, "'write.data.path' = '" + lake + "/secret/unopened'");
        for (Path file : files()) {
            if (file.startsWith(lake.resolve(folder + "/" + table))
                    && file.toString().endsWith(ending)) {
                Files.delete(file);
            }
        }

        refused(() -> cut("SELECT id FROM ice.db." + table), "The manifests of");
    }

    @Test
    void aggregatesThatMayLeaveComeFromAScanAndNotFromManifests() {
        assertThat(cut("SELECT max(id) FROM ice.db.summed")
                        .get(0)
                        .parts()
                        .get(0)
                        .shards())
                .hasSize(1);
        refused(() -> cut("SELECT id FROM ice.db.summed"), "may reach only [sin]");
        refused(
                () -> spark.read()
                        .option("Aggregate-Push-Down-Enabled", true)
                        .table("ice.db.summed")
                        .count(),
                "has the option");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT max(id) FROM ice.db.secret                                        | The manifests of
            SELECT * FROM ice.db.secret.snapshots                                    | The manifests of
            DELETE FROM ice.db.secret WHERE id < 1000                                | The manifests of
            SELECT max(id) FROM ice.db.apart                                         | The manifests of
            SELECT count(*) FROM ice.db.apart WHERE id > 1000                        | The manifests of
            SELECT (SELECT max(id) FROM ice.db.apart)                                | The manifests of
            DELETE FROM ice.db.apart WHERE id < 1000                                 | The manifests of
            SELECT summary FROM ice.db.apart.snapshots                               | The manifests of
            DESCRIBE EXTENDED ice.db.apart                                           | The manifests of
            REPLACE TABLE ice.db.homely (id INT) USING iceberg LOCATION '@/own/freed' | whose rules are looser
            CREATE OR REPLACE TABLE ice.db.homely (id INT) USING iceberg LOCATION '@/own/freed' | whose rules are looser
            SELECT upper_bounds FROM ice.db.apart.files                              | metadata tables
            SELECT * FROM ice.db.sharded.position_deletes                            | metadata tables
            SELECT * FROM ice.db.sharded.changes                                     | changelogs
            CALL ice.system.remove_orphan_files('db.sharded')                        | without Tollgate's extension
            EXECUTE IMMEDIATE 'CALL ice.system.rewrite_manifests(1)'                 | Commits merge
            CALL ice.system.expire_snapshots('db.secret', TIMESTAMP '2999-01-01')    | The manifests of
            CALL ice.system.expire_snapshots('db.apart', TIMESTAMP '2999-01-01')     | The manifests of
            CALL ice.system.expire_snapshots('db.copied', TIMESTAMP '2999-01-01')    | that one site keeps
            CALL ice.system.expire_snapshots('db.twice', TIMESTAMP '2999-01-01')     | that one site keeps
            CALL ice.system.ancestors_of('db.secret')                                | The manifests of
            CALL ice.system.fast_forward('db.copied', 'next', 'main')                | that one site keeps
            CALL ice.system.rewrite_data_files('db.apart')                           | The manifests of
            CALL ice.system.rewrite_data_files('db.sharded', 'sort', 'id')           | WRITE ORDERED BY
            CALL ice.system.rewrite_data_files('db.orc', options => map('a', 'b'))   | the option a
            ALTER TABLE ice.db.copied CREATE TAG kept                                | that one site keeps
            ALTER TABLE ice.db.secret CREATE BRANCH next                             | The manifests of
            CREATE VIEW ice.db.seen AS SELECT 1                                      | without Tollgate's extension
            DELETE FROM ice.db.borrowed WHERE id = 5                                 | another table's
            MERGE INTO ice.db.spread t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET name = 'b' | could move rows from [sin] to [fra]
            DROP TABLE ice.db.sharded PURGE                                          | PURGE
            INSERT INTO ice.db.copied SELECT * FROM ice.db.avro                      | that one site keeps
            TRUNCATE TABLE ice.db.copied                                             | that one site keeps
            ALTER TABLE ice.db.copied ADD COLUMN more INT                            | that one site keeps
            REPLACE TABLE ice.db.copied USING iceberg AS SELECT 1 AS id              | that one site keeps
            INSERT INTO ice.db.stray SELECT * FROM ice.db.avro                       | does not know at which site
            CREATE TABLE ice.db.fresh (id INT) USING iceberg                         | does not know at which site
            CREATE TABLE ice.db.fresh (id INT) USING iceberg LOCATION '@/unmounted/t' | sees nothing in
            ALTER TABLE ice.db.summed SET LOCATION '@/own/freed'                     | to another folder
            INSERT INTO ice.db.avro SELECT * FROM ice.db.summed                      | may reach only [sin]
            DELETE FROM ice.db.sharded WHERE id = 150                                | past the relays
            """)
    void aRefusedStatementChangesNoFileAndNoTable(String sql, String why) throws IOException {
        List<Path> files = files();
        List<Row> tables = plain("SHOW TABLES IN ice.db");
        refused(() -> spark.sql(sql.replace("@", lake.toString())).collectAsList(), why);
        assertThat(files()).isEqualTo(files);
        assertThat(plain("SHOW TABLES IN ice.db")).isEqualTo(tables);
    }

    /** The files that plain Spark leaves have other names, so those of each directory are counted. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void upkeepGivesPlainSparksAnswersAndLeavesItsFiles(int format) throws IOException {
        List<String> upkeep = List.of(
                "ALTER TABLE ice.db.@ CREATE TAG first",
                "INSERT OVERWRITE ice.db.@ SELECT * FROM ice.db.avro",
                "DELETE FROM ice.db.@ WHERE id % 2 = 0",
                "ALTER TABLE ice.db.@ CREATE BRANCH before",
                "ALTER TABLE ice.db.@ SET TBLPROPERTIES ('write.data.path' = '" + lake + "/own/@/data')",
                "INSERT OVERWRITE ice.db.@ SELECT * FROM ice.db.orc WHERE id < 7",
                "CALL ice.system.expire_snapshots('db.@', TIMESTAMP '2999-01-01')",
                "ALTER TABLE ice.db.@ DROP TAG first",
                "CALL ice.system.expire_snapshots('db.@', TIMESTAMP '2999-01-01', retain_last => 2)",
                "ALTER TABLE ice.db.@ DROP BRANCH before",
                "CALL ice.system.expire_snapshots(table => 'db.@', older_than => TIMESTAMP '2999-01-01')",
                "CALL ice.system.expire_snapshots('db.@')",
                "ALTER TABLE ice.db.@ ADD PARTITION FIELD bucket(2, id)",
                "ALTER TABLE ice.db.@ WRITE ORDERED BY name",
                "SHOW VIEWS IN ice.db");
        String kept = "kept" + format;
        String twin = "twin" + format;
        Stream.of(kept, twin)
                .forEach(table ->
                        create(table, "far", "'write.delete.mode' = 'merge-on-read', 'format-version' = " + format));
        long before = fileCounts(kept).get(0);

        for (String sql : upkeep) {
            String own = sql.replace("@", kept);
            List<Row> answer = sql.matches("(INSERT|DELETE).*")
                    ? plain(own)
                    : spark.sql(own).collectAsList();
            assertThat(answer).as(sql).isEqualTo(plain(sql.replace("@", twin)));
            assertThat(fileCounts(kept)).as(sql).isEqualTo(fileCounts(twin));
        }
        assertThat(List.of(before, fileCounts(kept).get(0))).containsExactly(1L, 0L);
        assertThat(plain("SELECT id FROM ice.db." + kept)).hasSize(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void anExpiryWithNoThreadsToDeleteIsRefusedAsInPlainSpark(int threads) throws IOException {
        String table = "threads" + Math.abs(threads);
        create(table, "far", "'a' = 'b'");
        plain("TRUNCATE TABLE ice.db." + table);
        List<Path> files = files();
        String sql = "CALL ice.system.expire_snapshots('db.%s', TIMESTAMP '2999-01-01', max_concurrent_deletes => %d)"
                .formatted(table, threads);
        String why = "max_concurrent_deletes should have value > 0, value: " + threads;

        assertThatThrownBy(() -> plain(sql)).hasMessage(why);
        assertThatThrownBy(() -> spark.sql(sql)).hasMessage(why);
        assertThat(files()).isEqualTo(files);
    }

    @Test
    void aCompactionTakesAFilter() {
        String sql =
                "CALL ice.system.rewrite_data_files('db.orc', options => map('rewrite-all', 'true'), where => 'id < 0')";
        assertThat(spark.sql(sql).collectAsList()).isEqualTo(plain(sql));
    }

    @Test
    void aProcedureNamesTheTableThatItCannotFind() {
        assertThatThrownBy(() -> spark.sql("CALL ice.system.expire_snapshots('db.nope')"))
                .hasMessageContaining("nope");
    }

    @Test
    void aTableIsRolledBackAndItsAncestorsAreListed() {
        create("undone", "far", "'a' = 'b'");
        plain("TRUNCATE TABLE ice.db.undone");
        List<Row> line = spark.sql("CALL ice.system.ancestors_of('db.undone')").collectAsList();
        spark.sql("CALL ice.system.rollback_to_snapshot('db.undone', "
                + line.get(1).getLong(0) + ")");

        assertThat(plain("SELECT id FROM ice.db.undone")).hasSize(100);
    }

    @Test
    void aWriteThatWouldMergeSchemasIsRefusedBeforeItDoes() throws IOException {
        create("growing", "own", "'write.spark.accept-any-schema' = 'true'");
        List<Path> files = files();
        refused(
                () -> spark.sql("SELECT *, 1 AS more FROM ice.db.summed")
                        .writeTo("ice.db.growing")
                        .option("mergeSchema", true)
                        .append(),
                "mergeSchema");
        assertThat(files()).isEqualTo(files);
    }

    @Test
    void aReaderThatLoadsTheCatalogBeforeAnyAnalysisIsCheckedToo() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.ice.jdbc.init-catalog-tables", false);
        refused(
                () -> session.withActive(() ->
                        session.read().format("iceberg").load("ice.db.secret").count()),
                "The manifests of");
    }

    @Test
    void otherKindsOfIcebergCatalogAreRefused() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.ice.type", "hadoop");
        refused(() -> session.sql("DROP TABLE ice.db.sharded"), "jdbc or rest");
        session.conf().set("spark.sql.catalog.spark_catalog", "org.apache.iceberg.spark.SparkSessionCatalog");
        refused(() -> session.sql("DROP TABLE anything"), "the catalog spark_catalog");
    }

    @Test
    void aCatalogMustReachItsFilesThroughHadoop() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.ice.jdbc.init-catalog-tables", false);
        session.conf().set("spark.sql.catalog.ice.io-impl", "org.apache.iceberg.io.ResolvingFileIO");
        refused(() -> session.sql("INSERT INTO ice.db.avro SELECT * FROM ice.db.orc"), "io-impl");
    }

    /** The class cannot be loaded, so any other error shows that the catalog tried to use it. */
    @Test
    void anotherFileIoIsRefusedBeforeItIsMade() {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.catalog.ice.jdbc.init-catalog-tables", false);
        session.conf().set("spark.sql.catalog.ice.io-impl", "example.MissingFileIO");
        refused(() -> session.sql("SELECT * FROM ice.db.avro"), "io-impl");
    }

    @Test
    void aLinkGivesRestrictedFilesNoLooserRules() throws IOException {
        create("linked", "own", "'a' = 'b'");
        Path data = lake.resolve("own/linked/data");
        Files.createSymbolicLink(data, Files.move(data, lake.resolve("summed/moved")));
        refused(() -> cut("SELECT id FROM ice.db.linked"), "symbolic or hard link");
        Files.delete(data);
        Files.createSymbolicLink(data, Files.move(lake.resolve("summed/moved"), lake.resolve("secret/moved")));
        refused(() -> spark.sql("DELETE FROM ice.db.linked WHERE id < 1000"), "The manifests of");
    }

    private static void create(String table, String folder, String properties) {
        plain("CREATE TABLE ice.db.%s USING iceberg LOCATION '%s/%s/%1$s' TBLPROPERTIES (%s)"
                        .formatted(table, lake, folder, properties)
                + " AS SELECT id, 'a' AS name, named_struct('x', id) AS nested FROM range(0, 100, 1, 1)");
    }

    /** As Flink does. Spark writes no such file. */
    private static void deleteByEquality(String name, Map<String, Object> values) throws Exception {
        Table table = Spark3Util.loadIcebergTable(plain, "ice.db." + name);
        Schema key = table.schema().select(values.keySet());
        int[] fields =
                key.columns().stream().mapToInt(column -> column.fieldId()).toArray();
        var file = EncryptedFiles.plainAsEncryptedOutput(
                table.io().newOutputFile(lake + "/own/" + name + "/keys.parquet"));
        var writer = new GenericAppenderFactory(table.schema(), table.spec(), fields, key, null)
                .newEqDeleteWriter(file, FileFormat.PARQUET, null);
        try (writer) {
            writer.write(GenericRecord.create(key).copy(values));
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    private static void moveData(String table, String folder) {
        plain("ALTER TABLE ice.db.%s SET TBLPROPERTIES ('write.data.path' = '%s/%s/%1$s/data')"
                .formatted(table, lake, folder));
    }

    private static List<Row> plain(String sql) {
        return plain.withActive(() -> plain.sql(sql).collectAsList());
    }

    private static SparkPlan placed(String sql) {
        return ((PlacedExec) spark.sql(sql).queryExecution().executedPlan()).plan();
    }

    private static SparkPlan executable(SparkPlan placed) {
        return new ApplyColumnarRulesAndInsertTransitions(Scala.seq(List.of()), false).apply(placed);
    }

    private static List<Fragment> cut(String sql) {
        return spark.withActive(
                () -> new Cutter(folders, Residency.ANYWHERE, cache -> Residency.ANYWHERE, null).cut(placed(sql)));
    }

    private static List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(lake)) {
            return all.filter(file -> !file.startsWith(lake.resolve("scratch")))
                    .sorted()
                    .toList();
        }
    }

    private static List<Long> fileCounts(String table) throws IOException {
        List<Path> all = files();
        return Stream.of("far/@/data", "own/@/data", "far/@/metadata")
                .map(directory -> lake.resolve(directory.replace("@", table)))
                .map(directory -> all.stream()
                        .filter(file -> directory.equals(file.getParent())
                                && !file.toString().endsWith(".crc"))
                        .count())
                .toList();
    }

    private static void refused(ThrowingCallable statement, String why) {
        assertThatThrownBy(statement).isInstanceOf(PlacementException.class).hasMessageContaining(why);
    }
}
