package dev.tollgate.peer.decider;

/**
 * A decider's place and tuning.
 *
 * @param etcd the address of etcd's leader
 * @param number which of the deciders this is, from 0
 * @param batch the most operations in one transaction
 * @param depth the most transactions in flight
 * @param gapMicros the least time between two transactions, so that one seldom overtakes another
 */
public record DeciderSettings(String etcd, int number, int deciders, int batch, int depth, long gapMicros) {
    /** What etcd's {@code --max-txn-ops} must allow: the IDs, the counters, the turn and the bundle. */
    public static int transactionOps(int batch, int deciders, int resources) {
        return batch + resources * deciders + 2;
    }
}
