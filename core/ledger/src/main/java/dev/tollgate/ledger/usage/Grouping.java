package dev.tollgate.ledger.usage;

import dev.tollgate.model.InvalidInputException;
import java.util.List;
import java.util.Locale;

/** What one row of a usage report stands for. The rows of each grouping add up to the whole bill. */
public enum Grouping {
    TENANT,
    SITE,
    LINK,
    TENANT_SITE,
    TENANT_LINK;

    /** By its {@link #toString}. */
    public static Grouping named(String name) {
        for (Grouping grouping : values()) {
            if (grouping.toString().equals(name)) {
                return grouping;
            }
        }
        throw new InvalidInputException("by", "is '" + name + "'. Give any of " + List.of(values()) + ".");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
