package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/capacity}: a view over all cells, not one snapshot. */
public record CapacityView(
        List<ResourceView> resources, List<CellView> cells, List<LoanView> loans, List<Problem> problems) {
    public CapacityView {
        problems = requireNonNullElse(problems, List.of()); // An earlier release sends none.
    }

    public CapacityView(List<ResourceView> resources, List<CellView> cells, List<LoanView> loans) {
        this(resources, cells, loans, List.of());
    }

    /** How far a resource's figures can be relied on. Only its owner knows them all. */
    public enum Figures {
        /** The owner has just answered. */
        @JsonProperty("fresh")
        FRESH,
        /** The owner does not answer. They are what another cell last heard from it. */
        @JsonProperty("old")
        OLD,
        /** No cell that answers has heard from the owner. {@code reserved} is only what those cells hold. */
        @JsonProperty("unknown")
        UNKNOWN
    }

    /**
     * One site, link or quota.
     *
     * @param healthy the capacity less a site's unhealthy cores
     * @param ageS how old the figures are, if they are {@link Figures#OLD}
     * @param stranded the part of {@code reserved} that is on loan to cells that do not answer. It may well be idle.
     * @param held what is kept free for waiting queries
     */
    public record ResourceView(
            String name,
            long capacity,
            long healthy,
            long reserved,
            long lentIdle,
            double price,
            String owner,
            boolean reachable,
            Figures figures,
            @Nullable Double ageS,
            long stranded,
            long held) {
        public ResourceView {
            figures = requireNonNullElse(figures, reachable ? Figures.FRESH : Figures.UNKNOWN);
        }

        public ResourceView(
                String name,
                long capacity,
                long healthy,
                long reserved,
                long lentIdle,
                double price,
                String owner,
                boolean reachable) {
            this(name, capacity, healthy, reserved, lentIdle, price, owner, reachable, Figures.FRESH, null, 0, 0);
        }
    }

    /**
     * The counts are 0 for a cell that is not reachable. Decisions are counted since its founding.
     *
     * @param waiting the queries that wait for room, without those that are just being decided
     */
    public record CellView(
            String name,
            long seq,
            boolean reachable,
            @Nullable String leader,
            boolean fenced,
            long live,
            long waiting,
            long admitted,
            long rejected,
            List<ReplicaView> replicas) {
        public CellView {
            replicas = requireNonNullElse(replicas, List.of());
        }
    }

    /** A replica, as its cell's leader sees it. */
    public record ReplicaView(String name, State state) {
        /** Only a replica that is up helps the cell through the next failure. */
        public enum State {
            @JsonProperty("up")
            UP,
            @JsonProperty("behind")
            BEHIND,
            @JsonProperty("silent")
            SILENT
        }
    }

    /**
     * What the owner counts as out on loan or, if it does not answer, what the borrower may still use.
     *
     * @param figures {@link Figures#FRESH} if this is the owner's word
     * @param ageS since the borrower last heard the owner, if the figures are {@link Figures#OLD}
     * @param lapsed the term has run out, and {@code amount} is only what outlasts it
     * @param returns set while the owner does not hear the borrower
     */
    public record LoanView(
            String resource,
            String owner,
            String borrower,
            long amount,
            Figures figures,
            @Nullable Double ageS,
            boolean lapsed,
            @Nullable Returns returns) {
        public LoanView {
            figures = requireNonNullElse(figures, Figures.FRESH); // An earlier release sends none.
        }

        public static LoanView fromOwner(
                String resource, String owner, String borrower, long amount, @Nullable Returns returns) {
            return new LoanView(resource, owner, borrower, amount, Figures.FRESH, null, false, returns);
        }
    }

    /**
     * When the owner has a stranded loan back. The rest of it stays out until the borrower returns or is fenced,
     * and a budget after a fence until its period is over.
     *
     * @param lapsing what returns when the term runs out
     * @param leased what leases hold for longer. It returns as they end, the last in {@code leasedForS}.
     */
    public record Returns(long lapsing, double lapsesInS, long leased, double leasedForS) {}
}
