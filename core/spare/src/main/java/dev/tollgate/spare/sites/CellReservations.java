package dev.tollgate.spare.sites;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one cell has reserved, or is about to, of a site's cores and outgoing links. Amounts go by the resource's name,
 * and zeros are left out.
 *
 * @param stamp orders the reports of one epoch
 * @param asOwner null unless the cell owns the site
 */
public record CellReservations(
        int cell,
        long epoch,
        long stamp,
        Map<String, Long> reserved,
        @Nullable Owner asOwner) {
    /**
     * What only the owner knows. It lets an agent share with no topology of its own.
     *
     * @param cells how many the cluster has
     * @param usedByOthers as gossip tells, which stands in for the reports that do not reach the agent
     * @param idleGuarantees millicores by tenant
     */
    public record Owner(
            int cells, Map<String, Long> capacity, Map<String, Long> usedByOthers, Map<String, Long> idleGuarantees) {}

    boolean follows(CellReservations other) {
        return epoch != other.epoch ? epoch > other.epoch : stamp > other.stamp;
    }
}
