package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkEnv;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;

/** A scan's Hadoop settings. They are over a thousand, so it carries only how they differ from the application's. */
final class InlineSettings extends Broadcast<SerializableConfiguration> {
    private static final long serialVersionUID = 1;

    private final Broadcast<Map<String, String>> common;
    private final Map<String, String> changed;
    private final Set<String> removed;
    private transient @Nullable SerializableConfiguration whole;

    InlineSettings(long id, Broadcast<Map<String, String>> common, SerializableConfiguration whole) {
        super(id, Scala.tag(SerializableConfiguration.class));
        this.common = common;
        this.whole = whole;
        changed = entries(whole.value());
        removed = new HashSet<>(common.value().keySet());
        removed.removeAll(changed.keySet());
        common.value().forEach(changed::remove);
    }

    static Map<String, String> entries(Configuration settings) {
        Map<String, String> entries = new HashMap<>();
        settings.forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
        return entries;
    }

    /** An executor's tasks share the value, in the cache that Spark's own broadcasts use. */
    @Override
    public synchronized SerializableConfiguration getValue() {
        if (whole == null) {
            var shared = SparkEnv.get().broadcastManager().cachedValues();
            whole = shared.get(id()) instanceof SerializableConfiguration known ? known : rebuilt();
            shared.put(id(), whole);
        }
        return whole;
    }

    private SerializableConfiguration rebuilt() {
        Map<String, String> entries = new HashMap<>(common.value());
        entries.keySet().removeAll(removed);
        entries.putAll(changed);
        Configuration settings = new Configuration(false);
        entries.forEach(settings::set);
        return new SerializableConfiguration(settings);
    }

    @Override
    public void doUnpersist(boolean blocking) {}

    @Override
    public void doDestroy(boolean blocking) {}
}
