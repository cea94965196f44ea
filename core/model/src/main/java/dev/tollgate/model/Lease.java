package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The part of a record that changes. A holder may rely on {@code remainingS}, counted from when it asked.
 *
 * @param down the sites and links of a held placement that do not answer
 */
public record Lease(
        State state,
        double remainingS,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> down) {
    public Lease {
        down = List.copyOf(requireNonNullElse(down, List.of()));
    }

    public Lease(State state, double remainingS) {
        this(state, remainingS, List.of());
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
