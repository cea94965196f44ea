package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobGateTest {
    @Test
    @KnownBug("NEW72")
    void anRddOfNothingButAnUnseenCopyIsRefused(@TempDir Path lake) throws IOException {
        Path unmounted = Files.createDirectories(lake.resolve("copied"));
        try (SparkSession spark = LocalSpark.start(lake.resolve("warehouse"))) {
            JobGate.addTo(spark.sparkContext(), RddFilesTest.settings(lake));
            assertThatThrownBy(() -> spark.sparkContext()
                            .textFile(unmounted.toString(), 1)
                            .count())
                    .hasMessageContaining("sees nothing in");
        }
    }
}
