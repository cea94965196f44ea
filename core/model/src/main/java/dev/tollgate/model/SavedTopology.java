package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * A topology as the cluster gives it out for editing. A change replaces the whole topology, so a stale copy would undo
 * every change since. The copy therefore carries its version, which {@link Topology} skips and {@link Base} reads.
 */
public record SavedTopology(long version, @JsonUnwrapped Topology topology) {
    /**
     * The version that a topology document was saved at.
     *
     * @param version null in one that was written by hand
     */
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Base(@Nullable Long version) {}

    /** The same, of the topology in an {@link Assignment}. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record AssignedBase(@Nullable Base topology) {
        public @Nullable Long version() {
            return topology == null ? null : topology.version();
        }
    }
}
