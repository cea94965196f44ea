package dev.tollgate.testbed.execution;

import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.worker.Note;

/** One worker over one connection, as the driver knows it. A worker that comes back is a new hand. */
final class WorkerConnection {
    private static final long FRESH_MS = 1500;

    final String name;
    final String site;
    final Connection<Note> connection;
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
    }

    boolean usable() {
        return heardAtMs != Long.MIN_VALUE && !connection.closed();
    }

    boolean fresh() {
        return heardAtMs > Monotonic.millis() - FRESH_MS;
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
