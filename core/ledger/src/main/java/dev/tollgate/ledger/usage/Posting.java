package dev.tollgate.ledger.usage;

import java.util.List;

/**
 * All that one event means for usage. It needs neither the topology nor an earlier event, so each tenant's postings can be
 * summed apart from the others', and later.
 *
 * @param leaseMs of what it holds or frees
 */
public record Posting(String tenant, List<Label> labels, long timeMs, long leaseMs, Holds holds, List<Change> changes) {
    /** What it does with the amounts of its {@link Change.Kind#HOLD} changes. Their places are stored. */
    public enum Holds {
        TAKEN,
        /** It also counts as admitted at each site whose cores it takes, which saves most queries half of their changes. */
        TAKEN_AND_ADMITTED,
        FREED
    }

    public record Label(String key, String value) {}
}
