package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.raft.machine.DecisionSums;

/**
 * What a leader has lately decided, which says what a move of the lead would cost and what it could gain.
 *
 * @param ownWaitMs a query's mean time in planning and committing. It is infinite if none was decided, as under a leader that is stuck.
 */
record Traffic(double perSecond, double ownWaitMs) {
    static final Traffic NONE = new Traffic(0, Double.POSITIVE_INFINITY);

    static Traffic between(DecisionSums before, DecisionSums now, long elapsedMs) {
        long queries = now.queries() - before.queries();
        return queries == 0
                ? NONE
                : new Traffic(
                        1e3 * (double) queries / (double) elapsedMs,
                        (double) (now.ownMicros() - before.ownMicros()) / 1e3 / (double) queries);
    }

    /** For the log. A starved process would take long to link the generated one, or a concatenation. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder().append(Math.round(perSecond)).append(" decisions a second");
        if (perSecond > 0) {
            text.append(", planned and committed in ")
                    .append(Math.round(ownWaitMs))
                    .append(" ms");
        }
        return text.toString();
    }
}
