package dev.tollgate.server.usage;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Work that a report will come back for. It takes much heap, so only a little is kept, and not for long. */
final class Lately<K, V> {
    /** As many as a leader serves at once. */
    static final int MOST = 4;

    private record Kept<V>(V value, long sinceNanos) {}

    private final Duration lifetime;
    private final Map<K, Kept<V>> oldestFirst = new LinkedHashMap<>();

    Lately(Duration lifetime) {
        this.lifetime = lifetime;
    }

    @Nullable
    V take(K key) {
        Kept<V> kept = oldestFirst.remove(key);
        return kept == null ? null : kept.value;
    }

    void put(K key, V value) {
        if (take(key) == null && oldestFirst.size() == MOST) {
            oldestFirst.remove(oldestFirst.keySet().iterator().next());
        }
        oldestFirst.put(key, new Kept<>(value, System.nanoTime()));
    }

    void expire() {
        oldestFirst.values().removeIf(kept -> System.nanoTime() - kept.sinceNanos >= lifetime.toNanos());
    }

    void clear() {
        oldestFirst.clear();
    }
}
