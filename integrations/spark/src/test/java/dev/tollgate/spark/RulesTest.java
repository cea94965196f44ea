package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.run.PlacedExec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesTest {
    @Test
    void aQueryOfPartitionColumnsKeepsTheScanThatChecksItsListing(@TempDir Path lake) throws IOException {
        Files.writeString(Files.createDirectories(lake.resolve("t/origin=fra")).resolve("rows.csv"), "1\n");
        SparkSession spark = LocalSpark.start(lake.resolve("warehouse"));
        try {
            spark.conf().set("spark.sql.optimizer.metadataOnly", true);
            Rules.switchOff(spark);
            var origins = spark.read()
                    .schema("id INT")
                    .csv(lake + "/t")
                    .select("origin")
                    .distinct();
            assertThat(origins.queryExecution().optimizedPlan().exists(LogicalRelation.class::isInstance))
                    .isTrue();
        } finally {
            spark.stop();
        }
    }

    /** A write that joins its partitions sorts them again, outside the placed plan. */
    @Test
    void aSortThatTheWritersOwnReplacesKeepsThePartitions(@TempDir Path lake) throws Exception {
        SparkSession spark = LocalSpark.withRules(lake, Map.of());
        try {
            spark.sql("CREATE TABLE t (v BIGINT, p BIGINT) USING csv PARTITIONED BY (p)");
            var state = spark.sessionState();
            var insert =
                    state.sqlParser().parsePlan("INSERT INTO t SELECT -id v, id % 3 FROM range(0, 12, 1, 2) SORT BY v");

            assertThat(Plans.nodes(state.executePlan(insert, CommandExecutionMode.SKIP())
                            .executedPlan()))
                    .anyMatch(PlacedExec.class::isInstance)
                    .noneMatch(SortExec.class::isInstance);
        } finally {
            spark.stop();
        }
    }
}
