package dev.tollgate.worker;

import static dev.tollgate.worker.Note.Failed.BROKEN;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A job on its worker: the streams that it sends and receives, and how far its tasks have got. */
final class RunningJob {
    /** Two of the driver's greetings. After that it may be paused, and not know that its spare was taken back. */
    private static final long DRIVER_SILENT_MS = 1000;

    private record Work(Job.Task task, @Nullable Source output) {}

    private final Job job;
    private final DriverLink driver;
    private final Forwarder forwarder;
    private final double floor;
    private final List<Source> reads = new ArrayList<>();
    private final List<Work> works = new ArrayList<>();
    private final Map<Integer, Digest.Running> received = new HashMap<>();
    private final Map<String, Source> sources = new HashMap<>();
    private final List<Body> bodies = new ArrayList<>();
    private final Promise<Void> stopped = Promise.promise();
    private long deadlineMs;
    private long advancedAtMs = Monotonic.millis();
    private long driverHeardAtMs = advancedAtMs;
    private double speed;
    /** What its speeds add up to, which is how far its streams may have got. */
    private double allowedS;

    private double computedS;
    private boolean worked;
    private boolean over;

    RunningJob(Job job, long deadlineMs, DriverLink driver, Forwarder forwarder) {
        this.job = job;
        this.deadlineMs = deadlineMs;
        this.driver = driver;
        this.forwarder = forwarder;
        floor = Objects.requireNonNullElse(job.floor(), 1.0);
        speed = floor;
    }

    void begin() {
        job.reads().forEach(stream -> reads.add(newSource(stream)));
        for (Job.Task task : job.tasks()) {
            works.add(new Work(task, task.output() == null ? null : newSource(task.output())));
            if (task.input() != null) {
                receive(task.input());
            }
        }
        job.results().forEach(this::receive);
    }

    void rejoin(Connection<Note> successor, int heard) {
        driver.rejoin(successor, heard);
        // A slower speed may have been lost with the old connection. The driver tells the present one again.
        speed = floor;
    }

    void extend(long laterMs) {
        if (mayRun()) {
            deadlineMs = Math.max(deadlineMs, laterMs);
        }
    }

    /** Stops the job if its lease or its driver is gone. Once false, it stays so. */
    boolean mayRun() {
        if (driver.isGone() || Monotonic.millis() >= deadlineMs) {
            fail("the lease was not renewed in time");
        }
        return !over;
    }

    /** Until its tasks are done or it is stopped, however slowly it runs. */
    long memoryMb() {
        return worked || !mayRun()
                ? 0
                : job.tasks().stream().mapToLong(Job.Task::memoryMb).sum();
    }

    double millicoresAtFloor() {
        return floor * millicores();
    }

    double millicoresAboveFloor() {
        return (speed() - floor) * millicores();
    }

    void heardFrom(Connection<Note> caller) {
        if (driver.isOn(caller)) {
            driverHeardAtMs = Monotonic.millis();
        }
    }

    /** The time until now counts at the old speed. */
    void pace(double given, double floorsServed, double spareServed) {
        advance(floorsServed, spareServed);
        speed = Math.max(floor, Math.min(1, given));
    }

    /** The arguments are the fractions of their floors, and of the rest, that tasks have had since the last call. */
    void advance(double floorsServed, double spareServed) {
        long now = Monotonic.millis();
        double passedS = (now - advancedAtMs) / 1e3;
        computedS += passedS * (floor * floorsServed + (speed() - floor) * spareServed);
        allowedS += passedS * speed();
        advancedAtMs = now;
        double due = allowedS / job.durationS();
        reads.forEach(read -> read.release(due));
        double computed = computedS >= job.runsS() ? 1 : computedS / job.runsS();
        boolean done = true;
        for (Work work : works) {
            double progress = Math.min(computed, arrived(work.task.input()));
            done &= progress >= 1;
            if (work.output != null) {
                work.output.release(Math.min(due, progress));
            }
        }
        if (done && !worked) {
            worked = true;
            driver.send(new Note.Worked(job.key()));
        }
    }

    @Nullable
    Source source(String path) {
        return sources.get(path);
    }

    void stop() {
        over = true;
        stopped.tryComplete();
        List<Body> open = List.copyOf(bodies);
        bodies.clear();
        open.forEach(Body::close);
        sources.values().forEach(Source::stop);
    }

    private double speed() {
        return Monotonic.millis() - driverHeardAtMs > DRIVER_SILENT_MS ? floor : speed;
    }

    private long millicores() {
        return computedS >= job.runsS()
                ? 0
                : job.tasks().stream().mapToLong(Job.Task::millicores).sum();
    }

    private String path(Job.Stream stream) {
        return "/" + job.key() + "/" + stream.id();
    }

    static String jobOf(String path) {
        return path.substring(1, Math.max(1, path.lastIndexOf('/')));
    }

    private void receive(Job.Stream stream) {
        double bytesPerS = stream.bytes() / job.durationS();
        List<ReadRoute.Stop> stops = stream.way().stream()
                .map(place -> new ReadRoute.Stop(place.site(), place.name(), bytesPerS, null))
                .toList();
        Read read = new Read(ReadRoute.of(path(stream), null, stops), path(stream), Map.of(), false);
        forwarder.fetch(read, stopped.future()).onFailure(fault -> fail(BROKEN)).onSuccess(content -> {
            bodies.add(content.body());
            if (over || !content.isData()) {
                fail(BROKEN);
            } else {
                Digest.Running digest = new Digest.Running();
                received.put(stream.id(), digest);
                drain(stream, content.body(), digest);
            }
        });
    }

    private void drain(Job.Stream stream, Body body, Digest.Running digest) {
        body.next(Integer.MAX_VALUE).onComplete(chunk -> {
            if (chunk.failed() || chunk.result().length() == 0) {
                tell(new Note.Arrived(job.key(), stream.id(), digest.digest()));
            } else {
                digest.add(chunk.result().getBytes());
                drain(stream, body, digest);
            }
        });
    }

    private double arrived(Job.@Nullable Stream input) {
        if (input == null) {
            return 1;
        }
        Digest.Running digest = received.get(input.id());
        return digest == null ? 0 : (double) digest.bytes() / input.bytes();
    }

    private Source newSource(Job.Stream stream) {
        Source source = new Source(
                job.key(), stream, digest -> tell(new Note.Sent(job.key(), stream.id(), digest)), () -> fail(BROKEN));
        sources.put(path(stream), source);
        return source;
    }

    private void tell(Note progress) {
        if (!over) {
            driver.send(progress);
        }
    }

    void fail(String why) {
        tell(new Note.Failed(job.key(), why));
        stop();
    }
}
