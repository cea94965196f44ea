package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Submits a query, runs a command while it keeps the lease, and releases it. It exits with the"
                + " command's status, or 75 on a rejection.")
final class RunCommand extends ClientCommand {
    private static final int CANNOT_START = 127;
    private static final int INTERRUPTED = 130;
    /** Linux refuses a longer variable than 128 KiB. */
    private static final int LONGEST_VARIABLE = 100_000;

    private static final long WATCH_MS = 50;
    private static final long LONGEST_GRACE_MS = 5000;
    private static final Duration GRACE_AFTER_LOSS = Duration.ofSeconds(1);

    @Mixin
    private final QueryFile file = new QueryFile();

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND", description = "What to run. Put -- before it.")
    List<String> command = new ArrayList<>();

    @Option(names = "--json", description = "Prints the record to standard error as JSON.")
    boolean json;

    private final CompletableFuture<Boolean> interrupted = new CompletableFuture<>();

    @Override
    int execute() throws IOException, InterruptedException {
        Query written = file.read();
        try (ExitGuard guard = new ExitGuard(() -> interrupted.complete(true));
                TollgateClient client = connect()) {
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
            return reservation.mayRun() ? run(reservation, query) : REJECTED;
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

    private int run(Reservation reservation, Query query) throws IOException, InterruptedException {
        Path placement = Files.createTempFile("tollgate-placement", ".json");
        Path down = Files.createTempFile("tollgate-down", ".txt");
        boolean completed = false;
        try {
            reservation.onDown(resources -> passOn(resources, down));
            Process process;
            try (Watchdog watchdog = Watchdog.start()) {
                process = start(reservation, placement, down);
                watchdog.watch(process, reservation.remaining());
                completed = supervise(process, watchdog, reservation, query);
            }
            int status = process.waitFor();
            // A command that was stopped must not pass for one that finished.
            return completed || status != 0 ? status : REJECTED;
        } catch (IOException cannotStart) {
            complain(String.valueOf(cannotStart.getMessage()));
            return CANNOT_START;
        } finally {
            reservation.onDown(resources -> {});
            Files.deleteIfExists(placement);
            Files.deleteIfExists(down);
            release(completed ? reservation.complete(null) : reservation.cancel());
        }
    }

    private void passOn(List<String> down, Path file) {
        complain(
                down.isEmpty()
                        ? "All of the placement answers again."
                        : "Down in the placement: " + String.join(", ", down));
        try {
            Path fresh = Files.write(Files.createTempFile(file.getParent(), "tollgate-down", ".txt"), down);
            Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException fault) {
            complain("Cannot tell the command: " + fault.getMessage());
        }
    }

    private Process start(Reservation reservation, Path placementFile, Path downFile) throws IOException {
        String placement = Json.text(reservation.placement());
        Files.writeString(placementFile, placement);
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        Map<String, String> environment = builder.environment();
        environment.put("TOLLGATE_QUERY_ID", reservation.id());
        environment.put("TOLLGATE_SITES", String.join(",", Wording.sites(reservation.placement())));
        environment.put("TOLLGATE_PLACEMENT_FILE", placementFile.toString());
        environment.put("TOLLGATE_DOWN_FILE", downFile.toString());
        environment.compute(
                "TOLLGATE_PLACEMENT", (name, old) -> placement.length() <= LONGEST_VARIABLE ? placement : null);
        return builder.start();
    }

    /** Returns whether the command ended by itself. It is asked to stop early enough to be gone when the lease is. */
    private boolean supervise(Process process, Watchdog watchdog, Reservation reservation, Query query)
            throws InterruptedException {
        ProcessFamily family = new ProcessFamily(process.toHandle());
        Duration grace = Duration.ofMillis(Math.min(LONGEST_GRACE_MS, (long) (query.leaseS() * 1000 / 5)));
        for (int turn = 0; !process.waitFor(WATCH_MS, TimeUnit.MILLISECONDS); turn++) {
            Duration left = reservation.remaining();
            if (interrupted.isDone() || left.compareTo(grace) < 0) {
                // The reason comes a moment after the lease has ended.
                String why = reservation
                        .lost()
                        .completeOnTimeout(
                                "The lease is running out, and cannot be renewed.",
                                left.isZero() ? 4 * WATCH_MS : 0,
                                TimeUnit.MILLISECONDS)
                        .join();
                complain((interrupted.isDone() ? "Interrupted." : why) + " Stopping the command.");
                family.stop(
                        Collections.min(List.of(grace, left.isZero() ? GRACE_AFTER_LOSS : left.minusMillis(WATCH_MS))));
                return false;
            }
            if (turn % 10 == 0) {
                family.refresh();
            }
            watchdog.allow(left);
        }
        return !interrupted.isDone();
    }

    private void release(CompletableFuture<QueryRecord> ending) {
        try {
            BlockingClient.await(ending);
        } catch (TollgateException fault) {
            complain("The reservation could not be released, and will expire. " + fault.getMessage());
        }
    }
}
