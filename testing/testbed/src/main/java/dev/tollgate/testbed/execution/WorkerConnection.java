package dev.tollgate.testbed.execution;

import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.worker.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One worker, as the driver knows it. One that restarts, or comes back after it was taken for lost, is a new hand. */
final class WorkerConnection {
    private static final long FRESH_MS = 1500;
    private static final long NEVER = Long.MAX_VALUE;

    final String name;
    final String site;
    private final List<Note.Stop> unsentStops = new ArrayList<>();
    Connection<Note> connection;
    private @Nullable Long processId;
    private boolean keepsPace;
    private long lostAtMs = NEVER;
    long bookedMillicores;
    private long millicores;
    private long heardAtMs = Long.MIN_VALUE;
    private long clockAheadMs;

    WorkerConnection(String name, String site, Connection<Note> connection) {
        this.name = name;
        this.site = site;
        this.connection = connection;
    }

    void hear(Note.Heartbeat heartbeat) {
        heardAtMs = Monotonic.millis();
        clockAheadMs = heartbeat.clockMs() - heardAtMs;
        millicores = heartbeat.millicores();
        processId = heartbeat.processId();
        keepsPace = Boolean.TRUE.equals(heartbeat.keepsPace());
    }

    boolean keepsPace() {
        return keepsPace;
    }

    boolean mayRejoin() {
        return processId != null;
    }

    /** Once true, it stays so. */
    boolean isLost() {
        if (connection.closed() && lostAtMs == NEVER) {
            lostAtMs = Monotonic.millis() + (mayRejoin() ? Note.Rejoin.WITHIN_MS : 0);
        }
        return Monotonic.millis() >= lostAtMs;
    }

    /** The heartbeat came on the successor of the closed connection. If it is another process's, this hand is lost. */
    boolean tryRejoin(Connection<Note> successor, Note.Heartbeat heartbeat) {
        if (isLost() || !Objects.equals(processId, heartbeat.processId())) {
            lostAtMs = Long.MIN_VALUE;
            return false;
        }
        connection = successor;
        lostAtMs = NEVER;
        hear(heartbeat);
        unsentStops.forEach(successor::send);
        unsentStops.clear();
        return true;
    }

    void stop(String job) {
        Note.Stop stop = new Note.Stop(job);
        if (!connection.send(stop) && connection.closed()) {
            unsentStops.add(stop);
        }
    }

    boolean usable() {
        return heardAtMs != Long.MIN_VALUE && !isLost();
    }

    boolean fresh() {
        return heardAtMs > Monotonic.millis() - FRESH_MS && !connection.closed();
    }

    /** A site may have more workers than servers. */
    boolean hasCores() {
        return millicores > 0;
    }

    long millicores() {
        return millicores;
    }

    long freeMillicores() {
        return millicores - bookedMillicores;
    }

    /** A heartbeat is heard after it was stamped, so this errs early, however late the order then arrives. */
    long onItsClock(long driverMs) {
        return driverMs + clockAheadMs;
    }
}
