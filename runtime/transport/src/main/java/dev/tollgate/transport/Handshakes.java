package dev.tollgate.transport;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The sockets at a port for nodes that have yet to show a certificate. Anyone can open those, and could use up the file
 * descriptors before they time out. So past a limit, each new one ends the oldest.
 */
public final class Handshakes<C> {
    public static final int LIMIT = (int) Math.min(1024, ClientConnections.fileDescriptors() / 8);

    /** A socket keeps its descriptor until its own loop has closed it, and a burst can outrun that loop. */
    private static final int MOST_CLOSING = Math.max(1, LIMIT / 8);

    private final Set<C> pending = new LinkedHashSet<>();
    private final Set<C> closing = new HashSet<>();
    private final Consumer<C> close;

    /** {@code close} is called on any thread, and must not block. */
    public Handshakes(Consumer<C> close) {
        this.close = close;
    }

    /** If it returns false, close the channel at once. */
    public boolean admit(C channel) {
        C oldest = null;
        synchronized (this) {
            if (pending.size() >= LIMIT) {
                if (closing.size() >= MOST_CLOSING) {
                    return false;
                }
                oldest = pending.iterator().next();
                pending.remove(oldest);
                closing.add(oldest);
            }
            pending.add(channel);
        }
        if (oldest != null) {
            close.accept(oldest);
        }
        return true;
    }

    /** Call it when the handshake succeeds, and when the channel closes. */
    public synchronized void ended(C channel) {
        pending.remove(channel);
        closing.remove(channel);
    }
}
