package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.executors.Threads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.spark.SparkContext$;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/** Cores at the driver's site, for jobs that are no part of a plan: a write's, and those of an RDD. They stop if it is lost. */
public final class HomeLease {
    public static final String CANCELLED_BY = "by Tollgate";

    /** As for a step of a plan. */
    private static final int PARTS_OF_A_SITE = 4;

    /** To plan a write, start its tasks and commit. */
    private static final double LEAST_WRITE_S = 1;

    public final int cores;

    private final Application application;
    private final Lease lease;
    private final Slots slots;
    private final @Nullable Actual report;
    private final String jobTag = "tollgate-" + UUID.randomUUID();
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile @Nullable PlacementException stopped;

    private HomeLease(
            Application application, Admission admission, Reservation reservation, int most, @Nullable Actual report) {
        this.application = application;
        this.report = report;
        lease = new Lease(reservation);
        String home = application.settings.home();
        cores = reservation.placement().paced() ? most : Math.min(most, lease.coresAt(home));
        slots = new Slots(
                        application.settings.site(home),
                        admission.urgency(),
                        () -> Math.min(cores, lease.coresAt(home)),
                        lease::timeLeft)
                .within(() -> application.headroom.coresAt(home));
        Threads.start(this::watch);
    }

    /** As a query of its own, for a job that could run that many tasks at once. */
    public static HomeLease reserve(SparkSession session, int tasks) {
        Application application = Application.of(session);
        Admission admission = new Admission(application, session);
        return reserve(admission, () -> queue(application, admission, cores(application, tasks)), () -> {});
    }

    /** For a write of that many core-seconds. It takes over its statement's room, and runs on just that if no more is free at once. */
    static HomeLease reserve(Application application, Admission admission, Room room, int tasks, double workS) {
        return reserve(
                admission,
                () -> {
                    int cores = cores(application, tasks);
                    double durationS = LEAST_WRITE_S + workS / cores;
                    Reservation answer = takeOver(application.settings.home(), admission, room, cores, durationS);
                    if (answer != null) {
                        return new HomeLease(application, admission, answer, cores, room.reportOfWrite(durationS));
                    }
                    room.release();
                    return queue(application, admission, cores);
                },
                room::release);
    }

    private static HomeLease reserve(Admission admission, Supplier<HomeLease> ask, Runnable then) {
        AtomicReference<@Nullable HomeLease> admitted = new AtomicReference<>();
        try {
            admission.await(() -> {
                admitted.set(ask.get());
                then.run();
                return true;
            });
        } catch (Throwable fault) {
            // The statement can be cancelled just as it is admitted.
            Optional.ofNullable(admitted.get()).ifPresent(lease -> lease.end(false));
            throw fault;
        }
        return requireNonNull(admitted.get());
    }

    private static int cores(Application application, int tasks) {
        int most = application.awaitCores().getOrDefault(application.settings.home(), 1) / PARTS_OF_A_SITE;
        return Math.max(1, Math.min(tasks, most));
    }

    private static @Nullable Reservation takeOver(
            String home, Admission admission, Room room, int cores, double durationS) {
        room.endBeside();
        Reservation held = room.reservation();
        if (held == null) {
            return null;
        }
        Double kept = room.shrunkTo(Set.of(home)).get(home);
        boolean enough = kept != null && admission.sharesCores() && cores <= Math.ceil(kept);
        Reservation answer = enough ? null : admission.replace(held, request(home, cores, durationS));
        return answer != null || kept == null
                ? answer
                : admission.replace(held, request(home, Math.min(cores, kept), durationS));
    }

    private static HomeLease queue(Application application, Admission admission, int most) {
        String home = application.settings.home();
        int cores = most;
        int rejections = 0;
        while (true) {
            Reservation answer = admission.ask(request(home, cores, application.settings.targetS()), rejections);
            if (!(answer.record().decision() instanceof Decision.Rejection no)) {
                return new HomeLease(application, admission, answer, cores, null);
            }
            if (Admission.isTooLarge(no) && cores > 1) {
                cores = (cores + 1) / 2;
            } else if (!admission.waitsOut(no, rejections++)) {
                throw admission.refusal(no);
            }
        }
    }

    private static Request request(String home, double cores, double durationS) {
        Input input = new Input("own tasks#0", List.of(home), 0, cores, 0, false, null, List.of(home));
        return new Request(List.of(input), Set.of(), Set.of(home), Map.of(), durationS, 0, null);
    }

    /** For one job, whose caller then ends the lease. */
    public void giveTo(Properties job) {
        slots.giveTo(job);
        job.merge(
                SparkContext$.MODULE$.SPARK_JOB_TAGS(),
                jobTag,
                (others, own) -> others + SparkContext$.MODULE$.SPARK_JOB_TAGS_SEP() + own);
    }

    /** Holds the jobs that this thread starts to the lease, and then ends it. */
    public <T> T run(Supplier<T> jobs) {
        boolean completed = false;
        application.context.addJobTag(jobTag);
        try {
            T result = slots.during(application.context, jobs);
            completed = true;
            return result;
        } catch (Exception fault) {
            PlacementException why = stopped;
            if (why != null) {
                throw new PlacementException(String.valueOf(why.getMessage()), fault);
            }
            throw fault;
        } finally {
            application.context.removeJobTag(jobTag);
            if (!completed && !application.context.isStopped()) {
                // An interrupted caller leaves its job running.
                application.context.cancelJobsWithTag(jobTag, CANCELLED_BY);
                slots.awaitIdle(); // The caller may start the same work again.
            }
            end(completed);
        }
    }

    /** Whether it cancelled its jobs itself. */
    public boolean wasStopped() {
        return stopped != null;
    }

    /** It does not wait. Only the first end counts. */
    public void end(boolean completed) {
        if (ended.compareAndSet(false, true)) {
            slots.close();
            application.inBackground(() -> {
                slots.awaitIdle();
                slots.awaitLastTask();
                lease.release(completed, () -> report);
            });
        }
    }

    private void watch() {
        String home = application.settings.home();
        long seenNanos = System.nanoTime();
        while (!ended.get() && !application.context.isStopped()) {
            if (application.executors.hasAnyAt(home)) {
                seenNanos = System.nanoTime();
            }
            PlacementException why = stopped;
            if (why == null && (!lease.isHeld() || slots.haveLapsed())) {
                why = lease.loss();
            } else if (why == null && System.nanoTime() - seenNanos > Executors.WAIT.toNanos()) {
                why = application.executors.noneAt(home);
            }
            if (why != null) {
                stopped = why;
                application.context.cancelJobsWithTag(jobTag, CANCELLED_BY + ". " + why.getMessage());
            }
            slots.follow(application.context);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Lease.WATCH_MS));
        }
    }
}
