package dev.tollgate.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A guarantee was made or raised by so much, and has not been lowered again. While earlier queries still hold those cores,
 * it is the latest raises that wait for them. Only leaders act on this. Every list has the latest first.
 */
public record GuaranteeRaise(String pool, long millicores) {
    /** Older ones count as if they had always been there. */
    private static final int MOST_KEPT = 4096;

    /** A guarantee that is lowered takes back its latest raises. */
    public static List<GuaranteeRaise> after(List<GuaranteeRaise> earlier, Estate before, Estate after) {
        List<GuaranteeRaise> raised = new ArrayList<>();
        List<GuaranteeRaise> lowered = new ArrayList<>();
        IntStream.range(0, after.resourceCount())
                .filter(index -> index >= before.resourceCount()
                        || !Objects.equals(after.resource(index), before.resource(index)))
                .mapToObj(after::resource)
                .filter(resource -> resource.isPool() && !Guarantees.isShared(resource.name()))
                .filter(pool -> after.successor(after.resourceIndex(pool.name())) == after.resourceIndex(pool.name()))
                .forEach(pool -> {
                    long change = capacityIn(after, pool) - capacityIn(before, pool);
                    if (change != 0) {
                        (change > 0 ? raised : lowered).add(new GuaranteeRaise(pool.name(), Math.abs(change)));
                    }
                });
        return join(raised, less(earlier, lowered));
    }

    /** Those that the topology lists, and then the rest of what a cell has seen, which is from before it listed any. */
    public static List<GuaranteeRaise> knownUnder(Estate estate, List<GuaranteeRaise> seen) {
        List<GuaranteeRaise> listed = estate.charter().owners().raises().stream()
                .map(raise -> new GuaranteeRaise(estate.charter().resources().get(raise.pool()), raise.millicores()))
                .toList();
        return join(listed, less(seen, listed));
    }

    private static List<GuaranteeRaise> join(List<GuaranteeRaise> latest, List<GuaranteeRaise> earlier) {
        return Stream.concat(latest.stream(), earlier.stream()).limit(MOST_KEPT).toList();
    }

    private static List<GuaranteeRaise> less(List<GuaranteeRaise> raises, List<GuaranteeRaise> taken) {
        Map<String, Long> owed = new HashMap<>();
        taken.forEach(one -> owed.merge(one.pool, one.millicores, Long::sum));
        List<GuaranteeRaise> left = new ArrayList<>();
        for (GuaranteeRaise raise : raises) {
            long part = Math.min(raise.millicores, owed.getOrDefault(raise.pool, 0L));
            owed.merge(raise.pool, -part, Long::sum);
            if (part < raise.millicores) {
                left.add(new GuaranteeRaise(raise.pool, raise.millicores - part));
            }
        }
        return left;
    }

    /** A guarantee that was removed keeps its pool, without a limit. */
    private static long capacityIn(Estate estate, Resource pool) {
        int index = estate.resourceIndex(pool.name());
        return index == Estate.NONE || estate.isLifted(index)
                ? 0
                : estate.resource(index).capacity();
    }
}
