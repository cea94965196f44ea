package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.Player.Result;
import dev.tollgate.sparktrial.RandomCalls.Call;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;

/** One seed's settings, and its SQL statement if the seed is even, or else its DataFrame calls. */
final class RandomProgram {
    /** Those that change a plan. Some try to switch on what the extension switches off. */
    private static final List<String> SETTINGS = List.of(
            "spark.sql.autoBroadcastJoinThreshold=-1",
            "spark.sql.autoBroadcastJoinThreshold=10m",
            "spark.sql.join.preferSortMergeJoin=false",
            "spark.sql.shuffle.partitions=1",
            "spark.sql.shuffle.partitions=7",
            "spark.sql.files.maxPartitionBytes=1500",
            "spark.sql.files.openCostInBytes=0",
            "spark.sql.codegen.wholeStage=false",
            "spark.sql.exchange.reuse=false",
            "spark.sql.execution.topKSortFallbackThreshold=1",
            "spark.sql.parquet.enableVectorizedReader=false",
            "spark.sql.optimizer.plannedWrite.enabled=false",
            "spark.sql.adaptive.enabled=true",
            "spark.sql.optimizer.dynamicPartitionPruning.enabled=true",
            "spark.sql.ansi.enabled=false");

    private final SparkSession spark;
    private final long seed;
    private final Random random;
    private final RandomSql sql;
    private final StringBuilder text;

    /** It writes what it runs into {@code text}. */
    RandomProgram(SparkSession spark, Path lake, long seed, StringBuilder text) {
        this.spark = spark;
        this.seed = seed;
        this.text = text;
        // Random's first numbers are nearly the same for neighbouring seeds.
        random = new Random(new SplittableRandom(seed).nextLong());
        sql = new RandomSql(random, lake, table -> spark.sql(table.definition(lake)));
        MarkedTables.all().stream()
                .filter(MarkedTables.Table::reachesDriver)
                .forEach(table -> spark.sql(table.definition(lake)));
        spark.udf().register("twice", (UDF1<Long, Long>) v -> v == null ? null : 2 * v, DataTypes.LongType);
        spark.udf()
                .register(
                        "anything",
                        functions
                                .udf((UDF0<String>) () -> UUID.randomUUID().toString(), DataTypes.StringType)
                                .asNondeterministic());
    }

    Result run() throws InterruptedException {
        text.setLength(0);
        for (int count = random.nextInt(3); count > 0; count--) {
            spark.sql(noted("SET " + sql.pick(SETTINGS), ";\n"));
        }
        if (seed % 2 == 0) {
            String query = sql.query(1 + random.nextInt(3));
            return Player.sql(
                    spark, noted(random.nextBoolean() ? query : "SELECT * FROM (" + query + ") ORDER BY ALL", ""));
        }
        Dataset<Row> rows = frame(1 + random.nextInt(3));
        return call(RandomCalls.ACTIONS).apply(rows);
    }

    private Dataset<Row> frame(int steps) {
        if (steps == 0) {
            if (random.nextInt(3) > 0) {
                text.append("sql(");
                return spark.sql(noted(sql.query(random.nextInt(2)), ")"));
            }
            Dataset<Row> table = spark.table(noted(sql.table(), "")).select("k", "v", "s");
            return random.nextBoolean() ? table : call(RandomCalls.SAMPLES).apply(table);
        }
        Dataset<Row> rows = frame(steps - 1);
        if (random.nextInt(5) > 0) {
            return call(RandomCalls.STEPS).apply(rows);
        }
        var pairing = call(RandomCalls.PAIRINGS);
        text.append("(");
        Dataset<Row> other = frame(random.nextInt(steps));
        text.append(")");
        return pairing.apply(rows, other);
    }

    private <T> T call(List<Call<T>> calls) {
        Call<T> call = sql.pick(calls);
        text.append('.').append(call.text());
        return call.function();
    }

    private String noted(String part, String ending) {
        text.append(part).append(ending);
        return part;
    }
}
