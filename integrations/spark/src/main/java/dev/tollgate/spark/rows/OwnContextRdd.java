package dev.tollgate.spark.rows;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.TaskContextImpl;
import org.apache.spark.api.python.PythonRunner$;
import org.apache.spark.rdd.RDD;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.util.TaskCompletionListener;
import org.apache.spark.util.TaskFailureListener;
import scala.Option;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;

/**
 * Gives each partition a context and closures of its own, though one task computes several. Code then sees the partition's number as
 * in plain Spark, and what it holds is freed when the partition ends.
 */
public final class OwnContextRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    private static final class Context extends TaskContextImpl {
        private static final long serialVersionUID = 1;

        private final TaskContext task;

        Context(TaskContext task, int partition, int partitions) {
            super(
                    task.stageId(),
                    task.stageAttemptNumber(),
                    partition,
                    task.taskAttemptId(),
                    task.attemptNumber(),
                    partitions,
                    task.taskMemoryManager(),
                    task.getLocalProperties(),
                    SparkEnv.get().metricsSystem(),
                    task.taskMetrics(),
                    task.cpus(),
                    task.resources());
            this.task = task;
        }

        @Override
        public boolean isInterrupted() {
            return task.isInterrupted();
        }

        @Override
        public void killTaskIfInterrupted() {
            task.killTaskIfInterrupted();
        }

        @Override
        public Option<String> getKillReason() {
            return task.getKillReason();
        }

        @Override
        public void setFetchFailed(FetchFailedException fault) {
            task.setFetchFailed(fault);
        }

        void enter() {
            TaskContext$.MODULE$.setTaskContext(this);
        }

        /** Whatever reads the rows belongs to the task. */
        void leave() {
            TaskContext$.MODULE$.setTaskContext(task);
        }
    }

    private static final class Rows<T> extends AbstractIterator<T> {
        private final Context context;
        private final Iterator<T> rows;
        private boolean ended;

        Rows(Context context, Iterator<T> rows) {
            this.context = context;
            this.rows = rows;
        }

        @Override
        public boolean hasNext() {
            context.enter();
            try {
                if (!ended && !rows.hasNext()) {
                    ended = true;
                    context.markTaskCompleted(Option.empty());
                }
                return !ended;
            } finally {
                context.leave();
            }
        }

        @Override
        public T next() {
            context.enter();
            try {
                return rows.next();
            } finally {
                context.leave();
            }
        }
    }

    private final FreshParent<T> rows;
    private final int count;

    public OwnContextRdd(RDD<T> rows) {
        this(new FreshParent<>(rows));
    }

    private OwnContextRdd(FreshParent<T> rows) {
        super(
                rows.rdd().context(),
                Scala.<Dependency<?>>seq(List.of(rows)),
                rows.rdd().elementClassTag());
        this.rows = rows;
        count = rows.rdd().getNumPartitions();
    }

    @Override
    public Partition[] getPartitions() {
        return rows.rdd().partitions();
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext task) {
        Context own = new Context(task, partition.index(), count);
        task.addTaskFailureListener((TaskFailureListener) (failed, fault) -> own.markTaskFailed(fault));
        task.addTaskCompletionListener((TaskCompletionListener) done -> own.markTaskCompleted(Option.empty()));
        // Spark starts one monitor for a task's Python worker, which would end with the first partition's context.
        PythonRunner$.MODULE$
                .runningMonitorThreads()
                .removeIf(watched -> watched._2().equals(task.taskAttemptId()));
        own.enter();
        try {
            return new Rows<>(own, rows.copy().iterator(partition, own));
        } finally {
            own.leave();
        }
    }
}
