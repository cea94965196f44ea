package dev.tollgate.spark.executors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckedExecutorsTest {
    @Test
    void anExecutorAtTheDriversSiteCountsOnlyOnceItHasBeenChecked(@TempDir Path lake) throws Exception {
        try (SparkSession spark = LocalSpark.start(lake)) {
            SparkContext context = spark.sparkContext();
            context.listenerBus().waitUntilEmpty(Long.MAX_VALUE / 2);
            var executors = new Executors(
                    context, Settings.of(LocalSpark.settings(lake).set("spark.tollgate.site.fra.hosts", "*")));
            assertThat(executors.hasAnyAt("fra")).isTrue();

            CheckedExecutors checked = CheckedExecutors.addTo(context);
            assertThat(executors.hasAnyAt("fra")).isFalse();

            checked.add("driver");
            assertThat(executors.hasAnyAt("fra")).isTrue();
        }
    }
}
