package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where owners and homes differ from what the cells' lists of sites imply. Cells are given by index.
 *
 * @param foundingCells how many cells share the IDs without a site, and the quotas that are not listed here
 * @param quotaOwners by resource name
 * @param homes for each site that has moved, or was added after every cell was lost, the cell that is its IDs' home
 * @param moves oldest first. The list only grows.
 * @param loweredIn by resource index, the last version that lowered its capacity, from {@link FeatureLevel#TWO} on
 * @param raises the {@link GuaranteeRaise}s, from that level on, for cells that are new or have missed a version
 * @param restores oldest first. The list only grows.
 * @param closedKbps by name, the last capacity of each link that is removed or ends at a retired site, from {@link Capability#DEADLINES} on
 * @param joining the tenants that this version admits nothing for, since the next may put them under a quota
 */
public record Ownership(
        int foundingCells,
        Map<String, Integer> quotaOwners,
        Map<String, Integer> homes,
        List<Move> moves,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> loweredIn,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Raise> raises,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Restore> restores,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> closedKbps,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> joining) {
    /**
     * A resource never changes its owner. To move, it is listed again under a new index, and the old one is closed and
     * drains. The heir withholds whatever may still be in use under the old index.
     *
     * @param version the last in which the old index was open
     * @param leasesEndInS the operator's word on how long fenced cells' queries may still run
     * @param spokenFor the cells that were fenced when it was given, and so the only ones that it is about. It is null
     *     below {@link FeatureLevel#TWO}, where the word counts for any.
     */
    public record Move(
            int from,
            int to,
            int formerOwner,
            long version,
            long leasesEndInS,
            @Nullable List<Integer> spokenFor) {
        Move withWord(long seconds, @Nullable List<Integer> fenced) {
            return new Move(from, to, formerOwner, version, seconds, fenced);
        }

        /** How long that fenced cell's queries must be outwaited. */
        public long leasesEndInS(int fenced) {
            return spokenFor == null || spokenFor.contains(fenced) ? leasesEndInS : (long) Query.MAX_LEASE_S;
        }
    }

    /** By index, since a pool's name can be long. */
    public record Raise(int pool, long millicores) {}

    /**
     * A lost cell's new generation is a new cell, with an empty log. It answers the lost cell's IDs from the archive.
     *
     * @param leasesEndInS the operator's word on how long the lost cell's queries may still run
     * @param fenced the cells that were fenced by then. The heir is founded knowing this, since no cell may be left to tell it.
     */
    public record Restore(ArchivedCell history, int heir, long leasesEndInS, List<Integer> fenced) {
        /** Whether every earlier cell was lost, so that only the archives knew the topology. */
        boolean leftNoCell() {
            return fenced.size() == heir;
        }
    }

    public Ownership {
        joining = List.copyOf(requireNonNullElse(joining, List.of()));
        closedKbps = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(closedKbps, Map.of())));
        restores = List.copyOf(requireNonNullElse(restores, List.of()));
        quotaOwners = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(quotaOwners, Map.of())));
        homes = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(homes, Map.of())));
        moves = List.copyOf(requireNonNullElse(moves, List.of()));
        loweredIn = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(loweredIn, Map.of())));
        raises = List.copyOf(requireNonNullElse(raises, List.of()));
    }

    static Ownership founding(int cells) {
        return new Ownership(cells, Map.of(), Map.of(), List.of(), Map.of(), List.of(), List.of(), Map.of(), List.of());
    }

    int quotaOwner(String name, int index) {
        return quotaOwners.getOrDefault(name, index % foundingCells);
    }
}
