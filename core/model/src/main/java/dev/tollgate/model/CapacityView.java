package dev.tollgate.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/capacity}: a view over all cells, not one snapshot. */
public record CapacityView(List<ResourceView> resources, List<CellView> cells, List<LoanView> loans) {
    /**
     * What an unreachable cell has borrowed counts as reserved, since nobody can tell that it is not.
     *
     * @param healthy the capacity less a site's unhealthy cores
     */
    public record ResourceView(
            String name,
            long capacity,
            long healthy,
            long reserved,
            long lentIdle,
            double price,
            String owner,
            boolean reachable) {}

    /** The counts are 0 for a cell that is not reachable. Decisions are counted since its founding. */
    public record CellView(
            String name,
            long seq,
            boolean reachable,
            @Nullable String leader,
            boolean fenced,
            long live,
            long waiting,
            long admitted,
            long rejected) {}

    /** What the owner counts as out on loan. */
    public record LoanView(String resource, String owner, String borrower, long amount) {}
}
