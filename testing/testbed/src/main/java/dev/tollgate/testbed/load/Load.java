package dev.tollgate.testbed.load;

import dev.tollgate.audit.Audit;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.time.Instant;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Sends each query of a trace when it is due, whatever became of the earlier ones, and then audits the promises. */
public final class Load {
    private static final long PROGRESS_US = 5_000_000;
    private static final long POLL_US = 5_000;
    private static final long WATCH_US = 500_000;
    private static final int CONNECT_S = 5;

    private final LoadOptions options;
    private volatile boolean stopped;

    public Load(LoadOptions options) {
        this.options = options;
    }

    /** Sends no more, from any thread. {@link #run} cancels what is open, and audits what was done. */
    public void stop() {
        stopped = true;
    }

    /** The trace must be in order of {@code at_s}. */
    public LoadReport run(Iterator<TraceLine> trace) throws IOException {
        try (TollgateClient reader = TollgateClient.connect(options.client);
                Audit audit = new Audit()) {
            LiveHistory history = new LiveHistory(reader, options.auditedCells, options.skippedEvents);
            history.checkAccess();
            Topology topology = BlockingClient.await(reader.topology()).topology();
            FreshIds ids = new FreshIds(reader, options.idTag);
            LoadTally tally;
            try (Evidence recorder = new Evidence(audit, options.record);
                    SiteClients clients = new SiteClients(
                            topology,
                            options.targets,
                            options.client.withRecorder(recorder).withFollowSpeeds(true))) {
                tally = drive(trace, clients, ids, new Deadlines(topology));
            }
            options.progress.accept("Auditing...");
            return tally.report(audit.finish(history, options.outages.get()), ids);
        }
    }

    private LoadTally drive(Iterator<TraceLine> trace, SiteClients clients, FreshIds ids, Deadlines deadlines) {
        TraceLine line = trace.hasNext() ? trace.next() : null;
        if (line != null) {
            connect(clients, line.query());
        }
        awaitStart();
        Run run = new Run(clients, deadlines);
        try {
            while (line != null && line.atS() < options.seconds && !stopped) {
                run.send(new TraceLine(line.atS(), line.runsS(), ids.rename(line.query())));
                line = trace.hasNext() ? trace.next() : null;
            }
            run.await(() -> stopped || run.traffic.onlyDeadlinesWait(), POLL_US);
            double drainedUs = ClientClock.micros() + options.runner.drainS() * 1e6;
            run.await(() -> stopped || run.traffic.allEnded() || ClientClock.micros() >= drainedUs, POLL_US);
        } finally {
            run.end();
        }
        return run.tally;
    }

    /** A quote opens each client's connection and loads its classes, so that the first waits are the cluster's. */
    private static void connect(SiteClients clients, Query sample) {
        CompletableFuture.allOf(clients.all().stream()
                        .map(client -> client.quote(sample))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(fault -> null)
                .completeOnTimeout(null, CONNECT_S, TimeUnit.SECONDS)
                .join();
    }

    private void awaitStart() {
        while (options.startAt != null && Instant.now().isBefore(options.startAt) && !stopped) {
            LockSupport.parkNanos(POLL_US * 1000);
        }
    }

    /** The part of a load that is timed. */
    private final class Run {
        final LoadTally tally;
        final Traffic traffic;
        private long nextProgressUs;

        Run(SiteClients clients, Deadlines deadlines) {
            tally = new LoadTally(options, deadlines);
            nextProgressUs = tally.startUs() + PROGRESS_US;
            traffic = new Traffic(clients, options, tally);
        }

        void send(TraceLine line) {
            long dueUs = tally.startUs() + (long) (line.atS() * 1e6);
            do {
                pause(Math.min(WATCH_US, dueUs - ClientClock.micros()));
            } while (ClientClock.micros() < dueUs && !stopped);
            traffic.replaceWhatIsDue();
            if (traffic.undecided() >= (line.atS() < options.warmUpS ? options.warmUpWindow : options.window)) {
                tally.skipped(dueUs);
            } else if (!stopped) {
                traffic.submit(options.mix == null ? line : options.mix.mixed(line), dueUs);
            }
        }

        void end() {
            traffic.cancelUndecided();
            options.progress.accept("Ending %,d running queries...".formatted(traffic.running()));
            await(
                    () -> {
                        traffic.endSome();
                        return traffic.quiet();
                    },
                    POLL_US);
            await(() -> stopped || !traffic.watchAbandoned(), WATCH_US);
        }

        void await(BooleanSupplier done, long everyUs) {
            while (!done.getAsBoolean()) {
                pause(everyUs);
            }
        }

        private void pause(long micros) {
            LockSupport.parkNanos(micros * 1000);
            if (Thread.interrupted()) {
                stop();
            }
            if (ClientClock.micros() >= nextProgressUs) {
                nextProgressUs += PROGRESS_US;
                options.progress.accept(tally.progress(traffic.running()));
            }
        }
    }
}
