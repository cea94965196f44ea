package dev.tollgate.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.vertx.core.http.HttpConnection;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the connections of one port within what the process can afford. When there is no room for another, whoever has
 * most loses the one that it used longest ago. A connection is nobody's until a request on it has shown a token.
 */
public final class ClientConnections {
    public static final String NOBODY = "";

    private static final int MOST = 20_000;
    private static final long HEAP_BYTES_EACH = 24 << 10;

    /** Of connections that are being closed on loops that are busy. */
    private static final int MOST_CLOSING = 128;

    private final int limit;
    private final Map<Channel, String> holders = new HashMap<>();
    private final Map<String, Set<Channel>> byHolder = new HashMap<>();
    private int open;

    /** Half of the file descriptors are left for the disk and for other nodes. */
    public ClientConnections() {
        this((int) Math.min(Math.min(MOST, Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH), fileDescriptors() / 2));
    }

    static long fileDescriptors() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    ClientConnections(int limit) {
        this.limit = limit;
    }

    public synchronized int count() {
        return open;
    }

    public synchronized void usedBy(HttpConnection connection, String holder) {
        Channel channel = VertxInternals.channelOf(connection);
        if (remove(channel)) {
            add(channel, holder);
        }
    }

    /** Before any handshake. If it returns true, {@link #closed} must follow. */
    boolean admit(Channel channel) {
        Channel evicted = null;
        synchronized (this) {
            if (open >= limit + MOST_CLOSING) {
                return false;
            }
            if (holders.size() >= limit) {
                evicted = Collections.max(byHolder.values(), Comparator.comparingInt(Set::size))
                        .iterator()
                        .next();
                remove(evicted);
            }
            add(channel, NOBODY);
            open++;
        }
        if (evicted != null) {
            VertxInternals.closeAtOnce(evicted);
        }
        return true;
    }

    synchronized void closed(Channel channel) {
        remove(channel);
        open--;
    }

    private void add(Channel channel, String holder) {
        holders.put(channel, holder);
        byHolder.computeIfAbsent(holder, first -> new LinkedHashSet<>()).add(channel);
    }

    private boolean remove(Channel channel) {
        String holder = holders.remove(channel);
        if (holder != null) {
            byHolder.computeIfPresent(holder, (same, held) -> held.remove(channel) && held.isEmpty() ? null : held);
        }
        return holder != null;
    }
}
