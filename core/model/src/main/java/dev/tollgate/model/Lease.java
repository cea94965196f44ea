package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The part of a record that changes. A holder may rely on {@code remainingS}, counted from when it asked. */
public record Lease(State state, double remainingS) {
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
