package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The part of a record that changes. A holder may rely on {@code remainingS}, counted from when it asked.
 *
 * @param down the sites and links of a held placement that do not answer
 */
public record Lease(State state, double remainingS, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> down) {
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
