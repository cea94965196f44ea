package dev.tollgate.spare.sites;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one cell has reserved, or is about to, of a site's cores and outgoing links. Amounts go by the resource's name,
 * and zeros are left out.
 *
 * @param stamp orders the reports of one epoch
 * @param asOwner null unless the cell owns the site
 * @param unmade the part of {@code reserved} that no committed admission holds, and that may come to nothing
 * @param lag for so long the leader has not heard what became of its proposals, so {@code unmade} may be that old
 */
public record CellReservations(
        int cell,
        long epoch,
        long stamp,
        Map<String, Long> reserved,
        @Nullable Owner asOwner,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> unmade,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lag) {
    /**
     * What only the owner knows. It lets an agent share with no topology of its own.
     *
     * @param cells how many the cluster has
     * @param usedByOthers as gossip tells, which stands in for the reports that do not reach the agent
     * @param idleGuarantees millicores by tenant
     * @param supposed the part of {@code usedByOthers} that nobody has stated, such as a silent cell's whole loan
     */
    public record Owner(
            int cells,
            Map<String, Long> capacity,
            Map<String, Long> usedByOthers,
            Map<String, Long> idleGuarantees,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> supposed) {
        public Owner {
            supposed = requireNonNullElse(supposed, Map.of());
        }
    }

    public CellReservations {
        unmade = requireNonNullElse(unmade, Map.of());
    }

    /** All of it is committed. */
    public CellReservations(int cell, long epoch, long stamp, Map<String, Long> reserved, @Nullable Owner asOwner) {
        this(cell, epoch, stamp, reserved, asOwner, Map.of(), 0);
    }

    long reserved(String resource) {
        return reserved.getOrDefault(resource, 0L);
    }

    long made(String resource) {
        return reserved(resource) - unmade.getOrDefault(resource, 0L);
    }

    boolean follows(CellReservations other) {
        return epoch != other.epoch ? epoch > other.epoch : stamp > other.stamp;
    }
}
