package dev.tollgate.pricing;

import dev.tollgate.model.Query;

/**
 * How much of a cell's recent traffic can wait for room. Prices keep a few percent of each resource free, for the
 * queries that come just when its fill swings up. Those that can wait need none of that, so the estate can run fuller.
 */
final class PatientShare {
    private static final double MEMORY_QUERIES = 2000;
    /** A query that can wait for this many turnovers counts as half patient. */
    private static final double HALF_TURNOVERS = 0.25;
    /** Of the usual headroom, what is kept even if all can wait, so that most need not. */
    private static final double LEAST_HEADROOM = 0.3;

    private double seen;
    private double share;

    void offered(Query query, Scale scale) {
        double patience = query.maxWaitS() / (query.maxWaitS() + HALF_TURNOVERS * scale.turnoverS());
        share += Math.max(1 / MEMORY_QUERIES, 1 / ++seen) * (patience - share);
    }

    /** As a share of what queries that cannot wait need. */
    double headroom() {
        return 1 - (1 - LEAST_HEADROOM) * share;
    }
}
