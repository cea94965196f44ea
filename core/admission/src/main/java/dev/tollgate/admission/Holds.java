package dev.tollgate.admission;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Room that is held for a query that has waited long, so that a stream of small ones cannot starve it. A hold takes only
 * what falls free, and leaves some slack in which small queries carry on. A resource is held for one query at a time.
 */
final class Holds {
    private static final double SLACK = 0.04;

    private record Hold(Attempt attempt, long needed) {}

    private final ResourceStates stocks;
    private final Map<Integer, Hold> byResource = new HashMap<>();

    Holds(ResourceStates stocks) {
        this.stocks = stocks;
    }

    void take(Attempt attempt, ResourceState stock, long needed) {
        if (needed <= stock.capacity() && byResource.putIfAbsent(stock.index, new Hold(attempt, needed)) == null) {
            attempt.holds.add(stock);
            stocks.touch(stock);
            grow(stock);
        }
    }

    void giveBack(Attempt attempt) {
        for (ResourceState stock : attempt.holds) {
            byResource.remove(stock.index);
            stock.held = 0;
            stocks.touch(stock);
        }
        attempt.holds.clear();
    }

    /** Returns the holder if this gave it all that it needs. */
    @Nullable
    Attempt grow(ResourceState stock) {
        Hold hold = byResource.get(stock.index);
        if (hold == null || stock.held >= hold.needed()) {
            return null;
        }
        long lacks = hold.needed() - stock.held;
        long slack = Math.min((long) (SLACK * stock.capacity()), stock.capacity() - hold.needed());
        long more = stock.free() >= lacks ? lacks : stock.free() - slack;
        if (more > 0) {
            stock.held += more;
            stocks.touch(stock);
        }
        return more == lacks ? hold.attempt() : null;
    }
}
