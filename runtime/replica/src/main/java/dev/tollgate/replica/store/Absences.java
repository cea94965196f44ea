package dev.tollgate.replica.store;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * IDs that were lately found to have no decision, so that a query's several look-ups cost one search of the tables.
 * Any thread may use it. Forgetting is always safe.
 */
final class Absences {
    private static final int SLOTS = 1 << 18;

    private final AtomicReferenceArray<@Nullable Object> slots = new AtomicReferenceArray<>(SLOTS);

    /** Only RocksDB's tables need this. Without them, it should not cost each decision a miss of the processor's cache. */
    private volatile boolean used;

    boolean contains(String id) {
        return used && id.equals(slots.get(slot(id)));
    }

    /** The slot is claimed before the search, so that a decision during the search takes it back. */
    void addIf(String id, Predicate<String> absent) {
        used = true;
        Object claim = new Object();
        slots.set(slot(id), claim);
        if (absent.test(id)) {
            slots.compareAndSet(slot(id), claim, id);
        }
    }

    /** Call it once a search would find the decision. */
    void remove(String id) {
        if (used) {
            slots.set(slot(id), null);
        }
    }

    private static int slot(String id) {
        return (id.hashCode() * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
    }
}
