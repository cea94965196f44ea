package dev.tollgate.relay.hop;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a node serves at once. Anyone may fill it. Once it is full, a new read takes the place of the newest
 * read of the tenant that has most, or else of its own tenant's query that has most. But a query with a floor first takes
 * the place of one with none, and never gives its own up to one.
 */
public final class Slots {
    /** The query that a read is for. */
    public record Owner(String tenant, String query, boolean hasFloor, double rank) {}

    /** {@code stop} ends the read when its place is taken. */
    record Slot(Owner owner, Runnable stop) {
        private String tenant() {
            return owner.tenant;
        }

        private String query() {
            return owner.query;
        }
    }

    private final int size;
    private final List<Slot> oldestFirst = new ArrayList<>();

    Slots(int size) {
        this.size = size;
    }

    /** False if the node is full, and this read's tenant and query have their shares. */
    synchronized boolean tryTake(Slot slot) {
        if (oldestFirst.size() >= size) {
            Slot displaced = toDisplaceFor(slot);
            if (displaced == null) {
                return false;
            }
            release(displaced);
            displaced.stop.run();
        }
        return oldestFirst.add(slot);
    }

    synchronized void release(Slot slot) {
        oldestFirst.remove(slot);
    }

    private @Nullable Slot toDisplaceFor(Slot slot) {
        List<Slot> onSpare =
                oldestFirst.stream().filter(open -> !open.owner.hasFloor).toList();
        if (onSpare.isEmpty()) {
            return slot.owner.hasFloor ? beyondItsShare(oldestFirst, slot) : null;
        }
        return slot.owner.hasFloor
                ? Collections.max(onSpare, Comparator.comparingDouble(open -> open.owner.rank))
                : beyondItsShare(onSpare, slot);
    }

    private static @Nullable Slot beyondItsShare(List<Slot> open, Slot slot) {
        Map<String, List<Slot>> tenants = by(Slot::tenant, open);
        List<Slot> ownTenant = tenants.getOrDefault(slot.tenant(), List.of());
        if (isBeyond(largest(tenants), ownTenant)) {
            return newest(largest(by(Slot::query, largest(tenants))));
        }
        Map<String, List<Slot>> queries = by(Slot::query, ownTenant);
        boolean unfair =
                !queries.isEmpty() && isBeyond(largest(queries), queries.getOrDefault(slot.query(), List.of()));
        return unfair ? newest(largest(queries)) : null;
    }

    /** By two, so that equals do not stop each other's reads in turn. */
    private static boolean isBeyond(List<Slot> theirs, List<Slot> own) {
        return theirs.size() >= own.size() + 2;
    }

    private static Map<String, List<Slot>> by(Function<Slot, String> owner, List<Slot> slots) {
        return slots.stream().collect(groupingBy(owner));
    }

    private static List<Slot> largest(Map<String, List<Slot>> groups) {
        return Collections.max(groups.values(), Comparator.comparingInt(List::size));
    }

    private static Slot newest(List<Slot> slots) {
        return slots.get(slots.size() - 1);
    }
}
