package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the code that applies a record. Each manager registers the types of record that change its part of the ledger. */
final class Handlers {
    private final Map<Class<?>, Function<Entry, Outcome>> byType = new HashMap<>();

    <E extends Entry> void on(Class<E> type, Function<E, Outcome> handler) {
        if (byType.put(type, entry -> handler.apply(type.cast(entry))) != null) {
            throw new IllegalStateException(type + " has two handlers");
        }
    }

    /** For a record that is never refused. */
    <E extends Entry> void always(Class<E> type, Consumer<E> handler) {
        on(type, entry -> {
            handler.accept(entry);
            return Accounts.DONE;
        });
    }

    /** A record with no handler would otherwise be found only once it is in the log, where it stops every replica. */
    void requireAll() {
        for (Class<?> type : Entry.class.getPermittedSubclasses()) {
            if (!byType.containsKey(type)) {
                throw new IllegalStateException(type + " has no handler");
            }
        }
    }

    Outcome apply(Entry entry) {
        return requireNonNull(byType.get(entry.getClass())).apply(entry);
    }
}
