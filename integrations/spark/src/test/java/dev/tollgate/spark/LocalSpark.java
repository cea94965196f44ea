package dev.tollgate.spark;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import scala.runtime.BoxedUnit;

/** Plain Spark, in the test's own process. */
public final class LocalSpark {
    private LocalSpark() {}

    public static SparkSession start(Path warehouse) {
        return start(warehouse, none -> {});
    }

    public static SparkSession start(Path warehouse, Consumer<SparkSessionExtensions> rules) {
        return SparkSession.builder()
                .withExtensions(extensions -> {
                    rules.accept(extensions);
                    return BoxedUnit.UNIT;
                })
                .master("local[4]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.codegen.wholeStage", false)
                .getOrCreate();
    }
}
