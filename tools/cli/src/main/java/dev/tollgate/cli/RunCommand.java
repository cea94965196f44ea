package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.ExitGuard;
import dev.tollgate.console.Wording;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Submits a query, runs a command while it keeps the lease, and releases it. It exits with the"
                + " command's status, or 75 if it is rejected or preempted.")
final class RunCommand extends ClientCommand {
    private static final int CANNOT_START = 127;
    private static final int INTERRUPTED = 130;

    /** Elsewhere {@link ProcessFamily} can miss a daemon, which would run at full speed. */
    private static final boolean CAN_PAUSE = System.getProperty("os.name").equals("Linux");

    @Mixin
    private final QueryFile file = new QueryFile();

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND", description = "What to run. Put -- before it.")
    List<String> command = new ArrayList<>();

    @Option(names = "--json", description = "Prints the record to standard error as JSON.")
    boolean json;

    /**
     * A command that slows itself stays responsive, and can slow work that a signal does not reach. It is off by default,
     * since a command that ignores its speed would use capacity that it was not given. Turn it on once the command obeys
     * TOLLGATE_SPEED_FILE. See journal/holders-and-speeds.md.
     */
    @Option(
            names = "--follows-speed",
            description = "The command reads TOLLGATE_SPEED_FILE and slows its own work, so it is not paused.")
    boolean followsSpeed;

    private final CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    private final Notices notices = new Notices(interrupted);

    @Override
    protected int execute() throws IOException, InterruptedException {
        Query written = file.read();
        try (ExitGuard guard = new ExitGuard(() -> interrupted.complete(true));
                Notices printed = notices;
                TollgateClient client =
                        TollgateClient.connect(cluster.options().withFollowSpeeds(followsSpeed || CAN_PAUSE))) {
            Query query = file.identify(written, client);
            notices.add(() -> announceWait(json, query));
            CompletableFuture<Reservation> decided = client.reserve(query);
            CompletableFuture.anyOf(decided, interrupted)
                    .exceptionally(fault -> fault)
                    .join();
            if (interrupted.isDone()) {
                // Closing the client withdraws the query, unless its ID is another submitter's.
                return INTERRUPTED;
            }
            Reservation reservation = BlockingClient.await(decided);
            if (reservation.heldByAnother()) {
                tell(query.id() + " is held by another submitter, so the command does not run here."
                        + " Add --new-id for a new attempt.");
                return REJECTED;
            }
            if (reservation.preempted()) {
                tell(reservation.lost().join());
                return REJECTED;
            }
            QueryRecord record = reservation.record();
            notices.add(() -> announce(record, query));
            notices.awaitBriefly();
            return record.held() ? run(reservation, query) : REJECTED;
        }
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

    private int run(Reservation reservation, Query query) throws InterruptedException {
        Supervisor.Ending ending;
        try {
            ending = new Supervisor(reservation, query.leaseS(), followsSpeed, interrupted, this::tell)
                    .run(RawArguments.of(command));
        } catch (IOException cannotStart) {
            tell(String.valueOf(cannotStart.getMessage()));
            ending = Supervisor.Ending.notStarted(CANNOT_START);
        }
        if (ending.runsOn()) {
            // An ending would tell the cluster that the work has stopped.
            reservation.abandon();
            return ending.status() != 0 ? ending.status() : REJECTED;
        }
        try {
            BlockingClient.await(release(reservation, ending));
        } catch (TollgateException fault) {
            tell("The reservation could not be released, and will expire. " + fault.getMessage());
        }
        CompletableFuture<String> lost = reservation.lost();
        if (ending.finished() && lost.isDone()) {
            tell(lost.join() + " The command did not have its lease to the end.");
        }
        if (reservation.preempted() && !ending.finished()) {
            return REJECTED;
        }
        // A command that was stopped, or lost its lease, must not pass for one that finished.
        return (ending.finished() && !lost.isDone()) || ending.status() != 0 ? ending.status() : REJECTED;
    }

    /** The time of a command that failed says nothing of how long such work takes. */
    private static CompletableFuture<QueryRecord> release(Reservation reservation, Supervisor.Ending ending) {
        if (!ending.finished()) {
            return reservation.cancel();
        }
        return ending.status() == 0 ? reservation.complete(null) : reservation.completeUntimed(null);
    }

    private void tell(String message) {
        notices.add(() -> complain(message));
    }
}
