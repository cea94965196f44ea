package dev.tollgate.spark.executors;

import dev.tollgate.spark.PlacementException;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.TaskKilled;
import org.apache.spark.TaskNotSerializableException;
import org.apache.spark.scheduler.DirectTaskResult;
import org.apache.spark.scheduler.Pool;
import org.apache.spark.scheduler.Schedulable;
import org.apache.spark.scheduler.SchedulableBuilder;
import org.apache.spark.scheduler.TaskDescription;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSet;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.util.SystemClock;
import org.jspecify.annotations.Nullable;
import scala.Enumeration;
import scala.Option;
import scala.Tuple3;
import scala.collection.immutable.Map;
import scala.collection.mutable.HashMap;

/**
 * The tasks of one Spark stage, which start only in their job's {@link Slots}. Spark itself takes a task's hosts as a
 * wish, and cannot limit how many of a job's tasks run at once. They are offered slots by their {@link Urgency}.
 */
public final class HeldTaskSet extends TaskSetManager {
    private static final String BUILDER = "schedulableBuilder";
    private static final Tuple3<Option<TaskDescription>, Object, Object> NO_TASK =
            new Tuple3<>(Option.empty(), false, -1);

    /** Spark hands it each new task set, under the scheduler's lock and before any offer. */
    private record Builder(
            TaskSchedulerImpl scheduler,
            SchedulableBuilder pools,
            HashMap<Object, HashMap<Object, TaskSetManager>> byStageAndAttempt)
            implements SchedulableBuilder {
        @Override
        public Pool rootPool() {
            return pools.rootPool();
        }

        @Override
        public void buildPools() {
            pools.buildPools();
        }

        @Override
        public void addTaskSetManager(Schedulable plain, Properties job) {
            if (job == null || !Slots.areNamedIn(job)) {
                pools.addTaskSetManager(plain, job); // Its job began before the first session did.
                return;
            }
            TaskSet tasks = ((TaskSetManager) plain).taskSet();
            Urgency urgency = Slots.usableBy(job).map(slots -> slots.urgency).orElse(null);
            HeldTaskSet held = new HeldTaskSet(scheduler, tasks, urgency);
            byStageAndAttempt.apply(tasks.stageId()).update(tasks.stageAttemptId(), held);
            // Deadlines are ordered only within one pool of the fair scheduler, so all go to the default one.
            pools.addTaskSetManager(held, urgency == null ? job : new Properties());
        }
    }

    private final TaskSchedulerImpl scheduler;
    private final ConcurrentMap<Long, Slots> slotsByTask = new ConcurrentHashMap<>();

    private HeldTaskSet(TaskSchedulerImpl scheduler, TaskSet tasks, @Nullable Urgency urgency) {
        super(scheduler, tasks, scheduler.maxTaskFailures(), scheduler.healthTrackerOpt(), new SystemClock());
        priority_$eq(Urgency.priority(urgency, tasks.priority()));
        this.scheduler = scheduler;
    }

    /** Spark has no hook for this but a cluster manager of one's own, so it sets a private field. */
    @SuppressWarnings("unchecked")
    public static void addTo(SparkContext context) {
        LeaseTimes.addTo(context.env());
        try {
            TaskSchedulerImpl scheduler = (TaskSchedulerImpl) context.taskScheduler();
            synchronized (scheduler) {
                var pools = (SchedulableBuilder) FieldUtils.readField(scheduler, BUILDER, true);
                var sets = (HashMap<Object, HashMap<Object, TaskSetManager>>)
                        FieldUtils.readField(scheduler, "taskSetsByStageIdAndAttempt", true);
                FieldUtils.writeField(scheduler, BUILDER, new Builder(scheduler, pools, sets), true);
            }
        } catch (IllegalAccessException | IllegalArgumentException | ClassCastException unknown) {
            throw new PlacementException("Tollgate cannot hold this scheduler's tasks to their sites.", unknown);
        }
    }

    @Override
    public Tuple3<Option<TaskDescription>, Object, Object> resourceOffer(
            String executor,
            String host,
            Enumeration.Value locality,
            int cpus,
            Map<String, Map<String, Object>> resources)
            throws TaskNotSerializableException {
        Slots slots = Slots.usableBy(taskSet().properties()).orElse(null);
        // A local master calls its one host "localhost".
        if (slots == null || !(slots.site.has(host) || scheduler.sc().isLocal())) {
            return NO_TASK;
        }
        if (!slots.hasFree()) {
            return NO_TASK;
        }
        var offer = super.resourceOffer(executor, host, locality, cpus, resources);
        if (offer._1().isEmpty()) {
            return offer;
        }
        long task = offer._1().get().taskId();
        slotsByTask.put(task, slots);
        slots.take(
                taskInfos().apply(task),
                () -> scheduler.taskIdToTaskSetManager().containsKey(task)
                        && !scheduler.sc().isStopped());
        return new Tuple3<>(Option.apply(LeasedTask.wrap(offer._1().get(), slots.id)), offer._2(), offer._3());
    }

    @Override
    public void handleSuccessfulTask(long task, DirectTaskResult<?> result) {
        slotsByTask.remove(task);
        super.handleSuccessfulTask(task, result);
        offerAgain();
    }

    @Override
    public void handleFailedTask(long task, Enumeration.Value state, TaskFailedReason reason) {
        Slots slots = slotsByTask.remove(task);
        if (slots != null
                && reason instanceof TaskKilled killed
                && killed.reason().equals(TaskWatch.KILL_REASON)) {
            slots.lapse();
        }
        super.handleFailedTask(task, state, reason);
        offerAgain();
    }

    /** Spark made its offer when the task reported, which is before its slot came free. */
    private void offerAgain() {
        if (Slots.usableBy(taskSet().properties()).filter(Slots::wereFull).isPresent()) {
            scheduler.backend().reviveOffers();
        }
    }
}
