package dev.tollgate.transport;

import dev.tollgate.model.InvalidInputException;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The checks that a node's files share. */
final class Fields {
    private Fields() {}

    static <T> T present(String field, @Nullable T value) {
        if (value == null) {
            throw new InvalidInputException(field, "is required. Add it.");
        }
        return value;
    }

    static <C extends Collection<?>> C noNulls(String field, @Nullable C values) {
        C entries = present(field, values);
        if (entries.stream().anyMatch(Objects::isNull)) {
            throw new InvalidInputException(field, "has an empty entry. Fill it in or remove it.");
        }
        return entries;
    }
}
