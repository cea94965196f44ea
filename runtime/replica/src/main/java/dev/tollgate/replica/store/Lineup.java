package dev.tollgate.replica.store;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A leader's statement of who votes in a cell that has standbys. A restarted replica cannot take that from the logs: Ratis
 * can complete an addition that half of the old voters have never heard of. So the leader names the newcomer here first,
 * and adds it only once most voters have stored that.
 *
 * @param number counts the lineups of one term
 * @param voters as a committed entry names them, sorted
 * @param nominee the standby that is being added, and so may vote already
 */
public record Lineup(
        long term,
        long number,
        List<String> voters,
        @Nullable String nominee) {
    public static final Comparator<Lineup> ORDER =
            Comparator.comparingLong(Lineup::term).thenComparingLong(Lineup::number);

    /** The voters and the nominee. */
    public Set<String> names() {
        Set<String> names = new TreeSet<>(voters);
        if (nominee != null) {
            names.add(nominee);
        }
        return names;
    }
}
