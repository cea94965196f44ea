package dev.tollgate.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private static JavaRDD<Integer> folded(JavaRDD<Integer> rows, int tasks) {
        return new OwnContextRdd<>(rows.rdd()).toJavaRDD().coalesce(tasks);
    }
}
