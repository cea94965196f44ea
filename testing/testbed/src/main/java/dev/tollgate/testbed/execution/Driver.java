package dev.tollgate.testbed.execution;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.load.ExecutionReport;
import dev.tollgate.testbed.load.Runner;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Tls;
import dev.tollgate.worker.Note;
import io.vertx.core.Context;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs placements on the workers. One event loop owns its state, and any thread may call it. */
public final class Driver implements Runner, AutoCloseable {
    private static final long WATCH_MS = 100;
    private static final long GREET_MS = 500;
    private static final Duration MUSTER = Duration.ofSeconds(10);

    private final Floor floor;
    private final double drainS;
    private final @Nullable Tls tls;
    private final EventLoops loops;
    private final Executor loop;
    private final WorkerPool pool;
    private final Scorecard scorecard;
    private final LinkMeter meter;
    private final Map<String, Run> runs = new HashMap<>();

    /** Returns once every worker has answered, or after ten seconds without the rest. */
    public Driver(Floor floor, double drainS) throws IOException {
        Runner.checkDrainS(drainS);
        this.floor = floor;
        this.drainS = drainS;
        tls = floor.security() == null ? null : new Tls(floor.security());
        loops = new EventLoops();
        Context context = loops.next();
        loop = task -> context.runOnContext(ignored -> task.run());
        pool = new WorkerPool(
                floor.workers(),
                new Mesh<>(loops, tls, Note.class, (note, from) -> loop.execute(() -> hear(note, from))));
        scorecard = new Scorecard(floor.scale());
        meter = new LinkMeter(floor.wan());
        loop.execute(() -> {
            loops.vertx().setPeriodic(1, GREET_MS, timer -> pool.greet());
            loops.vertx()
                    .setPeriodic(WATCH_MS, timer -> List.copyOf(runs.values()).forEach(Run::watch));
        });
        muster();
    }

    @Override
    public CompletableFuture<Optional<Actual>> run(TraceLine line, Reservation reservation, double waitedS) {
        return run(line, Grant.of(reservation, waitedS));
    }

    /** Cancelling the result stops the work. */
    CompletableFuture<Optional<Actual>> run(TraceLine line, Grant grant) {
        Run run = new Run(line, grant, new WorkAssignment(line, grant.placement(), pool, floor.scale()), scorecard);
        loop.execute(() -> {
            runs.put(run.key, run);
            run.start();
        });
        grant.onSpeed().accept(speed -> loop.execute(() -> run.pace(speed)));
        var unused = run.outcome.whenCompleteAsync(
                (actual, fault) -> {
                    runs.remove(run.key);
                    run.stop();
                },
                loop);
        return run.outcome;
    }

    @Override
    public double drainS() {
        return drainS;
    }

    /** Stops what still runs. */
    @Override
    public ExecutionReport figures() {
        CompletableFuture.runAsync(() -> List.copyOf(runs.values()).forEach(Run::stop), loop)
                .join();
        meter.read();
        return onLoop(() -> scorecard.report(meter));
    }

    @Override
    public void close() {
        meter.close();
        loops.close();
        if (tls != null) {
            tls.close();
        }
    }

    private void muster() throws IOException {
        try {
            boolean unused = Poll.until(
                    MUSTER, () -> onLoop(pool::usableCount) == floor.workers().size());
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            close();
            throw new InterruptedIOException("stopped while waiting for the workers");
        }
        if (onLoop(pool::usableCount) == 0) {
            close();
            throw new IOException("no worker answers. Check that they run, and that this machine reaches their ports.");
        }
    }

    private void hear(Note note, Connection<Note> from) {
        if (note instanceof Note.Heartbeat heartbeat) {
            pool.hear(heartbeat, from, worker -> runs.values().forEach(run -> run.rejoin(worker)));
        } else if (note instanceof Note.Progress progress) {
            Run run = runs.get(progress.job());
            if (run != null) {
                run.hear(progress, from);
            }
        }
    }

    private <T> T onLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }
}
