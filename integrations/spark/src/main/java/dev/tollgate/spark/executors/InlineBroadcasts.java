package dev.tollgate.spark.executors;

import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.broadcast.TorrentBroadcastFactory;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;
import scala.reflect.ClassTag;

/**
 * Spark broadcasts each stage's code and each scan's Hadoop settings, and a task makes about four round trips to the driver
 * for each broadcast. At a far site that takes longer than most tasks, so these two kinds travel inside the task.
 */
public class InlineBroadcasts extends TorrentBroadcastFactory {
    /** Each task gets a copy, so larger code is left to Spark, which sends one to each executor. */
    private static final int MOST_CODE_BYTES = 128 << 10;

    private final SparkContext context;
    private @Nullable Broadcast<Map<String, String>> commonSettings;

    public InlineBroadcasts(SparkContext context) {
        this.context = context;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <T> Broadcast<T> newBroadcast(T value, boolean isLocal, long id, boolean serializedOnly, ClassTag<T> type) {
        if (value instanceof SerializableConfiguration settings
                && value.getClass() == SerializableConfiguration.class) {
            return (Broadcast<T>) new InlineSettings(id, commonSettings(), settings);
        }
        if (value instanceof byte[] bytes && isScheduler(Thread.currentThread())) {
            InlineCode code = new InlineCode(id, bytes);
            if (code.packedBytes() <= MOST_CODE_BYTES) {
                return (Broadcast<T>) code;
            }
        }
        return super.newBroadcast(value, isLocal, id, serializedOnly, type);
    }

    private boolean isScheduler(Thread thread) {
        return thread.equals(context.dagScheduler().eventProcessLoop().eventThread());
    }

    private synchronized Broadcast<Map<String, String>> commonSettings() {
        if (commonSettings == null) {
            commonSettings =
                    context.broadcast(InlineSettings.entries(context.hadoopConfiguration()), ClassTag.apply(Map.class));
        }
        return commonSettings;
    }
}
