package dev.tollgate.worker;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.relay.hop.Origin;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A worker's jobs. If they want more cores than it stands for, floors come first, and the rest slow down alike. Memory
 * cannot be shared out, so a job that would take it past its own fails. */
final class Workshop implements Origin {
    /** A read can overtake the order that announces its stream. */
    private static final long EARLY_STREAM_MS = 5000;

    private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-");

    /** A stream has one version. Only an ETag of a relay's form is resumed from. */
    private static final String ETAG = "\"0-0-0\"";

    private record Early(Read read, Promise<Content> answer, long giveUpAtMs) {}

    private final Map<String, RunningJob> jobs = new HashMap<>();
    private final List<Early> early = new ArrayList<>();
    private double floorsServed = 1;
    private double spareServed = 1;
    private long memoryMb = Long.MAX_VALUE;

    void setMemoryMb(long share) {
        memoryMb = share;
    }

    void start(Job job, long deadlineMs, DriverLink driver, Forwarder forwarder) {
        RunningJob running = new RunningJob(job, deadlineMs, driver, forwarder);
        if (jobs.putIfAbsent(job.key(), running) == null && running.mayRun()) {
            if (running.memoryMb() > 0
                    && jobs.values().stream().mapToLong(RunningJob::memoryMb).sum() > memoryMb) {
                running.fail("the worker is out of memory");
                return;
            }
            running.begin();
            early.removeIf(this::handOver);
        }
    }

    /** A job of which the driver has heard nothing may never have come. Any other that is unknown has ended. */
    void rejoin(Note.Rejoin order, Connection<Note> driver, Forwarder forwarder) {
        RunningJob running = jobs.get(order.job().key());
        if (running != null) {
            running.rejoin(driver, order.heard());
            running.extend(order.deadlineMs());
        } else if (order.heard() == 0) {
            start(order.job(), order.deadlineMs(), new DriverLink(driver, true), forwarder);
        } else {
            driver.send(new Note.Failed(order.job().key(), "the job ended while its driver was away"));
        }
    }

    void extend(String job, long deadlineMs) {
        RunningJob running = jobs.get(job);
        if (running != null) {
            running.extend(deadlineMs);
        }
    }

    void heardFrom(Connection<Note> caller) {
        jobs.values().forEach(job -> job.heardFrom(caller));
    }

    void pace(String job, double speed) {
        RunningJob running = jobs.get(job);
        if (running != null && running.mayRun()) {
            running.pace(speed, floorsServed, spareServed);
        }
    }

    void stop(String job) {
        RunningJob running = jobs.remove(job);
        if (running != null) {
            running.stop();
        }
    }

    @Override
    public Future<Content> open(Read read) {
        Early asked = new Early(read, Promise.promise(), Monotonic.millis() + EARLY_STREAM_MS);
        if (!handOver(asked)) {
            early.add(asked);
        }
        return asked.answer.future();
    }

    void advance(long millicores) {
        jobs.values().removeIf(job -> !job.mayRun());
        early.removeIf(Workshop::gaveUp);
        double floors = jobs.values().stream()
                .mapToDouble(RunningJob::millicoresAtFloor)
                .sum();
        double spare = jobs.values().stream()
                .mapToDouble(RunningJob::millicoresAboveFloor)
                .sum();
        floorsServed = served(floors, (double) millicores);
        spareServed = served(spare, Math.max(0, millicores - floors));
        jobs.values().forEach(job -> job.advance(floorsServed, spareServed));
    }

    private static double served(double wanted, double available) {
        return wanted <= available ? 1 : available / wanted;
    }

    private boolean handOver(Early asked) {
        RunningJob job = jobs.get(RunningJob.jobOf(asked.read.path()));
        Source source = job == null || !job.mayRun() ? null : job.source(asked.read.path());
        if (source == null) {
            return false;
        }
        answer(asked, source);
        return true;
    }

    /** A range is always the rest of a stream. */
    private static void answer(Early asked, Source source) {
        Matcher range = RANGE.matcher(asked.read.headers().getOrDefault("Range", ""));
        boolean resumes = range.lookingAt();
        long from = resumes ? Long.parseLong(range.group(1)) : 0;
        Body body = source.readFrom(from);
        if (body == null) {
            asked.answer.fail(new ReadRefusal(416, "The stream has not come so far."));
            return;
        }
        Map<String, String> headers =
                new HashMap<>(Map.of("ETag", ETAG, "Content-Length", Long.toString(source.bytes() - from)));
        if (resumes) {
            headers.put("Content-Range", "bytes " + from + "-" + (source.bytes() - 1) + "/" + source.bytes());
        }
        asked.answer.complete(new Content(resumes ? 206 : 200, headers, body));
    }

    private static boolean gaveUp(Early stream) {
        if (Monotonic.millis() < stream.giveUpAtMs) {
            return false;
        }
        stream.answer.fail(new ReadRefusal(404, "No running job has that stream."));
        return true;
    }
}
