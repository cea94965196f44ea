package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.InlineBroadcasts;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Scala;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.FileInputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.deploy.SparkHadoopUtil$;
import org.apache.spark.internal.io.HadoopMapRedWriteConfigUtil;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BroadcastBlockId;
import org.apache.spark.util.SerializableConfiguration;
import scala.reflect.ClassTag;

/**
 * Checks an RDD's paths before it lists them. Spark answers for an RDD of no files without a job, so {@link RddFiles} would never
 * see one that took an unmounted copy for an empty folder. Nor does Spark show anyone a listing's result.
 */
final class RddListings {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** An RDD of Hadoop's old API has its paths only when it is about to list them, and then asks for credentials. */
    private static final class OldApi extends SparkHadoopUtil {
        @Override
        public void addCredentials(JobConf conf) {
            super.addCredentials(conf);
            if (STACK.getCallerClass() == HadoopRDD.class) {
                check(conf);
            } else if (STACK.getCallerClass() == HadoopMapRedWriteConfigUtil.class) {
                // So does a write of that API, before it makes its folder.
                folders().forEach(folders -> RddWrite.of(conf).ifPresent(write -> write.check(folders)));
            }
        }
    }

    /** One of the new API broadcasts its settings when it is made. Spark has one factory, so this is the inlining one too. */
    private static final class NewApi extends InlineBroadcasts {
        NewApi(SparkContext context) {
            super(context);
        }

        @Override
        public <T> Broadcast<T> newBroadcast(T value, boolean local, long id, boolean serialized, ClassTag<T> type) {
            if (value instanceof SerializableConfiguration settings
                    && STACK.walk(
                            frames -> frames.anyMatch(frame -> frame.getDeclaringClass() == NewHadoopRDD.class))) {
                check(settings.value());
            }
            return super.newBroadcast(value, local, id, serialized, type);
        }
    }

    private RddListings() {}

    static void addTo(SparkContext context) {
        if (hasRddOfFiles(context.env().blockManager())) {
            throw new PlacementException(
                    "This application made an RDD of files before its first SparkSession, so Tollgate"
                            + " could not check which files it has. Start the SparkSession first.");
        }
        Failable.run(() -> {
            if (!(SparkHadoopUtil.get() instanceof OldApi)) {
                FieldUtils.writeDeclaredStaticField(SparkHadoopUtil$.class, "instance", new OldApi(), true);
            }
            FieldUtils.writeField(context.env().broadcastManager(), "broadcastFactory", new NewApi(context), true);
        });
    }

    /** Spark keeps no list of RDDs, but each of files has broadcast its Hadoop settings. */
    private static boolean hasRddOfFiles(BlockManager blocks) {
        return Scala.list(blocks.getMatchingBlockIds(id -> id instanceof BroadcastBlockId broadcast
                        && broadcast.field().isEmpty()))
                .stream()
                .flatMap(id -> Scala.list(blocks.getLocalValues(id).toList()).stream())
                .anyMatch(block -> block.data().toList().head() instanceof SerializableConfiguration);
    }

    private static void check(Configuration conf) {
        folders()
                .forEach(folders -> Stream.of(FileInputFormat.getInputPaths(new JobConf(conf)))
                        .forEach(path -> folders.checkRddPath(Plans.qualified(path, conf), conf)));
    }

    /** None on an executor, or in a later application that lacks the extension. */
    private static Stream<Folders> folders() {
        return Scala.list(SparkContext$.MODULE$.getActive().toList()).stream()
                .map(context -> context.dagScheduler().eventProcessLoop())
                .flatMap(queue -> queue instanceof JobGate gate ? Stream.of(gate.folders()) : Stream.empty());
    }
}
