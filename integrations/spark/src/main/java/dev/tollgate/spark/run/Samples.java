package dev.tollgate.spark.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Lineage;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Steps;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.ExternalRDDScanExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import scala.reflect.ClassTag;

/**
 * Refuses a sample of a cache or an RDD whose rows were shuffled where plain Spark reads them by bucket, since it would pick other
 * rows. Such rows are "regrouped", and so is all that is made from them.
 */
public final class Samples {
    /** Spark notes in each RDD which of its methods the caller used. */
    private static final Set<String> METHODS =
            Set.of("sample", "takeSample", "randomSplit", "sampleByKey", "sampleByKeyExact");

    /** PySpark samples with a function of its own, whose pickle names this module. */
    private static final String PYTHON_SAMPLERS = "pyspark.rddsampler";

    private static final Set<RDD<?>> REGROUPED =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private Samples() {}

    static void noteRegrouped(RDD<?> rows) {
        REGROUPED.add(rows);
    }

    static void check(SparkPlan plan) {
        if (Plans.nodes(plan).filter(Steps::isSeeded).anyMatch(Samples::readsRegrouped)) {
            throw refusal();
        }
    }

    /** Before each job, which may end with a checkpoint that cuts the lineage. */
    public static void checkJob(Set<RDD<?>> lineage) {
        if (lineage.stream().noneMatch(REGROUPED::contains)) {
            return;
        }
        if (lineage.stream().filter(Samples::isSample).anyMatch(Samples::isRegrouped)) {
            throw refusal();
        }
        lineage.stream()
                .filter(rdd -> rdd.checkpointData().isDefined() && isRegrouped(rdd))
                .forEach(REGROUPED::add);
    }

    static boolean readsRegrouped(SparkPlan step) {
        if (step instanceof PlacedExec placed) {
            return placed.ignoresBuckets() || readsRegrouped(placed.plan());
        } else if (step instanceof InMemoryTableScanExec cached) {
            return readsRegrouped(cached.relation().cachedPlan());
        } else if (step instanceof RDDScanExec scan) {
            return isRegrouped(scan.rdd());
        } else if (step instanceof ExternalRDDScanExec<?> scan) {
            return isRegrouped(scan.rdd());
        }
        return Plans.children(step).stream().anyMatch(Samples::readsRegrouped);
    }

    private static boolean isRegrouped(RDD<?> rows) {
        return Lineage.of(rows).stream().anyMatch(REGROUPED::contains);
    }

    private static boolean isSample(RDD<?> rdd) {
        if (!(rdd instanceof PythonRDD)) {
            return rdd.scope().exists(scope -> METHODS.contains(scope.name()));
        }
        var function = (PythonFunction) Failable.get(() -> FieldUtils.readField(rdd, "func", true));
        byte[] pickle = (byte[]) function.command().toArray(ClassTag.Byte());
        return new String(pickle, ISO_8859_1).contains(PYTHON_SAMPLERS);
    }

    private static PlacementException refusal() {
        return new PlacementException("This sample would pick other rows than in plain Spark, since its cache or RDD"
                + " was made without its table's buckets. Sample in the query that reads the table, or set"
                + " spark.sql.sources.bucketing.enabled to false and make the DataFrame again.");
    }
}
