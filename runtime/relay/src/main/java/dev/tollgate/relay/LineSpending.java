package dev.tollgate.relay;

/**
 * The worth of what a query and its replacements have read through this relay. The cluster credits a replacement with what cannot
 * have moved at the reserved rate, but on spare bandwidth all of it may have.
 */
final class LineSpending {
    private double usd;

    synchronized boolean trySpend(double moreUsd, double mostUsd) {
        boolean fits = moreUsd == 0 || usd + moreUsd <= mostUsd;
        usd += fits ? moreUsd : 0;
        return fits;
    }

    synchronized void refund(double unspentUsd) {
        usd -= unspentUsd;
    }
}
