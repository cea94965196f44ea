package dev.tollgate.ledger;

import java.util.List;

/**
 * What a cell's log knows of the date, by which budgets' days and months end. A stored format.
 *
 * @param bounds its leader logs new ones before any record for which either would fall on another day
 * @param anchors from which a later leader can tell the date, though most sites are silent
 */
public record ProvenDate(DateBounds bounds, List<Anchor> anchors) {
    /** When the monotonic clock of this run of an agent showed {@code micros}, the date was within the bounds. */
    public record Anchor(long clock, long micros, DateBounds bounds) {}

    /** Nothing in the log says for how long a cell had no leader. */
    ProvenDate afterAnElection() {
        return new ProvenDate(bounds.withoutLatest(), anchors);
    }
}
