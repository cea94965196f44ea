package dev.tollgate.worker;

import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import java.util.ArrayList;
import java.util.List;

/** One job's way to its driver. It keeps the job's notes, since a driver that rejoins may have missed the last of them. */
final class DriverLink {
    private static final long NEVER = Long.MAX_VALUE;

    private final boolean mayRejoin;
    private final List<Note> told = new ArrayList<>();
    private Connection<Note> connection;
    private long goneAtMs = NEVER;

    DriverLink(Connection<Note> connection, boolean mayRejoin) {
        this.connection = connection;
        this.mayRejoin = mayRejoin;
    }

    void send(Note note) {
        told.add(note);
        connection.send(note);
    }

    void rejoin(Connection<Note> successor, int heard) {
        connection = successor;
        goneAtMs = NEVER;
        told.stream().skip(heard).forEach(successor::send);
    }

    boolean isOn(Connection<Note> caller) {
        return connection.equals(caller);
    }

    boolean isGone() {
        if (connection.closed() && goneAtMs == NEVER) {
            goneAtMs = Monotonic.millis() + (mayRejoin ? Note.Rejoin.WITHIN_MS : 0);
        }
        return Monotonic.millis() >= goneAtMs;
    }
}
