package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Allowances;
import dev.tollgate.model.Placement;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import java.security.SecureRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * This relay's claim on one query's allowance. It lives exactly as long as the count of that query's bytes, so a relay that
 * has lost the count claims under another name, and the ledger refuses it.
 */
final class Claim {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The holder must not guess it, or it could claim under this name first, and at a smaller scale. */
    private final long run = RANDOM.nextLong();

    private volatile Allowances.@Nullable Grant grant;
    private Future<?> asking = Future.succeededFuture();
    private boolean hasCredit;

    /** @param credited whether the query that it replaced paid some of its bill */
    synchronized void isFor(Placement placement, boolean credited) {
        hasCredit = credited;
        if (placement.usd() == 0) {
            grant = Allowances.Grant.FREE;
        }
    }

    /** False where the site's routes are free, and during an upgrade. */
    boolean isBilled() {
        Allowances.Grant won = grant;
        return won != null && !won.provisional() && !won.equals(Allowances.Grant.FREE);
    }

    /** Claims bytes beyond the first claim, under the same name. */
    Future<?> raise(LongFunction<Future<Allowances.Grant>> cluster) {
        return cluster.apply(run).recover(fault -> {
            if (ReadRefusal.statusOf(fault) == ReadRefusal.BEYOND_ALLOWANCE) {
                throw new ReadRefusal(
                        ReadRefusal.BEYOND_ALLOWANCE,
                        "This read would pass what the query has paid for, and its max_usd, its tenant's"
                                + " max_query_usd or a budget cannot pay for the rest.");
            }
            return Future.failedFuture(refusalFor(fault));
        });
    }

    /** Call it only once {@link #await} has succeeded. */
    Allowances.Grant grant() {
        return requireNonNull(grant);
    }

    /** The whole allowance. Where a claim has not paid for all of it, a later one pays as reads need it. */
    long bytesOf(Allowances.Limit limit) {
        return grant == null ? 0 : (long) limit.bytes(1);
    }

    /** On a provisional grant, reads go on while it asks again, so the first read after an upgrade makes the real claim. */
    synchronized Future<?> await(LongFunction<Future<Allowances.Grant>> cluster) {
        Allowances.Grant won = grant;
        if ((won == null || won.provisional()) && asking.isComplete()) {
            asking = cluster.apply(run).map(this::take).recover(this::fail);
        }
        return won == null ? asking : Future.succeededFuture();
    }

    private synchronized Allowances.Grant take(Allowances.Grant won) {
        if (won.provisional() && hasCredit) {
            throw new ReadRefusal(
                    ReadRefusal.BEYOND_ALLOWANCE,
                    "Until the cluster's upgrade ends, it cannot tell what the query that this one replaced has read."
                            + " Complete this one, and submit a query that replaces none.");
        }
        grant = won;
        return won;
    }

    private <T> Future<T> fail(Throwable fault) {
        if (fault instanceof ReadRefusal) {
            grant = null;
        }
        return Future.failedFuture(refusalFor(fault));
    }

    private static Throwable refusalFor(Throwable fault) {
        return fault instanceof ReadRefusal
                ? fault
                : new ReadRefusal(503, "The cluster does not grant the allowance: " + fault.getMessage());
    }
}
