package dev.tollgate.spark.files;

import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Scala;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.broadcast.TorrentBroadcastFactory;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.deploy.SparkHadoopUtil$;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BroadcastBlockId;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;
import scala.reflect.ClassTag;

/**
 * Refuses to list an RDD's files while the driver sees nothing in a folder that has a copy elsewhere. {@link RddFiles} cannot:
 * Spark answers for an RDD of no files without a job.
 *
 * <p>The check is a path filter. It goes into each RDD's own settings, where Spark first shows them. In the application's, it
 * would miss an RDD that has other settings, or a filter of its own.
 */
final class RddListings {
    private static final String OWN_FILTER = "tollgate.input.pathFilter.class";
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** Hadoop makes one, and gives it the RDD's settings, as each listing begins. */
    static final class Filter extends Configured implements PathFilter {
        private PathFilter own = path -> true;

        @Override
        public void setConf(@Nullable Configuration conf) {
            super.setConf(conf);
            if (conf != null) {
                folders().forEach(folders -> check(folders, conf));
                Class<? extends PathFilter> filter = conf.getClass(OWN_FILTER, null, PathFilter.class);
                if (filter != null) {
                    own = ReflectionUtils.newInstance(filter, conf);
                }
            }
        }

        @Override
        public boolean accept(Path path) {
            return own.accept(path);
        }
    }

    /** An RDD of Hadoop's old API has its paths only when it is about to list them, and then asks for credentials. */
    private static final class OldApi extends SparkHadoopUtil {
        @Override
        public void addCredentials(JobConf conf) {
            super.addCredentials(conf);
            // Its format may list without the filter. Spark's other callers are not about to list.
            if (STACK.getCallerClass() == HadoopRDD.class) {
                folders().forEach(folders -> check(folders, conf));
            }
            addFilter(conf);
        }
    }

    /** One of the new API broadcasts its settings when it is made. */
    private static final class NewApi extends TorrentBroadcastFactory {
        @Override
        public <T> Broadcast<T> newBroadcast(T value, boolean local, long id, boolean serialized, ClassTag<T> type) {
            addFilterIfSettings(value);
            return super.newBroadcast(value, local, id, serialized, type);
        }
    }

    private RddListings() {}

    static void addTo(SparkContext context) {
        Failable.run(() -> {
            if (!(SparkHadoopUtil.get() instanceof OldApi)) {
                FieldUtils.writeDeclaredStaticField(SparkHadoopUtil$.class, "instance", new OldApi(), true);
            }
            FieldUtils.writeField(context.env().broadcastManager(), "broadcastFactory", new NewApi(), true);
        });
        // An RDD may have been made before the first session.
        BlockManager blocks = context.env().blockManager();
        Scala.list(blocks.getMatchingBlockIds(id -> id instanceof BroadcastBlockId broadcast
                        && broadcast.field().isEmpty()))
                .stream()
                .flatMap(id -> Scala.list(blocks.memoryStore().getValues(id).toList()).stream())
                .forEach(values -> addFilterIfSettings(values.next()));
    }

    private static void addFilterIfSettings(Object broadcast) {
        if (broadcast instanceof SerializableConfiguration settings && settings.value() != null) {
            addFilter(settings.value());
        }
    }

    private static void addFilter(Configuration conf) {
        String own = conf.getTrimmed(FileInputFormat.PATHFILTER_CLASS);
        if (conf.get(FileInputFormat.INPUT_DIR) == null
                || Filter.class.getName().equals(own)) {
            return;
        }
        if (own == null) {
            conf.unset(OWN_FILTER);
        } else {
            conf.set(OWN_FILTER, own);
        }
        conf.setClass(FileInputFormat.PATHFILTER_CLASS, Filter.class, PathFilter.class);
    }

    private static void check(Folders folders, Configuration conf) {
        List<Path> patterns = RddFiles.patterns(conf);
        patterns.forEach(folders::checkMatchesKeptAtHome);
        patterns.stream()
                .flatMap(folders::abroadMatching)
                .distinct()
                .forEach(folder -> folders.checkVisible(folder, conf));
    }

    /** None on an executor, or in a later application that lacks the extension. */
    private static Stream<Folders> folders() {
        return Scala.list(SparkContext$.MODULE$.getActive().toList()).stream()
                .map(context -> context.dagScheduler().eventProcessLoop())
                .flatMap(queue -> queue instanceof JobGate gate ? Stream.of(gate.folders()) : Stream.empty());
    }
}
