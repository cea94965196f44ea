package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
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
     * @param onSpare what admitted queries would use of it above their floors, at full speed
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
            long held,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long onSpare) {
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
            this(name, capacity, healthy, reserved, lentIdle, price, owner, reachable, Figures.FRESH, null, 0, 0, 0);
        }
    }

    /**
     * The counts are 0 for a cell that is not reachable. Decisions are counted since its founding.
     *
     * @param waiting the queries that wait for room, without those that are just being decided
     * @param replicas those that vote
     * @param standbys all the others, with those that have been replaced
     * @param leasesEndInS how long a fenced cell's queries may still run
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
            List<ReplicaView> replicas,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ReplicaView> standbys,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long leasesEndInS) {
        public CellView {
            standbys = requireNonNullElse(standbys, List.of());
            replicas = requireNonNullElse(replicas, List.of());
        }

        public CellView(
                String name,
                long seq,
                boolean reachable,
                @Nullable String leader,
                boolean fenced,
                long live,
                long waiting,
                long admitted,
                long rejected,
                List<ReplicaView> replicas,
                List<ReplicaView> standbys) {
            this(name, seq, reachable, leader, fenced, live, waiting, admitted, rejected, replicas, standbys, 0);
        }
    }

    /**
     * A replica, as its cell's leader sees it.
     *
     * @param ailments what it says is wrong with it. They are text, because clients must be able to read new ones.
     * @param standby it has no vote
     */
    public record ReplicaView(
            String name,
            State state,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ailments,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean standby) {
        public static final String SLOW_DISK = "slow_disk";
        public static final String SHORT_OF_CPU = "short_of_cpu";
        public static final String DISK_FULL = "disk_full";

        /** It is silent, and no standby could take its place. */
        public static final String NO_STANDBY = "no_standby";

        /** Swaps have left most of the voters at its site or in its region. */
        public static final String CROWDED = "crowded";

        /** It runs on the folder of a voter that a standby has replaced. */
        public static final String REPLACED = "replaced";

        public ReplicaView {
            ailments = requireNonNullElse(ailments, List.of());
        }

        /** Whether a cell of these would lose its majority if the disks that are nearly full filled up. */
        public static boolean areOutOfDisk(List<ReplicaView> all) {
            List<ReplicaView> replicas =
                    all.stream().filter(one -> !one.standby).toList();
            List<ReplicaView> answering =
                    replicas.stream().filter(one -> one.state != State.SILENT).toList();
            long withRoom = answering.stream()
                    .filter(one -> !one.ailments.contains(DISK_FULL))
                    .count();
            return withRoom < answering.size() && 2 * withRoom <= replicas.size();
        }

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
