package dev.tollgate.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.HashMap;
import java.util.Map;

/**
 * Asks the kernel whether connections are still open. {@link Connection#closed} turns true only once the connection's
 * event loop has read the end of the stream, which on an overloaded machine can be seconds after it arrived.
 *
 * <p>It reads nothing, and needs no event loop. It is not thread-safe.
 */
public final class SocketPoll implements AutoCloseable {
    /** What the last {@link #poll} found. */
    public enum State {
        OPEN,
        /** Something waits to be read. It may be the end of the stream, or have that behind it. */
        UNREAD,
        CLOSED
    }

    private final Selector selector = Selector.open();
    private final Map<Connection<?>, SelectionKey> keys = new HashMap<>();

    public SocketPoll() throws IOException {}

    /** Call it on the connection's loop, once a message has come. */
    public void add(Connection<?> connection) {
        if (!selector.isOpen() || keys.containsKey(connection)) {
            return;
        }
        try {
            keys.put(connection, connection.channel().register(selector, SelectionKey.OP_READ));
        } catch (ClosedChannelException | CancelledKeyException closed) {
            // A connection without a key counts as closed.
        }
    }

    /** One system call for all the connections. Call it regularly, since it also frees the sockets of closed ones. */
    public void poll() {
        if (selector.isOpen()) {
            try {
                selector.selectedKeys().clear();
                selector.selectNow();
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
        keys.values().removeIf(key -> !key.isValid());
    }

    public State stateOf(Connection<?> connection) {
        SelectionKey key = keys.get(connection);
        if (key == null || !key.isValid() || connection.closed()) {
            return State.CLOSED;
        }
        return selector.selectedKeys().contains(key) ? State.UNREAD : State.OPEN;
    }

    @Override
    public void close() {
        try {
            selector.close();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
