package dev.tollgate.sparktrial;

import static org.apache.spark.sql.functions.broadcast;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;

import dev.tollgate.sparktrial.Player.Result;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.apache.commons.collections4.IteratorUtils;
import org.apache.spark.api.java.function.CoGroupFunction;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapGroupsFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoder;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.KeyValueGroupedDataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.LongAccumulator;

/** The DataFrame calls that a random program draws from. Each keeps the columns of {@link RandomSql}. */
final class RandomCalls {
    record Call<T>(String text, T function) {}

    interface Action {
        Result apply(Dataset<Row> rows) throws InterruptedException;
    }

    private static final StructType COLUMNS = StructType.fromDDL("k INT, v BIGINT, s STRING");
    private static final Encoder<Row> ROWS = Encoders.row(COLUMNS);

    /** These depend on the partitions, so they are used only on a table. */
    static final List<Call<UnaryOperator<Dataset<Row>>>> SAMPLES = List.of(
            step("sample(0.3, 11)", rows -> rows.sample(0.3, 11)),
            step("sample(true, 1.2, 5)", rows -> rows.sample(true, 1.2, 5)),
            step("randomSplit([1, 2], 9)[1]", rows -> rows.randomSplit(new double[] {1, 2}, 9)[1]),
            step("coalesce(2)", rows -> rows.coalesce(2)));

    static final List<Call<UnaryOperator<Dataset<Row>>>> STEPS = List.of(
            step("filter(lambda)", rows -> rows.filter((FilterFunction<Row>) row -> !row.isNullAt(0))),
            step("map(same)", rows -> rows.map((MapFunction<Row, Row>) row -> row, ROWS)),
            step("mapPartitions(same)", rows -> rows.mapPartitions((MapPartitionsFunction<Row, Row>) all -> all, ROWS)),
            step(
                    "flatMap(twice)",
                    rows -> rows.flatMap(
                            (FlatMapFunction<Row, Row>) row -> List.of(row, row).iterator(), ROWS)),
            step(
                    "groupByKey(s).mapGroups(count)",
                    rows -> byText(rows)
                            .mapGroups(
                                    (MapGroupsFunction<String, Row, Row>)
                                            (key, group) -> RowFactory.create(key.length(), count(group), key),
                                    ROWS)),
            step("groupBy(k).agg(sum(v), min(s))", rows -> rows.groupBy("k").agg(expr("sum(v) v"), expr("min(s) s"))),
            step(
                    "groupBy(s).pivot(k % 2).count()",
                    rows -> rows.groupBy("s")
                            .pivot(expr("k % 2"))
                            .count()
                            .selectExpr("hash(*) % 100 AS k", "1L AS v", "s")),
            step("dropDuplicates()", Dataset::dropDuplicates),
            step("na.fill(3)", rows -> rows.na().fill(3)),
            step("repartition(5)", rows -> rows.repartition(5)),
            step("repartition(k)", rows -> rows.repartition(col("k"))),
            step("repartitionByRange(2, s)", rows -> rows.repartitionByRange(2, col("s"))),
            step("sortWithinPartitions(k)", rows -> rows.sortWithinPartitions("k")),
            step("sort(k, v, s).limit(40)", rows -> ordered(rows).limit(40)),
            step("cache()", Dataset::cache),
            step("localCheckpoint()", Dataset::localCheckpoint),
            step("transform(from its RDD)", rows -> rows.sparkSession().createDataFrame(rows.javaRDD(), COLUMNS)));

    static final List<Call<BinaryOperator<Dataset<Row>>>> PAIRINGS = List.of(
            pairing("unionByName", (left, right) -> left.unionByName(right.select("s", "v", "k"))),
            pairing("exceptAll", Dataset::exceptAll),
            pairing(
                    "joinBroadcastOn(k, v)",
                    (left, right) -> left.join(
                                    broadcast(right.withColumnRenamed("s", "t")), new String[] {"k", "v"}, "left")
                            .selectExpr("k", "v", "concat_ws(' ', s, t) AS s")),
            pairing(
                    "cogroupBy(s)",
                    (left, right) -> byText(left)
                            .cogroup(
                                    byText(right),
                                    (CoGroupFunction<String, Row, Row, Row>) (key, these, those) -> List.of(
                                                    RowFactory.create((int) count(these), count(those), key))
                                            .iterator(),
                                    ROWS)));

