package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;

/**
 * What a replica tells one that has just started.
 *
 * @param incarnation drawn at each start of the process
 * @param last the end of its log, which is synced that far
 * @param current whether it has caught up, follows a leader and has applied nearly all that is committed
 */
record Standing(long incarnation, long term, Position last, boolean current) {}
