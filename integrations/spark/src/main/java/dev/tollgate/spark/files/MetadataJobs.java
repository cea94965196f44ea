package dev.tollgate.spark.files;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.run.Application;
import dev.tollgate.spark.settings.Settings;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.rdd.ParallelCollectionPartition;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.JobSubmitted;
import org.apache.spark.sql.execution.command.RepairTableCommand;
import org.apache.spark.sql.execution.datasources.SchemaMergeUtils$;
import org.apache.spark.util.HadoopFSUtils$;
import org.apache.spark.util.ThreadUtils;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Runs the jobs by which Spark lists folders and reads footers. Spark would send them to any executor, which may not be
 * allowed to read a footer, and takes a folder that it cannot see for an empty one. The driver sees every folder, so it
 * does the work itself. A footer that may not reach it is read where it is kept.
 */
record MetadataJobs(SparkContext context, Settings settings) {
    /** Each of these collects a function of a list of paths. */
    private static final Set<Class<?>> CALLERS =
            Set.of(SchemaMergeUtils$.class, HadoopFSUtils$.class, RepairTableCommand.class);

    /** They wait for the file system, and need little processor time. */
    private static final int THREADS = 32;

    /** At a site, they have no reserved cores. */
    private static final int TASKS = 2;

    /** The job's function of one of its paths. {@code order} is that path's place in the job. */
    private record Piece(RDD<Object> job, int partition, int order, Object path) implements Serializable {
        /** A footer comes as a file's name and length. A folder to list comes as a path, and its names may go anywhere. */
        Optional<Path> footer() {
            return path instanceof Tuple2<?, ?> file ? Optional.of(new Path((String) file._1())) : Optional.empty();
        }

        List<Object> compute() {
            var one = new ParallelCollectionPartition<>(
                    job.id(), partition, Scala.seq(List.of(path)), Scala.tag(Object.class));
            return new ArrayList<>(
                    Scala.list(job.iterator(one, TaskContext$.MODULE$.empty()).toList()));
        }
    }

    /** False if it is another kind of job. */
    @SuppressWarnings("unchecked")
    boolean runInPlaceOf(JobSubmitted job) {
        if (!isOne(job.finalRDD())) {
            return false;
        }
        RDD<Object> rdd = (RDD<Object>) job.finalRDD();
        List<Piece> pieces = new ArrayList<>();
        for (int partition : job.partitions()) {
            for (Object path : Scala.list(((ParallelCollectionPartition<?>) rdd.partitions()[partition]).values())) {
                pieces.add(new Piece(rdd, partition, pieces.size(), path));
            }
        }
        Map<Integer, List<Object>> byPartition = new HashMap<>();
        compute(pieces)
                .forEach((order, results) -> byPartition
                        .computeIfAbsent(pieces.get(order).partition(), any -> new ArrayList<>())
                        .addAll(results));
        for (int i = 0; i < job.partitions().length; i++) {
            List<Object> results = byPartition.getOrDefault(job.partitions()[i], List.of());
            job.listener()
                    .taskSucceeded(
                            i,
                            job.func()
                                    .apply(
                                            TaskContext$.MODULE$.empty(),
                                            CollectionConverters.asScala(results.iterator())));
        }
        return true;
    }

    private static boolean isOne(RDD<?> rdd) {
        return rdd instanceof MapPartitionsRDD<?, ?> mapped
                && mapped.prev() instanceof ParallelCollectionRDD
                && StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                        .walk(frames -> frames.anyMatch(frame -> CALLERS.contains(frame.getDeclaringClass())));
    }

    /** By each piece's order. */
    private Map<Integer, List<Object>> compute(List<Piece> pieces) {

        Map<Integer, List<Object>> results = new TreeMap<>();
        pieces.stream().collect(Collectors.groupingBy(this::barredFromDriver)).forEach((folder, own) -> {
            List<List<Object>> done = folder.isPresent() ? whereKept(folder.get(), own) : inDriver(own);
            IntStream.range(0, own.size()).forEach(i -> results.put(own.get(i).order(), done.get(i)));
        });
        return results;
    }

    /** The file's own folder, or one to which a link leads. */
    private Optional<Folder> barredFromDriver(Piece piece) {
        return piece.footer().stream()
                .flatMap(file -> Stream.concat(
                        settings.folders().enclosing(file).stream(),
                        settings.folders().residencyUnder(file).sources().stream()))
                .filter(folder -> !Residency.of(folder).allows(settings.home()))
                .findFirst();
    }

    private static List<List<Object>> inDriver(List<Piece> pieces) {
        ExecutorService pool = ThreadUtils.newDaemonFixedThreadPool(THREADS, "tollgate-files");
        try {
            List<Future<List<Object>>> started =
                    pieces.stream().map(piece -> pool.submit(piece::compute)).toList();
            List<List<Object>> results = new ArrayList<>();
            for (Future<List<Object>> piece : started) {
                results.add(piece.get());
            }
            return results;
        } catch (ExecutionException failed) {
            throw ExceptionUtils.asRuntimeException(requireNonNull(failed.getCause()));
        } catch (InterruptedException fault) {
            throw new PlacementException("The query was interrupted.", fault);
        } finally {
            pool.shutdownNow();
        }
    }

    private List<List<Object>> whereKept(Folder folder, List<Piece> pieces) {
        Executors executors = Application.of(context).executors;
        Executors.Pins pins = executors.pins();
        // The pieces go with the function, since Kryo could not send them as data.
        RDD<List<Object>> results = JavaSparkContext.fromSparkContext(context)
                .parallelize(IntStream.range(0, pieces.size()).boxed().toList(), pieces.size())
                .map(i -> pieces.get(i).compute())
                .rdd();
        while (true) {
            Residency rows = Residency.of(folder);
            Set<String> present = executors.awaitCores().keySet();
            String site = folder.sites().stream()
                    .filter(kept -> rows.allows(kept) && present.contains(kept))
                    .findFirst()
                    .orElseThrow(
                            () -> new PlacementException(
                                    rows
                                            + " No executor takes tasks at such a site that keeps them, so their schema cannot be read."));
            try {
                Pin pin = pins.pin(site, TASKS);
                return Slots.forChore(
                        context,
                        pin,
                        () -> new PinnedRdd<>(results, pin).toJavaRDD().collect());
            } catch (Exception fault) {
                if (!pins.lostAny()) {
                    throw fault;
                }
            }
        }
    }
}
