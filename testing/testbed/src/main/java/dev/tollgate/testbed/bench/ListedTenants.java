package dev.tollgate.testbed.bench;

import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TraceLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A shape has only twenty tenants, so this gives its queries to those that a topology lists. They are dealt out to the
 * cells in turn, and send 19 of 20 queries at home. Their rates fall with their place in the list, much as by Zipf's law.
 */
final class ListedTenants {
    private static final double AWAY_SHARE = 0.05;

    private final List<String> names;
    private final int cellCount;
    private final Map<String, Integer> cellOfSite = new HashMap<>();
    private final SplittableRandom random;

    ListedTenants(List<String> names, List<Cell> cells, long seed) {
        if (names.size() < cells.size()) {
            throw new InvalidInputException("--listed-tenants", "needs a topology with a tenant for each cell.");
        }
        this.names = names;
        cellCount = cells.size();
        random = new SplittableRandom(seed);
        cells.forEach(cell -> cell.sites().forEach(site -> cellOfSite.put(site, cells.indexOf(cell))));
    }

    TraceLine assign(TraceLine line) {
        String tenant = pick(cellOfSite.getOrDefault(QueryId.siteOf(line.query().id()), 0));
        return new TraceLine(line.atS(), line.runsS(), line.query().withTenant(tenant));
    }

    String pick(int cell) {
        int atHome = (names.size() - cell + cellCount - 1) / cellCount;
        return names.get(random.nextDouble() < AWAY_SHARE ? rank(names.size()) : cell + cellCount * rank(atHome));
    }

    private int rank(int count) {
        return Math.min(count, (int) Math.pow(count + 1, random.nextDouble())) - 1;
    }
}
