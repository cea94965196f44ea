package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Room;
import dev.tollgate.ledger.TenantClaims;
import dev.tollgate.model.Decision;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Chooses how much of a query comes out of the {@link KeptCores} of each of its levels: all that is free, its own first. */
final class KeptCoreDraws {
    private KeptCoreDraws() {}

    /** Returns the draws on guarantees, with these among them. */
    static @Nullable Map<String, Long> addTo(
            @Nullable Map<String, Long> guaranteed, Query query, Placement placement, Room room) {
        List<String> quotas = quotasOf(query, room);
        if (quotas.isEmpty()) {
            return guaranteed;
        }
        Map<String, Long> draws = new TreeMap<>(guaranteed == null ? Map.of() : guaranteed);
        long needed = TenantClaims.millicores(query, placement);
        long left = needed;
        ResourceState own = null;
        for (String name : quotas) {
            ResourceState quota = room.named(name);
            if (KeptCores.isKept(name)) {
                own = own == null ? quota : own;
                long drawn = Math.min(left, quota.free());
                draws.put(name, drawn);
                left -= drawn;
            } else if (left > quota.free() && own != null && needed <= own.capacity()) {
                // It must wait, and its own queries will make room sooner than a relative's batch.
                draws.put(own.resource().name(), needed);
                break;
            }
        }
        draws.values().removeIf(amount -> amount == 0);
        return draws.isEmpty() ? null : draws;
    }

    /** The least that a query of so many millicores takes of the rest of a quota. */
    static long leastOf(String rest, long millicores, Query query, Room room) {
        return millicores
                - quotasOf(query, room).stream()
                        .takeWhile(name -> !name.equals(rest))
                        .filter(KeptCores::isKept)
                        .mapToLong(name -> room.named(name).capacity())
                        .sum();
    }

    /** No other placement would help then. */
    static boolean isToBlame(Decision.Rejection refusal) {
        return refusal.blockedBy().stream()
                .anyMatch(blocker -> KeptCores.isKept(blocker.resource()) || KeptCores.isRest(blocker.resource()));
    }

    private static List<String> quotasOf(Query query, Room room) {
        return room.estate().keptCoresOf(room.estate().tenants().of(query.tenant()));
    }
}
