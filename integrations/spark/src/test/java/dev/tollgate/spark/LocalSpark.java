package dev.tollgate.spark;

import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;

/** Plain Spark, in the test's own process. */
public final class LocalSpark {
    private LocalSpark() {}

    public static SparkSession start(Path warehouse) {
        return SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.codegen.wholeStage", false)
                .getOrCreate();
    }
}
