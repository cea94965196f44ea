package dev.tollgate.sparktrial;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Murmur3Hash;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.FileSourceStrategy;
import org.apache.spark.sql.execution.exchange.REPARTITION_BY_NUM$;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Changes what every scan of files in a session returns. */
final class ScanTampering {
    private ScanTampering() {}

    /** The same rows, in other partitions and another order. A result that this changes is left open by SQL. */
    static void reorder(SparkSession spark, int seed) {
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", seed % 2 == 0);
        replaceScans(spark, scan -> {
            if (seed == 0) {
                return scan;
            }
            SparkPlan dealt = new ShuffleExchangeExec(
                    new HashPartitioning(seq(List.of(hash(scan, -seed))), 1 + seed % 4),
                    scan,
                    REPARTITION_BY_NUM$.MODULE$,
                    Option.empty());
            SortOrder order = new SortOrder(hash(scan, seed), Ascending$.MODULE$, NullsFirst$.MODULE$, seq(List.of()));
            return new SortExec(seq(List.of(order)), false, dealt, 0);
        });
    }

    /** About one in thirty. */
    static void loseRows(SparkSession spark) {
        replaceScans(
                spark,
                scan -> new FilterExec(
                        new GreaterThan(hash(scan, 1), new Literal(-2_000_000_000, DataTypes.IntegerType)), scan));
    }

    private static void replaceScans(SparkSession spark, UnaryOperator<SparkPlan> change) {
        spark.experimental().extraStrategies_$eq(seq(List.of(new SparkStrategy() {
            @Override
            public Seq<SparkPlan> apply(LogicalPlan plan) {
                return seq(CollectionConverters.asJava(FileSourceStrategy.apply(plan)).stream()
                        .map(change)
                        .toList());
            }
        })));
    }

    private static Expression hash(SparkPlan scan, int seed) {
        return new Murmur3Hash(seq(List.copyOf(CollectionConverters.asJava(scan.output()))), seed);
    }

    private static <T> Seq<T> seq(List<T> list) {
        return CollectionConverters.asScala(list).toList();
    }
}
