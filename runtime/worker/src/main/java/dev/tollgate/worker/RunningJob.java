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
import org.jspecify.annotations.Nullable;

/** A job on its worker: the streams that it sends and receives, and how far its tasks have got. */
final class RunningJob {
    private record Work(Job.Task task, @Nullable Source output) {}

    private final Job job;
    private final DriverLink driver;
    private final Forwarder forwarder;
    private final long startMs = Monotonic.millis();
    private final List<Source> reads = new ArrayList<>();
    private final List<Work> works = new ArrayList<>();
    private final Map<Integer, Digest.Running> received = new HashMap<>();
    private final Map<String, Source> sources = new HashMap<>();
    private final List<Body> bodies = new ArrayList<>();
    private final Promise<Void> stopped = Promise.promise();
    private long deadlineMs;
    private long advancedAtMs = startMs;
    private double computedS;
    private boolean worked;
    private boolean over;

    RunningJob(Job job, long deadlineMs, DriverLink driver, Forwarder forwarder) {
        this.job = job;
        this.deadlineMs = deadlineMs;
        this.driver = driver;
        this.forwarder = forwarder;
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

    long millicoresWanted() {
        return computedS >= job.runsS()
                ? 0
                : job.tasks().stream().mapToLong(Job.Task::millicores).sum();
    }

    /** {@code speed} is the fraction of their cores that the tasks have had since the last call. */
    void advance(double speed) {
        long now = Monotonic.millis();
        computedS += speed * (now - advancedAtMs) / 1e3;
        advancedAtMs = now;
        double due = (now - startMs) / 1e3 / job.durationS();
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

    private void fail(String why) {
        tell(new Note.Failed(job.key(), why));
        stop();
    }
}
