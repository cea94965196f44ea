package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.scheduler.Task;
import org.apache.spark.scheduler.TaskDescription;
import org.apache.spark.serializer.SerializerInstance;

/** A task on its way to an executor. Unpacking it there gives Spark's own task, and puts that under the {@link TaskWatch}. */
final class LeasedTask implements Serializable {
    private static final long serialVersionUID = 1;

    private final byte[] task;
    private final String slots;
    private final Duration timeLeft;

    private LeasedTask(byte[] task, String slots) {
        this.task = task;
        this.slots = slots;
        timeLeft = Slots.timeLeft(slots);
    }

    static TaskDescription wrap(TaskDescription plain, String slots) {
        ByteBuffer leased = serializer()
                .serialize(
                        new LeasedTask(JavaUtils.bufferToArray(plain.serializedTask()), slots),
                        Scala.tag(LeasedTask.class));
        return new TaskDescription(
                plain.taskId(),
                plain.attemptNumber(),
                plain.executorId(),
                plain.name(),
                plain.index(),
                plain.partitionId(),
                plain.artifacts(),
                plain.properties(),
                plain.cpus(),
                plain.resources(),
                leased);
    }

    private Object readResolve() {
        Object own = serializer()
                .deserialize(
                        ByteBuffer.wrap(task), Thread.currentThread().getContextClassLoader(), Scala.tag(Object.class));
        TaskWatch.add((Task<?>) own, slots, timeLeft);
        return own;
    }

    private static SerializerInstance serializer() {
        return SparkEnv.get().closureSerializer().newInstance();
    }
}
