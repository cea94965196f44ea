package dev.tollgate.spark.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.nio.ByteBuffer;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.serializer.SerializerInstance;
import org.jspecify.annotations.Nullable;
import scala.reflect.ClassTag;

/**
 * A parent that travels as bytes, so that each partition can have a copy of its closures, as each task has in plain
 * Spark. The bytes are made at the driver, since only an accumulator that comes straight from there reports back.
 */
final class FreshParent<T> extends OneToOneDependency<T> {
    private static final long serialVersionUID = 1;

    private final transient @Nullable RDD<T> atDriver;
    private byte[] bytes = {};

    FreshParent(RDD<T> parent) {
        super(null);
        atDriver = parent;
    }

    @Override
    public RDD<T> rdd() {
        return requireNonNull(atDriver);
    }

    RDD<T> copy() {
        return serializer()
                .deserialize(ByteBuffer.wrap(bytes), Thread.currentThread().getContextClassLoader(), tag());
    }

    private synchronized void writeObject(ObjectOutputStream out) throws IOException {
        if (atDriver != null) {
            bytes = JavaUtils.bufferToArray(serializer().serialize(atDriver, tag()));
        }
        out.defaultWriteObject();
    }

    private ClassTag<RDD<T>> tag() {
        return ClassTag.apply(RDD.class);
    }

    private static SerializerInstance serializer() {
        return SparkEnv.get().closureSerializer().newInstance();
    }
}
