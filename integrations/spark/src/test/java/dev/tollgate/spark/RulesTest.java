package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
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
}