    static final List<Call<Action>> ACTIONS = List.of(
            action("collect()", rows -> unordered(rows.collectAsList())),
            action("count(), isEmpty()", rows -> unordered(List.of(rows.count(), rows.isEmpty()))),
            action("sort(k, v, s).collect()", rows -> inOrder(ordered(rows).collectAsList())),
            action("sort(k, v, s).take(9)", rows -> inOrder(ordered(rows).takeAsList(9))),
            action(
                    "sort(k, v, s).tail(9)",
                    rows -> inOrder(List.of((Row[]) ordered(rows).tail(9)))),
            action(
                    "take(9).size()",
                    rows -> unordered(List.of(rows.takeAsList(9).size()))),
            action("sort(k, v, s).toLocalIterator()", rows -> {
                List<Row> all = new ArrayList<>();
                ordered(rows).toLocalIterator().forEachRemaining(all::add);
                return inOrder(all);
            }),
            action(
                    "sort(k, v, s).rdd.collect()",
                    rows -> inOrder(ordered(rows).javaRDD().collect())),
            action("toJSON.collect()", rows -> unordered(rows.toJSON().collectAsList())),
            action(
                    "summary(count, min, max)",
                    rows -> unordered(rows.summary("count", "min", "max").collectAsList())),
            action("foreach(add to an accumulator)", rows -> {
                LongAccumulator total = rows.sparkSession().sparkContext().longAccumulator();
                rows.foreach(
                        (ForeachFunction<Row>) row -> total.add(row.toString().hashCode()));
                return unordered(List.of(total.value()));
            }),
            action("observe(count, max(s)).collect()", rows -> {
                Observation seen = new Observation();
                rows.observe(seen, expr("count(1) n"), expr("max(s) m")).collectAsList();
                return unordered(List.of(seen.getAsJava().toString()));
            }),
            action("write.saveAsTable", rows -> written(rows, rows.write())),
            action(
                    "write.format(json).partitionBy(k % 3)",
                    rows -> written(
                            rows,
                            rows.withColumn("p", expr("k % 3"))
                                    .write()
                                    .format("json")
                                    .partitionBy("p"))),
            action(
                    "sortWithinPartitions(p).cache().write.partitionBy(p)",
                    rows -> written(
                            rows,
                            rows.withColumn("p", expr("k % 3"))
                                    .sortWithinPartitions("p")
                                    .cache()
                                    .write()
                                    .partitionBy("p"))),
            action(
                    "write.bucketBy(2, k)",
                    rows -> written(rows, rows.write().bucketBy(2, "k").sortBy("v"))),
            action("write.insertInto, twice", rows -> {
                rows.sparkSession().sql("CREATE TABLE result (k INT, v BIGINT, s STRING) USING orc");
                rows.write().insertInto("result");
                rows.filter("v > 0").write().mode("overwrite").insertInto("result");
                return unordered(rows.sparkSession().table("result").collectAsList());
            }));

    private RandomCalls() {}

    private static Result written(Dataset<Row> rows, DataFrameWriter<Row> writer) {
        writer.saveAsTable("result");
        return unordered(rows.sparkSession().table("result").collectAsList());
    }

    private static KeyValueGroupedDataset<String, Row> byText(Dataset<Row> rows) {
        return rows.groupByKey((MapFunction<Row, String>) row -> String.valueOf(row.getString(2)), Encoders.STRING());
    }

    private static long count(Iterator<Row> rows) {
        return IteratorUtils.size(rows);
    }

    private static Dataset<Row> ordered(Dataset<Row> rows) {
        return rows.sort("k", "v", "s");
    }

    private static Result inOrder(List<?> rows) {
        return Result.of("", rows, true);
    }

    private static Result unordered(List<?> rows) {
        return Result.of("", rows, false);
    }

    private static Call<UnaryOperator<Dataset<Row>>> step(String text, UnaryOperator<Dataset<Row>> function) {
        return new Call<>(text, function);
    }

    private static Call<BinaryOperator<Dataset<Row>>> pairing(String text, BinaryOperator<Dataset<Row>> function) {
        return new Call<>(text, function);
    }

    private static Call<Action> action(String text, Action function) {
        return new Call<>(text, function);
    }
}
