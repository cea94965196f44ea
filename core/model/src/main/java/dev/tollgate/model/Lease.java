package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record that changes. A holder may rely on {@code remainingS}, counted from when it asked.
 *
 * @param down the sites and links of a held placement that do not answer
 * @param resumed null unless it is held, and has been taken over
 * @param line null unless it is held, and the query that it replaced had paid some of its bill
 * @param claimedUsd what relays have added to its bill. It is there while it is held, if they have claimed, and in the answer to
 *     the request that ends it, if it has a bill and a {@code maxUsd}.
 * @param preempted null unless the cluster has stopped the query. A cell keeps it for its latest ones only.
 * @param unreserved whether it is held, and its tenant has made it preemptible though the query does not say so. Its
 *     caller may know nothing of speeds, and would then run on cores that are reserved for others.
 */
public record Lease(
        State state,
        double remainingS,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> down,
        @Nullable Resumed resumed,
        @Nullable Line line,
        @Nullable Double claimedUsd,
        @Nullable Preempted preempted,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unreserved) {
    /**
     * The query, and those before it that have paid toward its bill. Only relays of 0.5.0 count by it.
     *
     * @param first the ID of the earliest
     * @param replacements how many came before this one
     * @param sites where those could read data from other sites
     */
    public record Line(String first, double billedUsd, long replacements, List<String> sites) {
        public Line {
            sites = List.copyOf(requireNonNullElse(sites, List.of()));
        }
    }

    /**
     * Who has last taken the lease over. Any other holder must stop, and may rely on this answer for nothing.
     *
     * @param waitS how long an earlier holder may still be running. The new one starts once an answer says 0.
     */
    public record Resumed(String holder, double waitS) {}

    public Lease {
        down = List.copyOf(requireNonNullElse(down, List.of()));
    }

    /**
     * Why the cluster stopped a query. Clients must expect new reasons.
     *
     * @param at the site, link or budget that it lost
     */
    public record Preempted(String reason, String at) {}

    public Lease(
            State state,
            double remainingS,
            List<String> down,
            @Nullable Resumed resumed,
            @Nullable Line line,
            @Nullable Double claimedUsd) {
        this(state, remainingS, down, resumed, line, claimedUsd, null, false);
    }

    public Lease(State state, double remainingS, List<String> down, @Nullable Resumed resumed) {
        this(state, remainingS, down, resumed, null);
    }

    public Lease(State state, double remainingS, List<String> down, @Nullable Resumed resumed, @Nullable Line line) {
        this(state, remainingS, down, resumed, line, null);
    }

    public Lease(State state, double remainingS, List<String> down) {
        this(state, remainingS, down, null);
    }

    public Lease(State state, double remainingS) {
        this(state, remainingS, List.of());
    }

    public Lease withPromise(double promisedS, List<String> silent) {
        return new Lease(state, promisedS, silent, resumed, line, claimedUsd, preempted, unreserved);
    }

    public Lease withPreempted(Preempted why) {
        return new Lease(state, remainingS, down, resumed, line, claimedUsd, why, unreserved);
    }

    public Lease asUnreserved() {
        return new Lease(state, remainingS, down, resumed, line, claimedUsd, preempted, true);
    }

    /** A lease is held until the first of the three endings. */
    public enum State {
        @JsonProperty("held")
        HELD,
        @JsonProperty("completed")
        COMPLETED,
        @JsonProperty("cancelled")
        CANCELLED,
        @JsonProperty("expired")
        EXPIRED
    }
}
