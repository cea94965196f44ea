package dev.tollgate.replica.wire;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The wires that others have dialled. Each has a thread, so past a limit a new one ends the oldest. Those in their handshake
 * are counted apart, since anyone can open them.
 */
final class AcceptedWires implements Wire.Receiver {
    /** A follower needs one, and a few more while leaders change. */
    static final int LIMIT = 8;

    private final @Nullable WireTls tls;
    private final Wire.Receiver receiver;
    private final Set<Wire> opening = new LinkedHashSet<>();
    private final Set<Wire> open = new LinkedHashSet<>();
    private int threads;
    private boolean closed;

    AcceptedWires(@Nullable WireTls tls, Wire.Receiver receiver) {
        this.tls = tls;
        this.receiver = receiver;
    }

    synchronized void accept(SocketChannel socket) throws IOException {
        // A wire that was ended keeps its thread until the receiver returns.
        if (closed || threads >= 4 * LIMIT) {
            socket.close();
            return;
        }
        Wire wire = new Wire(socket, tls == null ? null : tls.toAccept(), this);
        add(opening, wire);
        threads++;
        wire.start(null);
    }

    private static void add(Set<Wire> wires, Wire wire) {
        if (wires.size() >= LIMIT) {
            Wire oldest = wires.iterator().next();
            wires.remove(oldest);
            oldest.close();
        }
        wires.add(wire);
    }

    @Override
    public void opened(Wire wire) throws IOException {
        synchronized (this) {
            if (opening.remove(wire)) {
                add(open, wire);
            }
        }
        receiver.opened(wire);
    }

    @Override
    public void received(Wire wire, ByteBuffer message) throws IOException {
        receiver.received(wire, message);
    }

    @Override
    public void closed(Wire wire, Throwable cause) {
        synchronized (this) {
            opening.remove(wire);
            open.remove(wire);
            threads--;
        }
        receiver.closed(wire, cause);
    }

    synchronized void close() {
        closed = true;
        opening.forEach(Wire::close);
        open.forEach(Wire::close);
    }
}
