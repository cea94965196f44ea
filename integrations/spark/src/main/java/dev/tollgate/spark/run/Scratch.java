package dev.tollgate.spark.run;

import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.relay.RelayClient;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One statement's files between its fragments. A file has the same name in every site's scratch folder. */
final class Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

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
    List<Work.Output> write(RDD<Iterator<InternalRow>> partitions, StructType schema, Settings.Site site) {
        sitesUsed.add(site.name());
        String own = folder;
        ScratchOwner driver = owner;
        return partitions
                .toJavaRDD()
                .mapPartitions(lane -> {
                    driver.deleteWhenItEnds(site.scratch());
                    String file = own + "/" + UUID.randomUUID();
                    List<Long> lengths = RowFiles.write(lane, schema, Path.of(site.scratch(), file));
                    // Spark may send the result with Kryo, which cannot rebuild a record.
                    return List.of(Utils.serialize(new Work.Output(site.name(), file, lengths)))
                            .iterator();
                })
                .collect()
                .stream()
                .map(bytes -> Utils.<Work.Output>deserialize(bytes, Work.class.getClassLoader()))
                .toList();
    }

    /** Has a task at that site fetch the files. */
    void copy(List<Work.Output> outputs, RelayClient from, Pin to) {
        sitesUsed.add(to.site().name());
        String scratch = to.site().scratch();
        ScratchOwner driver = owner;
        once(to).foreach(unused -> {
            driver.deleteWhenItEnds(scratch);
            for (Work.Output output : outputs) {
                Path file = Path.of(scratch, output.file());
                if (output.bytes() > 0 && !Files.exists(file)) {
                    from.at(output.file()).copyTo(file);
                }
            }
        });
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
