package dev.tollgate.spark;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One query's files between its fragments. A file has the same name in every site's scratch folder. */
final class Scratch {
    private static final String PREFIX = "query-";

    /** The files of a driver that died are deleted at this age. */
    private static final Duration ORPHAN_AGE = Duration.ofDays(7);

    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

    private final SparkContext context;
    private final Settings.Site home;
    private final String folder = PREFIX + UUID.randomUUID();
    private final Map<String, Pin> used = new ConcurrentHashMap<>();

    Scratch(SparkContext context, Settings.Site home) {
        this.context = context;
        this.home = home;
    }

    static List<String> paths(Settings.Site site, List<String> files) {
        return files.stream()
                .map(file -> Path.of(site.scratch(), file).toString())
                .toList();
    }

    List<String> atHome(List<String> files) {
        return paths(home, files);
    }

    void willUse(Pin pin) {
        used.put(pin.site().name(), pin);
    }

    /** Each attempt at a task writes a file of its own. */
    List<Work.Output> write(RDD<InternalRow> rows, StructType schema, Settings.Site site) {
        String own = folder;
        return JavaRDD.fromRDD(rows, rows.elementClassTag())
                .mapPartitions(lane -> {
                    String file = own + "/" + UUID.randomUUID();
                    long bytes = RowFiles.write(lane, schema, Path.of(site.scratch(), file));
                    return List.of(new Work.Output(site.name(), file, bytes)).iterator();
                })
                .collect();
    }

    /** Has a task at that site fetch the files. */
    void copy(List<String> files, Relay from, Pin to) {
        String scratch = to.site().scratch();
        once(to).foreach(unused -> {
            for (String file : files) {
                if (!Files.exists(Path.of(scratch, file))) {
                    from.at(file).copyTo(Path.of(scratch, file));
                }
            }
        });
    }

    void deleteAbroad(Map<String, List<String>> hostsBySite) {
        String own = folder;
        for (Pin pin : used.values()) {
            if (!pin.site().equals(home) && hostsBySite.containsKey(pin.site().name())) {
                String scratch = pin.site().scratch();
                try {
                    once(pin).foreach(unused -> delete(scratch, own));
                } catch (Exception fault) {
                    LOG.warn("Cannot delete {} at {}: {}", own, pin.site().name(), fault.getMessage());
                }
            }
        }
    }

    void deleteAtHome() {
        delete(home.scratch(), folder);
    }

    private JavaRDD<Integer> once(Pin pin) {
        RDD<Integer> one =
                new JavaSparkContext(context).parallelize(List.of(0), 1).rdd();
        return JavaRDD.fromRDD(new PinnedRdd<>(one, pin, null), one.elementClassTag());
    }

    private static void delete(String scratch, String own) {
        long orphanedMs = System.currentTimeMillis() - ORPHAN_AGE.toMillis();
        java.io.File[] stale = Path.of(scratch)
                .toFile()
                .listFiles(file -> file.getName().equals(own)
                        || (file.getName().startsWith(PREFIX) && file.lastModified() < orphanedMs));
        Stream.ofNullable(stale).flatMap(Stream::of).forEach(FileUtils::deleteQuietly);
    }
}
