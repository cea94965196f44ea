package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Resource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A replacement that only gives room back. It keeps a part of the old query's claims, and takes nothing else. So it needs
 * no loan, and a limit that is newer or lower than the old query binds it no more than it bound that.
 */
public final class Shrink {
    private Shrink() {}

    /**
     * Null unless it wants no more of any site or link than is held, and less of one.
     *
     * @param wanted the claims of its placement and quotas, without pools
     */
    public static @Nullable Claims keptOf(Claims held, Claims wanted, Estate estate) {
        Claims room = held.afterMoves(estate);
        if (namesASiteOrLink(wanted.less(room), estate) || !namesASiteOrLink(room.less(wanted), estate)) {
            return null;
        }
        Map<Integer, Long> kept = new HashMap<>();
        Map<Integer, Long> keptOfPools = new HashMap<>();
        long[] unkept = {millicoresOf(wanted, estate)};
        return held.map((index, amount) -> {
            Resource resource = estate.resource(index);
            if (KeptCores.isKept(resource.name()) || KeptCores.isRest(resource.name())) {
                long keeps = Math.min(amount, unkept[0]);
                unkept[0] -= KeptCores.isKept(resource.name()) ? keeps : 0;
                return keeps;
            }
            int open = resource.isPool() ? estate.compute(resource.from()) : estate.successor(index);
            Map<Integer, Long> soFar = resource.isPool() ? keptOfPools : kept;
            long keeps = Math.min(amount, wanted.amountOf(open) - soFar.getOrDefault(open, 0L));
            soFar.merge(open, keeps, Long::sum);
            return keeps;
        });
    }

    /** At full speed. Any quota that {@link KeptCores} divide has all of it. */
    private static long millicoresOf(Claims wanted, Estate estate) {
        return Arrays.stream(wanted.resources())
                .filter(index -> Quota.of(estate.resource(index).name()) == Quota.CORES)
                .mapToLong(wanted::amountOf)
                .max()
                .orElse(0);
    }

    private static boolean namesASiteOrLink(Claims claims, Estate estate) {
        return Arrays.stream(claims.resources())
                .anyMatch(index -> estate.resource(index).kind() != Resource.Kind.QUOTA);
    }
}
