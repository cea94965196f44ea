package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Whom a message between nodes is for. A host and port can pass to another node while a sender still has the old
 * configuration, so a message names its recipient, and the node that gets it compares that with itself.
 *
 * @param cluster see {@link ClusterConfig#clusterId}. Null while the node has not learnt it.
 * @param site set for a node that serves a site
 * @param cell set for a replica
 * @param generation a random number that tells the cell's log from any other that was founded under its name
 */
public record Recipient(
        @Nullable String cluster,
        String node,
        @Nullable String site,
        @Nullable String cell,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long generation) {
    /** A cell has no generation before its first record, and other nodes learn it from the cell's first answer. */
    public static final long UNKNOWN_GENERATION = 0;

    /** Why a message is not for the node that got it. */
    public enum Mismatch {
        /** It names no recipient, as in release 0.3.0. */
        UNADDRESSED,

        /** It is from release 0.4.0. */
        OLD_RELEASE,
        CLUSTER,
        NODE,
        GENERATION
    }

    public static Recipient replica(@Nullable String cluster, String node, String cell, long generation) {
        return new Recipient(cluster, node, null, cell, generation);
    }

    public static Recipient atSite(@Nullable String cluster, String node, String site) {
        return new Recipient(cluster, node, site, null, UNKNOWN_GENERATION);
    }

    /** For an answer, which goes back over the connection that the node itself has opened. */
    public static Recipient caller(@Nullable String cluster, String node) {
        return new Recipient(cluster, node, null, null, UNKNOWN_GENERATION);
    }

    /** Null if this names {@code receiver}. What either side has not learnt yet is not compared. */
    public @Nullable Mismatch mismatchWith(Recipient receiver) {
        if (cluster != null && receiver.cluster != null && !cluster.equals(receiver.cluster)) {
            return Mismatch.CLUSTER;
        }
        if (!node.equals(receiver.node)
                || (site != null && !site.equals(receiver.site))
                || (cell != null && !cell.equals(receiver.cell))) {
            return Mismatch.NODE;
        }
        boolean bothKnow = generation != UNKNOWN_GENERATION && receiver.generation != UNKNOWN_GENERATION;
        return bothKnow && generation != receiver.generation ? Mismatch.GENERATION : null;
    }
}
