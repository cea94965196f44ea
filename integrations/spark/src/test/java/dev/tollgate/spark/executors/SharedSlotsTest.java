package dev.tollgate.spark.executors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.spark.TaskState;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SharedSlotsTest {
    private static final Settings.Site SITE = new Settings.Site("ams", ".*", "", "");
    private static final List<String> STARTED = new CopyOnWriteArrayList<>();
    private static final Semaphore BLOCKING = new Semaphore(0);
    private static final Semaphore MAY_END = new Semaphore(0);

    private final List<Slots> all = new ArrayList<>();
    private long tasks;

    @AfterEach
    void close() {
        all.forEach(Slots::close);
    }

    @Test
    void aStatementUsesTheCoresOfItsTenantsThatAreDueLater() {
        Slots soon = open(due("ann", 60), 1);
        Slots later = open(due("ann", 120), 2);

        assertThat(fill(soon)).isEqualTo(3);
        assertThat(fill(later)).isZero();
    }

    @Test
    void itBorrowsNothingFromAnEarlierDeadlineAnotherTenantOrAFullReservation() {
        open(due("ann", 30), 1);
        open(due("bob", 120), 1);
        open(null, 1);
        open(Urgency.LAST, 1);

        assertThat(fill(open(due("ann", 60), 1))).isEqualTo(1);
    }

    @Test
    void smallFloorsTogetherKeepToWhatOthersHaveNotReserved() {
        int started = 0;
        for (String tenant : List.of("ann", "ann", "bob", "bob")) {
            started += fill(open(due(tenant, 60), 1).within(() -> 2));
        }

        assertThat(started).isEqualTo(2);
        assertThat(fill(open(null, 1).within(() -> 2))).isEqualTo(1);
    }

    @Test
    void oneThatIsLateBorrowsNothing() {
        open(due("ann", 120), 2);

        assertThat(fill(open(due("ann", -1), 1))).isEqualTo(1);
    }

    @Test
    void aBorrowedCoreIsGivenUpOnlyOnceItsLenderHasLeft() {
        Slots soon = open(due("ann", 60), 1);
        Slots later = open(due("ann", 120), 1);
        fill(soon);
        assertThat(soon.toKill(0)).isEmpty();
        assertThat(soon.toKill(TimeUnit.SECONDS.toNanos(5))).isEmpty();
        later.close();

        assertThat(soon.toKill(TimeUnit.SECONDS.toNanos(6))).containsExactly(1L);
    }

    @Test
    void aTaskKeepsItsSlotFromItsLaunchUntilItsEndIsHeardOf() {
        Slots slots = open(null, 1);
        TaskInfo task = task();
        slots.take(task, () -> true);
        task.markFinished(TaskState.FINISHED(), task.launchTime() + 2500);

        assertThat(slots.usedS()).isEqualTo(2.5);
    }

    /** Spark's own order would be that in which the jobs came. */
    @Test
    @Timeout(120)
    void aFreeSlotGoesToFullReservationsAndThenByDeadline(@TempDir Path warehouse) throws Exception {
        SparkSession spark = LocalSpark.start(warehouse);
        try {
            HeldTaskSet.addTo(spark.sparkContext());
            int slots = spark.sparkContext().defaultParallelism();
            List<JavaFutureAction<Void>> jobs = new ArrayList<>();
            var unused = start(spark, open(null, slots), slots, any -> {
                BLOCKING.release();
                MAY_END.acquire();
            });
            BLOCKING.acquire(slots);
            jobs.add(start(spark, open(Urgency.LAST, 1), 1, any -> STARTED.add("preemptible")));
            jobs.add(start(spark, open(due("ann", 600), 1), 1, any -> STARTED.add("later")));
            jobs.add(start(spark, open(due("bob", 300), 1), 1, any -> STARTED.add("sooner")));
            jobs.add(start(spark, open(null, 1), 1, any -> STARTED.add("in full")));
            while (spark.sparkContext()
                            .taskScheduler()
                            .rootPool()
                            .schedulableQueue()
                            .size()
                    <= jobs.size()) {
                Thread.sleep(10);
            }
            MAY_END.release();
            for (JavaFutureAction<Void> job : jobs) {
                job.get();
            }

            assertThat(STARTED).containsExactly("in full", "sooner", "later", "preemptible");
        } finally {
            MAY_END.release(100);
            spark.stop();
        }
    }

    private static JavaFutureAction<Void> start(SparkSession spark, Slots slots, int tasks, VoidFunction<Object> body) {
        return slots.during(
                spark.sparkContext(),
                () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                        .parallelize(List.of(1), tasks)
                        .foreachPartitionAsync(body::call));
    }

    private static Urgency due(String tenant, int inS) {
        return new Urgency(tenant, System.nanoTime() + TimeUnit.SECONDS.toNanos(inS));
    }

    private Slots open(Urgency urgency, int cores) {
        Slots slots = Slots.repeatable(SITE, urgency, () -> cores, () -> Duration.ofMinutes(5));
        all.add(slots);
        return slots;
    }

    private int fill(Slots slots) {
        int started = 0;
        for (; slots.hasFree(); started++) {
            slots.take(task(), () -> true);
        }
        return started;
    }

    private TaskInfo task() {
        return new TaskInfo(tasks++, 0, 0, 0, 1, "1", "host", TaskLocality.ANY(), false);
    }
}
