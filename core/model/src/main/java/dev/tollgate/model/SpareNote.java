package dev.tollgate.model;

import org.jspecify.annotations.Nullable;

/**
 * What a node tells a query's home about its spare capacity. No holder has a say in it.
 *
 * @param site with {@code millicoreS}, what its agent has granted above the floor since its last note. Null for a stop.
 * @param stop set once the holder has been told to stop
 */
public record SpareNote(
        String id, String tenant, @Nullable String site, long millicoreS, Lease.@Nullable Preempted stop) {
    public static SpareNote granted(String id, String tenant, String site, long millicoreS) {
        return new SpareNote(id, tenant, site, millicoreS, null);
    }

    public static SpareNote stopped(String id, String tenant, Lease.Preempted stop) {
        return new SpareNote(id, tenant, null, 0, stop);
    }
}
