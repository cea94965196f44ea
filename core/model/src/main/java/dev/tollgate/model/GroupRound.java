package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * One renewal of a group of leases. The group's members are exactly what its rounds have added and not dropped, so a lease
 * that its holder has forgotten, or never heard of, is not renewed.
 *
 * @param round 1 for a new group, and then one more after each answer. A round with no answer is repeated unchanged.
 * @param drop they leave before the others are added, and keep only the time that they have
 */
public record GroupRound(long round, List<String> add, List<String> drop) {
    /** It bounds the work of one record, and the size of one answer. The ledger applies it, so it changes only with the feature level. */
    public static final int MAX_MEMBERS = 2000;

    /** A longer lease may need a pin at each renewal, which is a matter of that lease alone. */
    public static final int LONGEST_LEASE_S = 60;

    public GroupRound {
        if (round < 1) {
            throw new InvalidInputException("round", "must be 1 for a new group, and one more after each answer.");
        }
        add = checked("add", add);
        drop = checked("drop", drop);
    }

    /** About how many bytes its IDs take in a message or a record. */
    public long bytes() {
        return bytesOf(add) + bytesOf(drop);
    }

    static long bytesOf(List<String> texts) {
        long bytes = 0;
        for (String text : texts) {
            bytes += text.length() + 2;
        }
        return bytes;
    }

    private static List<String> checked(String field, List<String> given) {
        List<String> ids = requireNonNullElse(given, List.of());
        if (ids.size() > MAX_MEMBERS) {
            throw new InvalidInputException(field, "has over " + MAX_MEMBERS + " IDs. Use several groups.");
        }
        ids.forEach(id -> QueryId.check(field, id));
        return List.copyOf(ids);
    }
}
