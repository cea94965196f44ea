package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where owners and homes differ from what the cells' lists of sites imply. Cells are given by index.
 *
 * @param foundingCells how many cells share the IDs without a site, and the quotas that are not listed here
 * @param quotaOwners by resource name
 * @param homes for each site that has moved, the cell that still decides its IDs
 * @param moves oldest first. The list only grows.
 */
public record Ownership(
        int foundingCells, Map<String, Integer> quotaOwners, Map<String, Integer> homes, List<Move> moves) {
    /**
     * A resource never changes its owner. To move, it is listed again under a new index, and the old one is closed and
     * drains. The heir withholds whatever may still be in use under the old index.
     *
     * @param version the last in which the old index was open
     * @param leasesEndInS how long after the move, or its fence, a fenced cell's queries may still run
     */
    public record Move(int from, int to, int formerOwner, long version, long leasesEndInS) {
        Move withLeasesEndInS(long seconds) {
            return new Move(from, to, formerOwner, version, seconds);
        }
    }

    public Ownership {
        quotaOwners = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(quotaOwners, Map.of())));
        homes = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(homes, Map.of())));
        moves = List.copyOf(requireNonNullElse(moves, List.of()));
    }

    static Ownership founding(int cells) {
        return new Ownership(cells, Map.of(), Map.of(), List.of());
    }

    int quotaOwner(String name, int index) {
        return quotaOwners.getOrDefault(name, index % foundingCells);
    }
}
