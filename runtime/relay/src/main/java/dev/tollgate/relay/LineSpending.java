package dev.tollgate.relay;

/**
 * The worth of what a query and its replacements have read through this relay. The cluster credits a replacement with what cannot
 * have moved at the reserved rate, but on spare bandwidth all of it may have. A query is known by how many came before it.
 */
final class LineSpending {
    private long latest;
    private double earlierUsd;

    // The latest query's. A read is charged whole at its start, and bytes that are sent again are free.
    private double chargedUsd;
    private double deliveredUsd;

    /** What the queries before that one have read here. They may read no more. */
    synchronized double closeBefore(long query) {
        if (query > latest) {
            latest = query;
            earlierUsd += Math.min(chargedUsd, deliveredUsd);
            chargedUsd = 0;
            deliveredUsd = 0;
        }
        return earlierUsd;
    }

    synchronized boolean isClosed(long query) {
        return query < latest;
    }

    synchronized boolean trySpend(long query, double moreUsd, double mostUsd) {
        boolean fits = moreUsd == 0 || (query == latest && chargedUsd + moreUsd <= mostUsd);
        chargedUsd += fits ? moreUsd : 0;
        return fits;
    }

    synchronized void refund(long query, double unspentUsd) {
        chargedUsd -= query == latest ? unspentUsd : 0;
    }

    synchronized void delivered(long query, double usd) {
        if (query == latest) {
            deliveredUsd += usd;
        } else {
            earlierUsd += usd;
        }
    }
}
