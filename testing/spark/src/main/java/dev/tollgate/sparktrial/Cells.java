package dev.tollgate.sparktrial;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.sum;
import static org.apache.spark.sql.functions.udf;

import com.google.common.util.concurrent.Uninterruptibles;
import io.delta.tables.DeltaTable;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/** What a notebook can do that SQL cannot. A {@link Driver} runs one on the rows of a statement. */
enum Cells {
    /** The sizes and sums of both halves, and how many rows they share. */
    RANDOM_SPLIT {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            Dataset<Row>[] halves = spark.sql(sql).randomSplit(new double[] {0.5, 0.5}, 7);
            return Stream.of(halves[0], halves[1], halves[0].intersect(halves[1]))
                    .map(rows -> rows.agg(count("id"), sum("id")).first())
                    .toList();
        }
    },

    /** Each is a seeded sample's size and sum: of the RDD, of a checkpoint, and of a cache. */
    SAMPLE_LATER {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            List<Row> ofRdd = spark.sql(sql).javaRDD().sample(false, 0.1, 42).collect();
            Dataset<Row> cached = spark.sql(sql).cache();
            List<Row> ofCache = cached.sample(0.1, 42).collectAsList();
            cached.unpersist();
            return Stream.of(
                            ofRdd,
                            spark.sql(sql).localCheckpoint().sample(0.1, 42).collectAsList(),
                            ofCache)
                    .map(rows -> RowFactory.create(
                            rows.size(),
                            rows.stream().mapToLong(row -> row.getLong(0)).sum()))
                    .toList();
        }
    },

    SAMPLE_CHECKPOINT_AFTER_A_RUN {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            Dataset<Row> rows = spark.sql(sql);
            rows.collectAsList();
            return rows.localCheckpoint().sample(0.3, 42).orderBy("k").collectAsList();
        }
    },

    /** Each partition's number, as its task knows it, and its first ID. */
    FIRST_OF_EACH_PARTITION {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            MapPartitionsFunction<Row, String> first =
                    rows -> List.of(TaskContext.getPartitionId() + ": " + (rows.hasNext() ? rows.next() : "none"))
                            .iterator();
            return spark.sql(sql).mapPartitions(first, Encoders.STRING()).toDF().collectAsList();
        }
    },

    /** The statement may call {@code token()}, which never gives the same value twice. */
    WITH_TOKENS {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            UDF0<String> token = () -> UUID.randomUUID().toString();
            spark.udf().register("token", udf(token, DataTypes.StringType).asNondeterministic());
            return spark.sql(sql).collectAsList();
        }
    },

    INPUT_FILES {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            return Stream.of(spark.sql(sql).inputFiles())
                    .sorted()
                    .map(RowFactory::create)
                    .toList();
        }
    },

    OBSERVE {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            Observation seen = new Observation();
            long groups = spark.sql(sql)
                    .observe(seen, count(lit(1)).as("rows"), sum("id").as("ids"))
                    .groupBy("carrier")
                    .count()
                    .collectAsList()
                    .size();
            try {
                return List.of(RowFactory.create(groups, Await.result(seen.future(), Duration.apply("30s"))));
            } catch (InterruptedException | TimeoutException never) {
                throw new IllegalStateException("The observation never came.", never);
            }
        }
    },

    /** Writes a folder for each carrier, from a cache that is already in that order. */
    WRITE_SORTED_CACHE {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            String folder = spark.conf().get(FOLDER) + "/" + UUID.randomUUID();
            Dataset<Row> sorted = spark.sql(sql).sortWithinPartitions("carrier").cache();
            sorted.write().partitionBy("carrier").parquet(folder);
            return spark.read()
                    .parquet(folder)
                    .groupBy("carrier")
                    .agg(sum("id"))
                    .orderBy(col("carrier"))
                    .collectAsList();
        }
    },

    CACHE_TWO_COPIES {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            return spark.sql(sql).persist(StorageLevel.MEMORY_ONLY_2()).collectAsList();
        }
    },

    OVERWRITE_SAVED_TABLE {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().mode("overwrite").partitionBy("carrier").saveAsTable("mine.saved");
            return List.of();
        }
    },

    OVERWRITE_THEIR_TABLE {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().mode("overwrite").saveAsTable("theirs.saved");
            return List.of();
        }
    },

    /** To a folder that must not exist yet. */
    WRITE_NEW_FOLDER {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().parquet(spark.conf().get(FOLDER) + "/new");
            return List.of();
        }
    },

    OVERWRITE_SAVED_TABLE_BY_JDBC {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().format("jdbc").mode("overwrite").saveAsTable("mine.saved");
            return List.of();
        }
    },

    OVERWRITE_VIEW {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().mode("overwrite").saveAsTable("mine.viewed");
            return List.of();
        }
    },

    OVERWRITE_BY_JDBC {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sql(sql).write().mode("overwrite").jdbc("jdbc:none:", "t", new java.util.Properties());
            return List.of();
        }
    },

    /** This and the next four take a path in place of a statement. */
    LOAD_ORC {
        @Override
        List<Row> run(SparkSession spark, String path) {
            return spark.read().orc(path).groupBy().count().collectAsList();
        }
    },

    TEXT_FILE {
        @Override
        List<Row> run(SparkSession spark, String path) {
            return List.of(
                    RowFactory.create(context(spark).textFile(path).distinct().count()));
        }
    },

    BINARY_FILES {
        @Override
        List<Row> run(SparkSession spark, String path) {
            return List.of(RowFactory.create(context(spark)
                    .binaryFiles(path)
                    .map(file -> file._2().toArray().length)
                    .reduce(Integer::sum)));
        }
    },

    NEW_HADOOP_FILE {
        @Override
        List<Row> run(SparkSession spark, String path) {
            JavaSparkContext context = context(spark);
            return List.of(RowFactory.create(context.newAPIHadoopFile(
                            path, TextInputFormat.class, LongWritable.class, Text.class, context.hadoopConfiguration())
                    .count()));
        }
    },

    TEXT_FILE_AS_TABLE {
        @Override
        List<Row> run(SparkSession spark, String path) {
            return spark.createDataset(context(spark).textFile(path).rdd(), Encoders.STRING())
                    .agg(sum("value"))
                    .collectAsList();
        }
    },

    /** It takes the path of a Parquet table. */
    CONVERT_TO_DELTA {
        @Override
        List<Row> run(SparkSession spark, String path) {
            return List.of(RowFactory.create(DeltaTable.convertToDelta(spark, "parquet.`" + path + "`")
                    .toDF()
                    .count()));
        }
    },

    /** It reads no table. */
    SHUFFLE_NUMBERS {
        @Override
        List<Row> run(SparkSession spark, String none) {
            return sumsByRest(
                    context(spark).parallelize(LongStream.range(0, 100).boxed().toList(), 20));
        }
    },

    SHUFFLE_ROWS {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            return sumsByRest(spark.sql(sql).javaRDD().map(row -> row.getLong(0)));
        }
    },

    /** Each use of one statement counts the same DataFrame's RDD. */
    COUNT_KEPT_RDD {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            return List.of(RowFactory.create(
                    KEPT.computeIfAbsent(sql, spark::sql).rdd().count()));
        }
    },

    COLLECT_KEPT {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            return KEPT.computeIfAbsent(sql, spark::sql).collectAsList();
        }
    },

    /** It takes a folder, in which its task marks its beginning and its end. It swallows interruptions. */
    SLOW_FOREACH {
        @Override
        List<Row> run(SparkSession spark, String marks) {
            spark.range(0, 200_000, 1, 1).toDF().foreach((ForeachFunction<Row>) row -> {
                if (new File(marks, "began").createNewFile()) {
                    TaskContext.get().addTaskCompletionListener((TaskCompletionListener)
                            task -> Failable.run(() -> new File(marks, "ended").createNewFile()));
                }
                Uninterruptibles.sleepUninterruptibly(10, TimeUnit.MILLISECONDS);
                Thread.interrupted();
            });
            return List.of();
        }
    },

    /** It takes a file, which stalls a listener for as long as it exists. It adds a line when it has written a row. */
    WRITE_WITH_A_STALLED_LISTENER {
        @Override
        List<Row> run(SparkSession spark, String stall) {
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onJobStart(SparkListenerJobStart start) {
                    while (new File(stall).exists()) {
                        Uninterruptibles.sleepUninterruptibly(10, TimeUnit.MILLISECONDS);
                    }
                }
            });
            spark.sql("INSERT INTO heavy VALUES (1, 1, 1, 'ant')");
            Failable.run(() -> Files.writeString(Path.of(stall), "written\n"));
            return List.of();
        }
    },

    /** Tries several ways to change a file, on the driver and in a task, and gives what became of each. */
    CHANGE_BY_OWN_CODE {
        @Override
        List<Row> run(SparkSession spark, String file) {
            List<String> outcomes = new ArrayList<>(Copies.tryToChange(file));
            outcomes.addAll(context(spark)
                    .parallelize(List.of(file), 1)
                    .flatMap(name -> Copies.tryToChange(name).iterator())
                    .collect());
            return outcomes.stream().map(RowFactory::create).toList();
        }
    },

    IN_A_GROUP {
        @Override
        List<Row> run(SparkSession spark, String sql) {
            spark.sparkContext().setJobGroup(name(), sql, false);
            return List.of(RowFactory.create(spark.sql(sql).collectAsList().size()));
        }
    },

    CANCEL_THE_GROUP {
        @Override
        List<Row> run(SparkSession spark, String none) {
            spark.sparkContext().cancelJobGroup(IN_A_GROUP.name());
            return List.of();
        }
    };

    /** The setting that names where cells may write. */
    static final String FOLDER = "spark.trial.folder";

    static final String PREFIX = "cell ";

    private static final Map<String, Dataset<Row>> KEPT = new ConcurrentHashMap<>();

    abstract List<Row> run(SparkSession spark, String sql);

    /** What to send to a driver. */
    String of(String sql) {
        return PREFIX + name() + " " + sql;
    }

    private static List<Row> sumsByRest(JavaRDD<Long> numbers) {
        return numbers
                .mapToPair(number -> new Tuple2<>(number % 3, number))
                .reduceByKey(Long::sum, 20)
                .collect()
                .stream()
                .map(sum -> RowFactory.create(sum._1(), sum._2()))
                .toList();
    }

    private static JavaSparkContext context(SparkSession spark) {
        return JavaSparkContext.fromSparkContext(spark.sparkContext());
    }

    static List<Row> answer(SparkSession spark, String request) {
        String[] words = request.split(" ", 3);
        return valueOf(words[1]).run(spark, words[2]);
    }
}
