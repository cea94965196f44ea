package dev.tollgate.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A queue for each key, and the keys take turns, so one that brings much delays only itself. Its user bounds and locks it. */
public final class RoundRobin<K, T> {
    private record Line<K, T>(K key, Deque<T> items) {}

    private final Map<K, Line<K, T>> lines = new HashMap<>();
    private final Deque<Line<K, T>> turns = new ArrayDeque<>();

    public void add(K key, T item) {
        Line<K, T> line = lines.get(key);
        if (line == null) {
            line = new Line<>(key, new ArrayDeque<>());
            lines.put(key, line);
            turns.add(line);
        }
        line.items.add(item);
    }

    /** The oldest item of the key whose turn it is. It must not be empty. */
    public T remove() {
        Line<K, T> line = turns.remove();
        T item = line.items.remove();
        if (line.items.isEmpty()) {
            lines.remove(line.key);
        } else {
            turns.add(line);
        }
        return item;
    }

    public boolean isEmpty() {
        return turns.isEmpty();
    }

    public int sizeOf(K key) {
        Line<K, T> line = lines.get(key);
        return line == null ? 0 : line.items.size();
    }

    public @Nullable T oldestOf(K key) {
        Line<K, T> line = lines.get(key);
        return line == null ? null : line.items.peek();
    }
}
