package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
    @Test
    void aStepThatEndsAfterItWasGivenUpChangesNothing(@TempDir Path warehouse) throws Exception {
        SparkSession spark = LocalSpark.start(warehouse);
        try {
            List<String> fetched = new CopyOnWriteArrayList<>();
            CountDownLatch healed = new CountDownLatch(1);
            Supervisor supervisor = new Supervisor(spark, () -> {}, () -> List.of("sin"));
            Supervisor.Step cutOff = supervisor.start(Set.of("sin"), () -> {
                healed.await();
                return () -> fetched.add("sin");
            });
            Supervisor.Step healthy = supervisor.start(Set.of("iad"), () -> () -> fetched.add("iad"));

            assertThat(supervisor.await(List.of(cutOff, healthy))).hasMessageContaining("is down");
            healed.countDown();
            cutOff.task().get();

            assertThat(fetched).containsExactly("iad");
        } finally {
            spark.stop();
        }
    }
}
