package dev.tollgate.model;

import org.jspecify.annotations.Nullable;

/**
 * A map from names to indexes, by open addressing. Each decision looks up dozens of names, and a {@code HashMap} follows
 * two more pointers for each, and calls {@code hashCode} and {@code equals} indirectly.
 */
final class NameIndex {
    private final @Nullable String[] names;
    private final int[] indexes;
    private final int shift;

    NameIndex(int most) {
        names = new String[4 * Integer.highestOneBit(2 * most + 1)];
        indexes = new int[names.length];
        shift = Integer.numberOfLeadingZeros(names.length) + 1;
    }

    void put(String name, int index) {
        int slot = slotOf(name);
        names[slot] = name;
        indexes[slot] = index;
    }

    /** Or {@link Estate#NONE}. */
    int get(@Nullable String name) {
        if (name == null) {
            return Estate.NONE;
        }
        int slot = slotOf(name);
        return names[slot] == null ? Estate.NONE : indexes[slot];
    }

    private int slotOf(String name) {
        int slot = (name.hashCode() * 0x9E3779B9) >>> shift;
        while (names[slot] != null && !name.equals(names[slot])) {
            slot = (slot + 1) & (names.length - 1);
        }
        return slot;
    }
}
