package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Submits a query, runs a command while it keeps the lease and follows the speed, and releases it."
                + " It exits with the command's status, or 75 if the query is rejected or gives up.")
final class RunCommand extends ClientCommand {
    private static final int CANNOT_START = 127;
    private static final int INTERRUPTED = 130;
    private static final long WATCH_MS = 50;
    private static final long LONGEST_GRACE_MS = 5000;
    private static final Duration GRACE_AFTER_LOSS = Duration.ofSeconds(1);

    @Mixin
    private final QueryFile file = new QueryFile();

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND", description = "What to run. Put -- before it.")
    List<String> command = new ArrayList<>();

    @Option(names = "--json", description = "Prints the record to standard error as JSON.")
    boolean json;

    @Option(
            names = "--follows-speed",
            description = "The command slows itself as TOLLGATE_SPEED_FILE says, so it need not be paused.")
    boolean followsSpeed;

    private final CompletableFuture<Boolean> interrupted = new CompletableFuture<>();

    @Override
    int execute() throws IOException, InterruptedException {
        Query written = file.read();
        // The watchdog starts first, so that this takes nothing from the lease or the deadline.
        try (ExitGuard guard = new ExitGuard(() -> interrupted.complete(true));
                Watchdog watchdog = Watchdog.start();
                TollgateClient client = TollgateClient.connect(cluster.options().withFollowSpeeds(true))) {
            Query query = file.identify(written, client);
            announceWait(json, query);
            CompletableFuture<Reservation> decided = client.reserve(query);
            CompletableFuture.anyOf(decided, interrupted)
                    .exceptionally(fault -> fault)
                    .join();
            if (interrupted.isDone()) {
                release(withdraw(client, query.id(), decided));
                return INTERRUPTED;
            }
            Reservation reservation = BlockingClient.await(decided);
            if (reservation.heldByAnother()) {
                complain(query.id() + " is held by another submitter, so the command does not run here."
                        + " Add --new-id for a new attempt.");
                return REJECTED;
            }
            announce(reservation.record(), query);
            return reservation.mayRun() ? run(reservation, query, watchdog) : REJECTED;
        }
    }

    /** Once the ID is decided, only the answer tells whether its lease is this run's to end. */
    private static CompletableFuture<QueryRecord> withdraw(
            TollgateClient client, String id, CompletableFuture<Reservation> decided) {
        return client.get(id)
                .thenCompose(
                        found -> found.record() == null ? client.cancel(id) : decided.thenCompose(Reservation::cancel));
    }

    private void announce(QueryRecord record, Query query) throws IOException {
        if (json) {
            err().json(record);
        } else if (record.lease() == null) {
            err().lines(Wording.of(record, query));
        } else {
            err().line(Wording.headline(record));
        }
        if (!json && !record.held()) {
            err().line("This ID will always get this answer. Add --new-id for a new attempt.");
        }
    }

    private int run(Reservation reservation, Query query, Watchdog watchdog) throws InterruptedException {
        boolean completed = false;
        int status = CANNOT_START;
        try (CommandFiles files = new CommandFiles(reservation, this::complain)) {
            ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
            files.handOver(builder.environment());
            Process process;
            try (watchdog) {
                double floor = reservation.placement().floor();
                process = watchdog.launch(builder, reservation.remaining(), speed(reservation), floor);
                completed = supervise(process, watchdog, reservation, query);
            }
            status = process.waitFor();
            // A command that was stopped must not pass for one that finished.
            return completed || (status != 0 && !reservation.gaveUp()) ? status : REJECTED;
        } catch (IOException cannotStart) {
            complain(String.valueOf(cannotStart.getMessage()));
            return CANNOT_START;
        } finally {
            release(
                    !completed
                            ? reservation.cancel()
                            : status == 0 ? reservation.complete(null) : reservation.completeUntimed(null));
        }
    }

    /** The share of the time for which the command is left to run. */
    private double speed(Reservation reservation) {
        return followsSpeed ? 1 : reservation.speed().speed();
    }

    /** Returns whether the command ended by itself. It is asked to stop early enough to be gone when the lease is. */
    private boolean supervise(Process process, Watchdog watchdog, Reservation reservation, Query query)
            throws InterruptedException {
        ProcessFamily family = new ProcessFamily(process.toHandle());
        Duration grace = Duration.ofMillis(Math.min(LONGEST_GRACE_MS, (long) (query.leaseS() * 1000 / 5)));
        double floor = reservation.placement().floor();
        for (int turn = 0; !process.waitFor(WATCH_MS, TimeUnit.MILLISECONDS); turn++) {
            Duration left = reservation.remaining();
            if (interrupted.isDone() || left.compareTo(grace) < 0 || (floor < 1 && !watchdog.isAlive())) {
                complain(whyItStops(reservation, left, grace) + " Stopping the command.");
                Duration toEnd =
                        Collections.min(List.of(grace, left.isZero() ? GRACE_AFTER_LOSS : left.minusMillis(WATCH_MS)));
                // A paused command would not act on SIGTERM.
                watchdog.allow(toEnd, 1, 1);
                family.stop(toEnd);
                return false;
            }
            watchdog.allow(left, speed(reservation), floor);
            if (turn % 10 == 0) {
                family.refresh();
            }
        }
        return !interrupted.isDone();
    }

    private String whyItStops(Reservation reservation, Duration left, Duration grace) {
        if (interrupted.isDone()) {
            return "Interrupted.";
        }
        if (left.compareTo(grace) >= 0) {
            return "The process that keeps the command to its speed has ended.";
        }
        // The reason comes a moment after the lease has ended.
        return reservation
                .lost()
                .completeOnTimeout(
                        "The lease is running out, and cannot be renewed.",
                        left.isZero() ? 4 * WATCH_MS : 0,
                        TimeUnit.MILLISECONDS)
                .join();
    }

    private void release(CompletableFuture<QueryRecord> ending) {
        try {
            BlockingClient.await(ending);
        } catch (TollgateException fault) {
            complain("The reservation could not be released, and will expire. " + fault.getMessage());
        }
    }
}
