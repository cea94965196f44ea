package dev.tollgate.worker;

import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.net.NetSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A job on its worker: the streams that it sends, passes on and receives, and how far its tasks have got. */
final class RunningJob {
    private static final String BROKEN = "a stream's connection broke";

    private record Work(Job.Task task, @Nullable Source output) {}

    private final Job job;
    private final Connection<Note> driver;
    private final Streams streams;
    private final long startMs = Monotonic.millis();
    private final List<Source> reads = new ArrayList<>();
    private final List<Work> works = new ArrayList<>();
    private final Map<Integer, Digest.Running> received = new HashMap<>();
    private final List<NetSocket> sockets = new ArrayList<>();
    private long deadlineMs;
    private long advancedAtMs = startMs;
    private double computedS;
    private boolean worked;
    private boolean over;

    RunningJob(Job job, long deadlineMs, Connection<Note> driver, Streams streams) {
        this.job = job;
        this.deadlineMs = deadlineMs;
        this.driver = driver;
        this.streams = streams;
    }

    void begin() {
        job.reads().forEach(stream -> reads.add(source(stream)));
        for (Job.Task task : job.tasks()) {
            works.add(new Work(task, task.output() == null ? null : source(task.output())));
        }
    }

    void extend(long laterMs) {
        if (mayRun()) {
            deadlineMs = Math.max(deadlineMs, laterMs);
        }
    }

    /** Stops the job if its lease or its driver is gone. Once false, it stays so. */
    boolean mayRun() {
        if (driver.closed() || Monotonic.millis() >= deadlineMs) {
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

    void take(Streams.Inbound inbound) {
        sockets.add(inbound.socket());
        if (inbound.header().stream().ahead().isEmpty()) {
            receive(inbound);
        } else {
            open(inbound.header().stream(), onward -> {
                onward.write(inbound.first());
                inbound.socket().pipeTo(onward).onFailure(fault -> fail(BROKEN));
            });
        }
    }

    void stop() {
        over = true;
        List<NetSocket> open = List.copyOf(sockets);
        sockets.clear();
        open.forEach(NetSocket::close);
    }

    private void receive(Streams.Inbound inbound) {
        int stream = inbound.header().stream().id();
        Digest.Running digest = new Digest.Running();
        received.putIfAbsent(stream, digest);
        digest.add(inbound.first().getBytes());
        inbound.socket()
                .handler(bytes -> digest.add(bytes.getBytes()))
                .endHandler(ignored -> tell(new Note.Arrived(job.key(), stream, digest.digest())))
                .resume();
    }

    private double arrived(Job.@Nullable Stream input) {
        if (input == null) {
            return 1;
        }
        Digest.Running digest = received.get(input.id());
        return digest == null ? 0 : (double) digest.bytes() / input.bytes();
    }

    private Source source(Job.Stream stream) {
        Source source = new Source(job.key(), stream, digest -> tell(new Note.Sent(job.key(), stream.id(), digest)));
        open(
                stream,
                socket -> source.connected(socket.closeHandler(ignored -> {
                    if (!source.finished()) {
                        fail(BROKEN);
                    }
                })));
        return source;
    }

    private void open(Job.Stream stream, Consumer<NetSocket> opened) {
        streams.open(job.key(), stream).onFailure(fault -> fail(BROKEN)).onSuccess(socket -> {
            if (over) {
                socket.close();
            } else {
                sockets.add(socket);
                opened.accept(socket);
            }
        });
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
