package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RddListingsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSessionStartsAfterAnRddOfFilesWasMade(boolean newApi, @TempDir Path lake) throws IOException {
        String copied = Files.createDirectories(lake.resolve("copied")).toString();
        SparkSession spark = LocalSpark.start(lake.resolve("warehouse"));
        try {
            SparkContext context = spark.sparkContext();
            RDD<?> early = newApi ? context.wholeTextFiles(copied, 1) : context.textFile(copied, 1);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> JobGate.addTo(context, Settings.of(LocalSpark.settings(lake))))
                        .hasMessageContaining("Start the SparkSession first");
            }
            assertThat(early.getNumPartitions()).isZero();
        } finally {
            spark.stop();
        }
    }
}
