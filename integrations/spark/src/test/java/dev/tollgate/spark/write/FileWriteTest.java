package dev.tollgate.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.run.PlacedExec;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One task writes twelve partitions of one row each, for which Spark plans no sort. */
class FileWriteTest {
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PARTITIONED BY (p)                                                 | id % 2                  | 2
            PARTITIONED BY (p)                                                 | elt(id % 3 + 1, '', 'a', NULL) | 2
            CLUSTERED BY (id) INTO 2 BUCKETS                                   | 0                       | 2
            CLUSTERED BY (p) SORTED BY (id) INTO 1 BUCKETS                     | 0                       | 1
            PARTITIONED BY (p) CLUSTERED BY (id) SORTED BY (id) INTO 1 BUCKETS | id % 2                  | 2
            """)
    void joinedPartitionsAreSortedAsTheTableNeeds(String layout, String value, int files) {
        spark.sql("DROP TABLE IF EXISTS t");
        spark.sql("CREATE TABLE t (id BIGINT, p STRING) USING csv " + layout);
        writeInOneTask("INSERT OVERWRITE t SELECT 11 - id, " + value + " FROM range(0, 12, 1, 12)");

        assertThat(spark.table("t").count()).isEqualTo(12);
        List<Row> ids = spark.sql("SELECT collect_list(id) FROM (SELECT id, input_file_name() f FROM t) GROUP BY f")
                .collectAsList();
        assertThat(ids).hasSize(files);
        if (layout.contains("SORTED")) {
            assertThat(ids).allSatisfy(file -> assertThat(file.<Long>getList(0)).isSorted());
        }
    }

    /** Outside the placed plan, it would be admitted only after the old files had been deleted. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM range(0, 10, 1, 1) SORT BY abs(id - (SELECT max(id) FROM range(8))), id",
                "SELECT /*+ MERGE(a) */ a.id FROM range(10) a JOIN range(10) b"
                        + " ON a.id + (SELECT max(id) FROM range(8)) = b.id"
            })
    void aSubqueryInTheRowsOrderRunsBeforeTheWrite(String query) {
        spark.sql("DROP TABLE IF EXISTS t");
        spark.sql("CREATE TABLE t (id BIGINT) USING csv");
        SparkPlan write = placed("INSERT OVERWRITE t " + query);

        assertThat(Plans.nodes(write).filter(step -> !(step instanceof PlacedExec)))
                .allMatch(step -> step.subqueries().isEmpty());
        assertThat(queryOf(write).subqueriesAll().isEmpty()).isFalse();
    }

    private static void writeInOneTask(String sql) {
        SparkPlan write = placed(sql);
        FileWrite.withRows(
                        write, queryOf(write).execute().toJavaRDD().coalesce(1).rdd())
                .executeCollect();
    }

    private static SparkPlan placed(String sql) {
        var state = spark.sessionState();
        var planned = (DataWritingCommandExec)
                state.executePlan(Failable.get(() -> state.sqlParser().parsePlan(sql)), CommandExecutionMode.SKIP())
                        .executedPlan();
        FileWrite guard = new FileWrite(
                (InsertIntoHadoopFsRelationCommand) planned.cmd(),
                new Destinations(spark, new Folders(List.of(), "fra")));
        return Plans.mapChildren(planned, guard::placed);
    }

    private static SparkPlan queryOf(SparkPlan write) {
        var query = (PlacedExec) Plans.nodes(write)
                .filter(PlacedExec.class::isInstance)
                .findFirst()
                .orElseThrow();
        return query.plan();
    }
}
