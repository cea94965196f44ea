package dev.tollgate.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.python.PythonRunner$;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Tuple2;

class OwnContextRddTest {
    @Test
    void thePartitionsOfOneTaskShareNoClosureAndAllCountInAccumulators(@TempDir Path folder) throws Exception {
        try (SparkSession spark = LocalSpark.start(folder)) {
            LongAccumulator counted = spark.sparkContext().longAccumulator();
            List<Integer> gathered = new ArrayList<>();
            JavaRDD<Integer> rows = new JavaSparkContext(spark.sparkContext())
                    .parallelize(List.of(1, 2, 3, 4, 5, 6), 6)
                    .mapPartitions(some -> {
                        some.forEachRemaining(gathered::add);
                        counted.add(1);
                        return gathered.iterator();
                    });
            int[] last = {0};
            JavaRDD<Integer> numbered = folded(rows, 3).map(row -> 10 * row + ++last[0]);
            assertThat(folded(numbered, 1).collect()).containsExactly(11, 22, 31, 42, 51, 62);
            assertThat(counted.sum()).isEqualTo(6);
        }
    }

    /** Spark starts a monitor only if it can add the worker and the task to that set. */
    @Test
    void eachPartitionOfATaskGetsAMonitorForItsPythonWorker(@TempDir Path folder) throws Exception {
        try (SparkSession spark = LocalSpark.start(folder)) {
            JavaRDD<Boolean> started = new JavaSparkContext(spark.sparkContext())
                    .parallelize(List.of(1, 2), 2)
                    .map(row -> PythonRunner$.MODULE$
                            .runningMonitorThreads()
                            .add(new Tuple2<>(null, TaskContext.get().taskAttemptId())));

            assertThat(folded(started, 1).collect()).containsExactly(true, true);
        }
    }

    private static <T> JavaRDD<T> folded(JavaRDD<T> rows, int tasks) {
        return new OwnContextRdd<>(rows.rdd()).toJavaRDD().coalesce(tasks);
    }
}
