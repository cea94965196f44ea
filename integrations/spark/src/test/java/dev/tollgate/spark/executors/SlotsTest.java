package dev.tollgate.spark.executors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.spark.TaskState;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlotsTest {
    private static final Settings.Site SITE = new Settings.Site("lon", "", "", "");

    private final AtomicInteger cores = new AtomicInteger(3);
    private final Slots slots = Slots.repeatable(SITE, null, cores::get, () -> Duration.ofMinutes(1));
    private final List<TaskInfo> tasks = IntStream.range(0, 3)
            .mapToObj(id -> new TaskInfo(id, id, 0, id, 1, "1", "host", TaskLocality.ANY(), false))
            .toList();

    @BeforeEach
    void fill() {
        tasks.forEach(task -> slots.take(task, () -> true));
        assertThat(toKillAt(0)).isEmpty();
    }

    @AfterEach
    void close() {
        slots.close();
    }

    @Test
    void theNewestTasksAreKilledOnceASecondAfterTheirCoresAreTakenBack() {
        cores.set(1);

        assertThat(toKillAt(999)).isEmpty();
        assertThat(toKillAt(1000)).containsExactly(1L, 2L);
        assertThat(toKillAt(1100)).isEmpty();
    }

    @Test
    void aTaskThatEndsInTimeSavesAnotherFromBeingKilled() {
        cores.set(2);
        tasks.get(0).markFinished(TaskState.FINISHED(), 2);

        assertThat(toKillAt(1000)).isEmpty();
        assertThat(slots.hasFree()).isFalse();
    }

    @Test
    void workThatCouldWriteTwiceLapsesAndIsNotRunAgain() {
        try (Slots once = new Slots(SITE, null, cores::get, () -> Duration.ofMinutes(1))) {
            tasks.forEach(task -> once.take(task, () -> true));
            assertThat(once.toKill(0)).isEmpty();
            cores.set(1);

            assertThat(once.toKill(TimeUnit.SECONDS.toNanos(1))).isEmpty();
            assertThat(once.haveLapsed()).isTrue();
            cores.set(4);
            assertThat(once.hasFree()).isFalse();
        }
    }

    @Test
    void aCoreThatComesIsFreeAtOnce() {
        assertThat(slots.hasFree()).isFalse();
        cores.set(4);

        assertThat(slots.hasFree()).isTrue();
    }

    private List<Long> toKillAt(long ms) {
        return slots.toKill(TimeUnit.MILLISECONDS.toNanos(ms));
    }
}
