package dev.tollgate.replica.raft.machine;

/**
 * What a replica has decided as a leader, since its start.
 *
 * @param ownMicros the queries' time in planning and committing, which is the part of a wait that a slow leader lengthens
 */
public record DecisionSums(long queries, long ownMicros) {
    public static final DecisionSums NOTHING = new DecisionSums(0, 0);
}
