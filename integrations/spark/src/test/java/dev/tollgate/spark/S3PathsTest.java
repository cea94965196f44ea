package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.run.Application;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These refusals go by a path's scheme, so a folder stands in. {@code testing/spark/run buckets} has a real store. */
class S3PathsTest {
    private static final String REFUSAL = "is in an object store";

    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static SparkSession plain;

    public static final class FolderAsBucket extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("s3a:///");
        }
    }

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.hadoop.fs.s3a.impl",
                        FolderAsBucket.class.getName(),
                        "spark.hadoop.fs.s3a.impl.disable.cache",
                        "true",
                        "spark.tollgate.folder.bucket.path",
                        bucket(),
                        "spark.tollgate.folder.bucket.sites",
                        "fra"));
        plain = SparkSession.builder().create();
        spark.sql("CREATE DATABASE bucket LOCATION '" + bucket() + "'");
        spark.sql("CREATE TABLE bucket.t (id BIGINT) USING parquet");
        plain.range(7, 8, 1, 1).write().mode("append").parquet(lake + "/bucket/t");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @AfterEach
    void theTableIsUnchanged() {
        assertThat(lake.resolve("bucket").toFile().list()).containsExactly("t");
        assertThat(spark.catalog().tableExists("bucket.t")).isTrue();
        assertThat(plain.read().parquet(lake + "/bucket/t").collectAsList()).hasToString("[[7]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE bucket.t VALUES (1)",
                "CREATE TABLE bucket.fresh USING parquet AS SELECT 1 AS id",
                "ALTER TABLE bucket.t RENAME TO bucket.renamed"
            })
    void aStatementThatWouldRenameObjectsIsRefused(String sql) {
        assertThatThrownBy(() -> spark.sql(sql)).hasMessageContaining(REFUSAL);
    }

    @Test
    void aTableOfObjectsIsNotSetAsideForAnOverwrite() {
        assertThatThrownBy(() -> spark.range(1).write().mode("overwrite").saveAsTable("bucket.t"))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void aPatternOfObjectsIsRefused() {
        assertThatThrownBy(() -> spark.read()
                        .schema("id BIGINT")
                        .parquet(bucket() + "/t/part*")
                        .collectAsList())
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void anRddOfObjectsIsRefused() {
        var table = new org.apache.hadoop.fs.Path(bucket() + "/t");
        assertThatThrownBy(() -> Application.of(spark)
                        .settings
                        .folders()
                        .checkRddPath(table, spark.sparkContext().hadoopConfiguration()))
                .hasMessageContaining(REFUSAL);
    }

    private static String bucket() {
        return "s3a:" + lake + "/bucket";
    }
}
