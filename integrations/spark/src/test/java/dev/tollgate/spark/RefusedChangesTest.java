package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.write.FakeDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command is refused with its table as it was, or not at all. */
class RefusedChangesTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;

    /** It fails halfway through setting the table {@code stuck} aside. */
    public static final class FailingMoves extends LocalFileSystem {
        @Override
        public boolean rename(org.apache.hadoop.fs.Path from, org.apache.hadoop.fs.Path to) throws IOException {
            if (!from.getName().equals("stuck")) {
                return super.rename(from, to);
            }
            mkdirs(to);
            super.rename(from.suffix("/day=1"), to.suffix("/day=1"));
            return false;
        }
    }

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.hadoop.fs.file.impl",
                        FailingMoves.class.getName(),
                        "spark.hadoop.fs.file.impl.disable.cache",
                        "true"));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @AfterEach
    void refuseNothing() {
        spark.experimental().extraOptimizations_$eq(Scala.seq(List.of()));
    }

    @ParameterizedTest
    @CsvSource({"emptied, TRUNCATE TABLE emptied", "halved, ALTER TABLE halved DROP PARTITION (day = 1)"})
    void aCacheThatCannotBePlannedAfterAChangeIsDroppedAndTheOthersStay(String table, String change)
            throws IOException {
        Path file = create(table);
        var plain = spark.table(table).select("id").cache();
        var refused = spark.table(table).where("id > 0").cache();
        refusePlansWith(Filter.class);
        spark.sql(change);
        assertThat(file).doesNotExist();
        assertThat(refused.storageLevel().useMemory()).isFalse();
        assertThat(plain.storageLevel().useMemory()).isTrue();
    }

    /** An INSERT ends with this call. */
    @Test
    void aRefreshByPathIsNotRefusedForACache() throws IOException {
        create("refreshed");
        var refused = spark.table("refreshed").where("id > 0").cache();
        refusePlansWith(Filter.class);
        spark.catalog().refreshByPath(lake + "/own/refreshed");
        assertThat(refused.storageLevel().useMemory()).isFalse();
    }

    @Test
    void aRenameIsNotRefusedForItsTablesCacheThoughCachingIs() throws IOException {
        create("before");
        spark.catalog().cacheTable("before");
        refusePlansWith(LogicalRelation.class);
        spark.sql("ALTER TABLE before RENAME TO after");
        assertThat(spark.catalog().isCached("after")).isFalse();
        assertThatThrownBy(() -> spark.catalog().cacheTable("after")).hasMessageContaining("did not admit");
    }

    @Test
    void aTableWhoseMoveAsideFailsIsNotDropped() throws IOException {
        Path file = create("stuck");
        assertThatThrownBy(() -> spark.range(3).write().mode("overwrite").saveAsTable("stuck"))
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining("cannot be set aside");
        assertThat(spark.catalog().tableExists("stuck")).isTrue();
        assertThat(file).hasContent("1");
        assertThat(lake.resolve("own")).isDirectoryNotContaining("glob:**-dropped-*");
    }

    @Test
    void aDatabasesTableThatIsDroppedJustAfterItWasSeenIsNotMadeAgain() {
        FakeDatabase.SIGHTINGS_LEFT.set(1);
        var append = spark.range(3)
                .write()
                .format("jdbc")
                .mode("append")
                .options(Map.of("url", "jdbc:fake:", "driver", FakeDatabase.class.getName(), "dbtable", "fleeting"));
        refusePlansWith(org.apache.spark.sql.catalyst.plans.logical.Range.class);
        assertThatThrownBy(append::save).hasMessageContaining("did not admit");
        assertThat(FakeDatabase.STATEMENTS).isEmpty();
    }

    @Test
    void aStreamIsRefusedBeforeItMakesItsSink() throws IOException {
        Path source = Files.createDirectories(lake.resolve("own/inbox"));
        Path sink = Files.createDirectories(lake.resolve("copied/events"));
        assertThatThrownBy(() -> spark.readStream()
                        .schema("id INT")
                        .csv(source.toString())
                        .writeStream()
                        .option("checkpointLocation", lake + "/own/checkpoint")
                        .start(sink.toString())
                        .stop())
                .hasMessageContaining("cannot place a stream");
        assertThat(sink).isEmptyDirectory();
    }

    @Test
    void noTaskPutsItsFilesInATableBeforeTheWriteIsWhole() {
        String algorithm = "mapreduce.fileoutputcommitter.algorithm.version";
        spark.conf().set(algorithm, "2");
        assertThatThrownBy(() -> spark.range(3).write().option(algorithm, "2").csv(lake + "/own/partial"))
                .hasMessageContaining("would leave some of its rows");
        assertThat(spark.sessionState().newHadoopConf().get(algorithm)).isEqualTo("1");
    }

    /** Returns its one file. */
    private static Path create(String table) throws IOException {
        spark.sql("CREATE TABLE " + table + " (id INT, day INT) USING csv PARTITIONED BY (day)");
        spark.sql("ALTER TABLE " + table + " ADD PARTITION (day = 1) PARTITION (day = 2)");
        return Files.writeString(lake.resolve("own/" + table + "/day=1/rows.csv"), "1");
    }

    /** As a plan over a Delta table is, when the query that lists its files finds no room. */
    private static void refusePlansWith(Class<?> step) {
        Rule<LogicalPlan> refusal = new Rule<>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                if (plan.exists(step::isInstance)) {
                    throw new PlacementException("Tollgate did not admit the query.");
                }
                return plan;
            }
        };
        spark.experimental().extraOptimizations_$eq(Scala.seq(List.of(refusal)));
    }
}
