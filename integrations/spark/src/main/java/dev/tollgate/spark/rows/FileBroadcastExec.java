package dev.tollgate.spark.rows;

import dev.tollgate.spark.plan.Leaf;
import dev.tollgate.spark.plan.Scala;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.physical.BroadcastMode;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** The small side of a join, from files that are already at the site. Spark's own broadcast would bypass the relays. */
public final class FileBroadcastExec extends Leaf<FileBroadcastExec.Rows> {
    private static final long serialVersionUID = 1;

    /** Public, since generated code names it. The driver has the same files in its own scratch folder. */
    public static final class Rows extends Broadcast<Object> {
        private static final long serialVersionUID = 1;

        /** The tasks of one executor share a table for as long as one of them uses it. */
        private static final Map<List<RowFiles.Segment>, WeakReference<Object>> BUILT = new HashMap<>();

        private final Seq<Attribute> output;
        private final BroadcastMode mode;
        private final List<RowFiles.Segment> files;
        private final transient @Nullable List<RowFiles.Segment> driverFiles;
        private transient @Nullable Object table;

        public Rows(BroadcastExchangeExec exchange, List<RowFiles.Segment> files, List<RowFiles.Segment> driverFiles) {
            super(-1, Scala.tag(Object.class));
            output = exchange.output();
            mode = exchange.mode();
            this.files = files;
            this.driverFiles = driverFiles;
        }

        @Override
        public synchronized Object getValue() {
            if (table == null) {
                table = shared(driverFiles == null ? files : driverFiles);
            }
            return table;
        }

        private Object shared(List<RowFiles.Segment> from) {
            synchronized (BUILT) {
                BUILT.values().removeIf(built -> built.get() == null);
                WeakReference<Object> known = from.isEmpty() ? null : BUILT.get(from);
                Object built = known == null ? null : known.get();
                if (built == null) {
                    try (RowFiles.Reader rows = new RowFiles.Reader(from, output.size())) {
                        built = mode.transform(CollectionConverters.asScala(rows), Option.empty());
                    }
                    BUILT.put(from, new WeakReference<>(built));
                }
                return built;
            }
        }

        @Override
        public void doUnpersist(boolean blocking) {}

        @Override
        public void doDestroy(boolean blocking) {}
    }

    public FileBroadcastExec(Rows rows) {
        super(rows);
    }

    @Override
    public Seq<Attribute> output() {
        return value.output;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <T> Broadcast<T> doExecuteBroadcast() {
        return (Broadcast<T>) value;
    }

    @Override
    public RDD<InternalRow> doExecute() {
        throw new UnsupportedOperationException("It can only be broadcast.");
    }
}
