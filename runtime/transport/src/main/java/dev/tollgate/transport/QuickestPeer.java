package dev.tollgate.transport;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses among peers that can do the same job. It stays with one until that fails, or another is clearly quicker. */
final class QuickestPeer<T> {
    private static final long CLEARLY_QUICKER_MS = 25;
    private static final long TIME_OTHERS_EVERY_MS = 1000;

    private final Function<String, Connection<T>> connections;
    private final Map<List<String>, String> chosen = new ConcurrentHashMap<>();

    QuickestPeer(Function<String, Connection<T>> connections) {
        this.connections = connections;
    }

    /** Null if none is known to receive. */
    @Nullable
    Connection<T> among(List<String> addresses) {
        if (addresses.isEmpty()) {
            return null;
        }
        String present = chosen.getOrDefault(addresses, addresses.get(0));
        Connection<T> best = connections.apply(present);
        for (String address : addresses) {
            if (!address.equals(present)) {
                Connection<T> other = connections.apply(address);
                other.askForReceiptEvery(TIME_OTHERS_EVERY_MS);
                if (other.proven()
                        && (!best.proven() || other.receiptDelayMs() + CLEARLY_QUICKER_MS < best.receiptDelayMs())) {
                    best = other;
                    chosen.put(addresses, address);
                }
            }
        }
        return best.proven() ? best : null;
    }
}
