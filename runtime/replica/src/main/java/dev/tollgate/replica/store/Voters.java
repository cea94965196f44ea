package dev.tollgate.replica.store;

import java.util.List;

/**
 * The replicas that vote, as one entry of the log named them.
 *
 * @param index of that entry
 * @param previous empty unless the voters are changing
 */
public record Voters(long index, List<String> current, List<String> previous) {
    /** The same voters, as if named no later than that entry. */
    public Voters noLaterThan(Position position) {
        return new Voters(Math.min(index, position.index()), current, previous);
    }
}
