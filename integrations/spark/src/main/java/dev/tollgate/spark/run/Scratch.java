package dev.tollgate.spark.run;

import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.relay.RelayClient;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.ThreadUtils;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.util.Try;

/** One statement's files between its fragments. A file has the same name in every site's scratch folder. */
final class Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

    static final int COPIES_AT_ONCE = 8;

    /** A job that deletes keeps a far slot for a round trip, which would otherwise be a large part of a busy application's load. */
    private static final Duration BETWEEN_DELETIONS = Duration.ofSeconds(3);

    private final Application application;
    final Settings.Site home;
    private final ScratchOwner owner;
    private final String folder;
    private final Set<String> sitesUsed = ConcurrentHashMap.newKeySet();

    Scratch(Application application) {
        this.application = application;
        home = application.settings.site(application.settings.home());
        owner = application.scratchOwner;
        folder = owner.newFolder();
    }

    static List<RowFiles.Segment> segments(Settings.Site site, List<Work.Output> outputs) {
        return outputs.stream()
                .flatMap(output -> RowFiles.segments(Path.of(site.scratch(), output.file()), output.lengths()).stream())
                .toList();
    }

    Path atHome(Work.Output output) {
        return Path.of(home.scratch(), output.file());
    }

    /** Each attempt at a task writes a file of its own. */
    List<Work.Output> write(
            RDD<Iterator<InternalRow>> partitions, StructType schema, Settings.Site site, Traffic.Report afterTask) {
        sitesUsed.add(site.name());
        String own = folder;
        ScratchOwner driver = owner;
        return partitions
                .toJavaRDD()
                .mapPartitions(lane -> {
                    driver.deleteWhenItEnds(site.scratch());
                    String file = own + "/" + UUID.randomUUID();
                    List<Long> lengths = RowFiles.write(lane, schema, Path.of(site.scratch(), file));
                    afterTask.send();
                    // Spark may send the result with Kryo, which cannot rebuild a record.
                    return List.of(Utils.serialize(new Work.Output(site.name(), file, lengths)))
                            .iterator();
                })
                .collect()
                .stream()
                .map(bytes -> Utils.<Work.Output>deserialize(bytes, Work.class.getClassLoader()))
                .toList();
    }

    /** Has a task at that site fetch the files, which are given by their names. */
    void copy(Map<String, RelayClient> files, Pin to, Traffic.Report afterTask) {
        sitesUsed.add(to.site().name());
        String scratch = to.site().scratch();
        ScratchOwner driver = owner;
        once(to).foreach(unused -> {
            driver.deleteWhenItEnds(scratch);
            TaskContext task = TaskContext.get();
            List<Try<Boolean>> copies = Scala.list(ThreadUtils.parmap(
                    Scala.seq(List.copyOf(files.entrySet())),
                    "tollgate-copies",
                    COPIES_AT_ONCE,
                    file -> Try.apply(() -> copyOnce(task, file.getValue(), Path.of(scratch, file.getKey())))));
            copies.forEach(Try::get);
            afterTask.send();
        });
    }

    private static boolean copyOnce(TaskContext task, RelayClient from, Path file) {
        TaskContext$.MODULE$.setTaskContext(task); // So that a killed task does not try again.
        try {
            if (!Files.exists(file)) {
                from.copyTo(file);
            }
            return true;
        } catch (IOException fault) {
            throw ExceptionUtils.asRuntimeException(fault);
        }
    }

    /** By jobs that the statement's cancellation does not reach. */
    void deleteAbroad() {
        for (String site : sitesUsed) {
            if (!site.equals(home.name())) {
                Queue<String> due = application.dueForDeletion(site);
                due.add(folder);
                application.inBackground(() -> deleteAll(site, due));
            }
        }
    }

    /** One job at a time at each site, so that a busy application deletes many statements' files in one. */
    private void deleteAll(String site, Queue<String> due) {
        synchronized (due) {
            List<String> folders =
                    Stream.generate(due::poll).takeWhile(Objects::nonNull).toList();
            if (folders.isEmpty()) {
                return;
            }
            application.context.clearJobTags();
            application.context.clearJobGroup();
            String scratch = application.settings.site(site).scratch();
            ScratchOwner driver = owner;
            try {
                Pin pin = application.executors.pins().pin(site, 1);
                Slots.forChore(application.context, pin, () -> {
                    once(pin).foreach(unused -> folders.forEach(own -> driver.delete(scratch, own)));
                    return true;
                });
            } catch (Exception fault) {
                LOG.warn("Cannot delete {} at {} now: {}", folders, site, fault.getMessage());
                due.addAll(folders); // For the next statement that ends there.
            }
            if (application.runningQueries.get() > 1) {
                LockSupport.parkNanos(BETWEEN_DELETIONS.toNanos());
            }
        }
    }

    void deleteAtHome() {
        owner.delete(home.scratch(), folder);
    }

    private JavaRDD<Integer> once(Pin pin) {
        RDD<Integer> one = new JavaSparkContext(application.context)
                .parallelize(List.of(0), 1)
                .rdd();
        return new PinnedRdd<>(one, pin).toJavaRDD();
    }
}
