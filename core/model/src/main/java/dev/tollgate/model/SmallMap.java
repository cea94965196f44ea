package dev.tollgate.model;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An unmodifiable map of a few names, in a fixed order. Like {@link Amounts} it is two arrays, since every live lease may
 * hold several, and every plan reads them.
 */
public final class SmallMap<V> extends AbstractMap<String, V> {
    private final String[] names;
    private final Object[] values;

    private SmallMap(String[] names, Object[] values) {
        this.names = names;
        this.values = values;
    }

    /** Each name must come once, and have its value at the same place. */
    public static <V> Map<String, V> of(Collection<String> names, Collection<V> values) {
        return names.isEmpty() ? Map.of() : new SmallMap<>(names.toArray(new String[0]), values.toArray());
    }

    /** Takes a known number of entries, and each name once. */
    public static final class Builder<V> {
        private final String[] names;
        private final Object[] values;
        private int size;

        public Builder(int entries) {
            names = new String[entries];
            values = new Object[entries];
        }

        public void add(String name, V value) {
            names[size] = name;
            values[size++] = value;
        }

        public Map<String, V> build() {
            if (size < names.length) {
                throw new IllegalStateException("It has " + size + " of " + names.length + " entries.");
            }
            return size == 0 ? Map.of() : new SmallMap<>(names, values);
        }
    }

    /** In the order of the names. One that is so already is not copied, since each change to a query checks it all again. */
    static <V> Map<String, V> sorted(Map<String, V> map) {
        if (map instanceof SmallMap<V> small && small.isSorted()) {
            return map;
        }
        String[] names = map.keySet().toArray(new String[0]);
        Arrays.sort(names);
        Object[] values = new Object[names.length];
        for (int index = 0; index < names.length; index++) {
            values[index] = map.get(names[index]);
        }
        return names.length == 0 ? Map.of() : new SmallMap<>(names, values);
    }

    @Override
    public int size() {
        return names.length;
    }

    @Override
    public @Nullable V get(@Nullable Object name) {
        return getOrDefault(name, null);
    }

    @Override
    @SuppressWarnings("NullAway") // It returns null only if it is given null.
    public V getOrDefault(@Nullable Object name, @Nullable V absent) {
        for (int index = 0; index < names.length; index++) {
            if (names[index].equals(name)) {
                return valueAt(index);
            }
        }
        return absent;
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super V> action) {
        for (int index = 0; index < names.length; index++) {
            action.accept(names[index], valueAt(index));
        }
    }

    @Override
    public Set<Entry<String, V>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return names.length;
            }

            @Override
            public Iterator<Entry<String, V>> iterator() {
                return new Entries();
            }
        };
    }

    private boolean isSorted() {
        for (int index = 1; index < names.length; index++) {
            if (names[index - 1].compareTo(names[index]) >= 0) {
                return false;
            }
        }
        return true;
    }

    String nameAt(int index) {
        return names[index];
    }

    @SuppressWarnings("unchecked")
    V valueAt(int index) {
        return (V) values[index];
    }

    private final class Entries implements Iterator<Entry<String, V>> {
        private int index;

        @Override
        public boolean hasNext() {
            return index < names.length;
        }

        @Override
        public Entry<String, V> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return Map.entry(names[index], valueAt(index++));
        }
    }
}
