package dev.tollgate.simulation.invariants;

import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Estate;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares two ledgers, or what they gave, down to their private fields. A new field is compared without being listed. */
final class Differences {
    /** Wiring, caches, what only one batch reports, and the prices' notes, on which no decision's safety rests. */
    private static final Set<String> SKIPPED = Set.of("""
            Ledger.handlers Ledger.note Ledger.notedAtMs Applied.notes EventWriter.time EventWriter.history
            LeaseManager.history Ledger.history LevelTwoPromises.history LeaseManager.released LeaseManager.changed
            LeaseManager.newlyReplaced Lapses.expire BatchDatedSpending.day BatchDatedSpending.dayJustBefore
            Leases.touched Held.touched LedgerView.estate Totals.lastCopy Totals.changed LeaseManager.reports
            LeaseManager.decisions Held.decided Held.packed Held.submitter Held.ownTransferMs Held.keptAtMs
            Estate.lastNext""".split("\\s+"));

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers())
                            && !SKIPPED.contains(type.getSimpleName() + "." + field.getName())
                            && field.trySetAccessible())
                    .toList();
        }
    };

    private final IdentityHashMap<Object, Object> compared = new IdentityHashMap<>();

    private Differences() {}

    /** The path to the first difference and the two values there, or null. */
    static @Nullable String between(@Nullable Object one, @Nullable Object other) {
        return new Differences().find(one, other);
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable String find(@Nullable Object one, @Nullable Object other) {
        if (one == other) {
            return null;
        } else if (one instanceof Map<?, ?> left && other instanceof Map<?, ?> right) {
            return inMaps(left, right);
        } else if (one instanceof HashSet<?> && one.equals(other)) {
            return null;
        } else if (one instanceof Collection<?> left && other instanceof Collection<?> right) {
            return inArrays(left.toArray(), right.toArray());
        } else if (one == null || other == null || one.getClass() != other.getClass()) {
            return both(one, other);
        } else if (one instanceof Outcome.Member left && other instanceof Outcome.Member right) {
            // Either may hold its placement packed.
            return find(
                    List.of(left.id(), left.placement().get()),
                    List.of(right.id(), right.placement().get()));
        } else if (one.getClass().isArray()) {
            return inArrays(one, other);
        } else if (!one.getClass().getName().startsWith("dev.tollgate") || one instanceof Enum) {
            return one.equals(other) ? null : both(one, other);
        }
        return compared.put(one, other) == other ? null : inFields(one, other);
    }

    /** A count that has gone back to zero is the same as none. */
    private @Nullable String inMaps(Map<?, ?> one, Map<?, ?> other) {
        Set<Object> keys = new HashSet<>(one.keySet());
        keys.addAll(other.keySet());
        for (Object key : keys) {
            String found = find(
                    one.containsKey(key) ? one.get(key) : (Object) 0L,
                    other.containsKey(key) ? other.get(key) : (Object) 0L);
            if (found != null) {
                return "[" + key + "]" + found;
            }
        }
        return null;
    }

    private @Nullable String inArrays(Object one, Object other) {
        if (Array.getLength(one) != Array.getLength(other)) {
            return ".length" + both(Array.getLength(one), Array.getLength(other));
        } else if (!(one instanceof Object[]) && Objects.deepEquals(one, other)) {
            return null;
        }
        for (int index = 0; index < Array.getLength(one); index++) {
            String found = find(Array.get(one, index), Array.get(other, index));
            if (found != null) {
                return "[" + index + "]" + found;
            }
        }
        return null;
    }

    private @Nullable String inFields(Object one, Object other) {
        fillIn(one);
        fillIn(other);
        try {
            for (Field field : FIELDS.get(one.getClass())) {
                String found = find(field.get(one), field.get(other));
                if (found != null) {
                    return "." + field.getName() + found;
                }
            }
            return null;
        } catch (IllegalAccessException fault) {
            throw new IllegalStateException(fault);
        }
    }

    /** An estate looks a tenant's resources up on demand, so they are all asked for before they are compared. */
    private static void fillIn(Object value) {
        if (value instanceof Estate estate) {
            estate.topology()
                    .tenants()
                    .forEach(tenant -> estate.limitIndexesOf(estate.tenants().of(tenant.name())));
        }
    }

    private static String both(@Nullable Object one, @Nullable Object other) {
        return " is " + other + ", not " + one;
    }
}
