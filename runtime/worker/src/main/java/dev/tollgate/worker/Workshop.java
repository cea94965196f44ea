package dev.tollgate.worker;

import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker's jobs. If they want more cores than it stands for, all of them slow down alike. */
final class Workshop {
    /** A stream can overtake the order that announces it. */
    private static final long EARLY_STREAM_MS = 5000;

    private record Early(Streams.Inbound inbound, long giveUpAtMs) {}

    private final Streams streams;
    private final Map<String, RunningJob> jobs = new HashMap<>();
    private final List<Early> early = new ArrayList<>();

    Workshop(Streams streams) {
        this.streams = streams;
    }

    void start(Job job, long deadlineMs, Connection<Note> driver) {
        RunningJob running = new RunningJob(job, deadlineMs, driver, streams);
        if (jobs.putIfAbsent(job.key(), running) == null && running.mayRun()) {
            running.begin();
        }
    }

    void extend(String job, long deadlineMs) {
        RunningJob running = jobs.get(job);
        if (running != null) {
            running.extend(deadlineMs);
        }
    }

    void stop(String job) {
        RunningJob running = jobs.remove(job);
        if (running != null) {
            running.stop();
        }
    }

    void take(Streams.Inbound inbound) {
        if (!handOver(inbound)) {
            early.add(new Early(inbound, Monotonic.millis() + EARLY_STREAM_MS));
        }
    }

    void advance(long millicores) {
        jobs.values().removeIf(job -> !job.mayRun());
        early.removeIf(stream -> handOver(stream.inbound) || gaveUp(stream));
        long wanted =
                jobs.values().stream().mapToLong(RunningJob::millicoresWanted).sum();
        double speed = wanted <= millicores ? 1 : (double) millicores / wanted;
        jobs.values().forEach(job -> job.advance(speed));
    }

    private boolean handOver(Streams.Inbound inbound) {
        RunningJob job = jobs.get(inbound.header().job());
        if (job == null || !job.mayRun()) {
            return false;
        }
        job.take(inbound);
        return true;
    }

    private static boolean gaveUp(Early stream) {
        if (Monotonic.millis() < stream.giveUpAtMs) {
            return false;
        }
        stream.inbound.socket().close();
        return true;
    }
}
