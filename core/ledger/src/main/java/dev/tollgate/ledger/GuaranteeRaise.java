package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Resource;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A guarantee was made or raised by so much. While earlier queries still hold those cores, it is the latest raises that
 * wait for them. Only leaders read this.
 */
public record GuaranteeRaise(String pool, long millicores) {
    /** Older ones count as if they had always been there. */
    private static final int MOST_KEPT = 4096;

    /** Both lists have the latest first. */
    static List<GuaranteeRaise> after(List<GuaranteeRaise> earlier, Estate before, Estate after) {
        Stream<GuaranteeRaise> latest = IntStream.range(0, after.resourceCount())
                .mapToObj(after::resource)
                .filter(resource -> resource.isPool() && !Guarantees.isShared(resource.name()))
                .filter(pool -> after.successor(after.resourceIndex(pool.name())) == after.resourceIndex(pool.name()))
                .map(pool -> new GuaranteeRaise(pool.name(), capacityIn(after, pool) - capacityIn(before, pool)))
                .filter(raise -> raise.millicores > 0);
        return Stream.concat(latest, earlier.stream()).limit(MOST_KEPT).toList();
    }

    /** A guarantee that was removed keeps its pool, without a limit. */
    private static long capacityIn(Estate estate, Resource pool) {
        int index = estate.resourceIndex(pool.name());
        return index == Estate.NONE || estate.isLifted(index)
                ? 0
                : estate.resource(index).capacity();
    }
}
