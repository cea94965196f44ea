package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Lease;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** What one statement has been billed, and so how much of its {@code maxUsd} each further stage may use. */
final class Spending {
    /** Two bills for the same transfers differ by their rounding. */
    static final double SAME_BILL = 1.01;

    /** More than the fixed parts of a statement's margins. */
    private static final double SLACK_USD = 0.01;

    /** Longer than another query holds the turn if its stage is admitted at once, and has no bill. */
    private static final long SHORT_WAIT_MS = 1000;

    private final @Nullable Double maxUsd;
    private final DoubleAdder spentUsd;
    private final Semaphore turn;
    private boolean hasTurn;

    /** The quoted bill of the stages that are yet to be admitted. */
    private double expectedUsd;

    Spending(@Nullable Double maxUsd) {
        this(maxUsd, new Account());
    }

    Spending(@Nullable Double maxUsd, Account account) {
        spentUsd = account.spentUsd;
        turn = account.turn;
        this.maxUsd = maxUsd;
    }

    /**
     * Call it before a stage asks for its admission. Under a cap, it waits until no other query of the statement can add to the bill.
     *
     * @param beforeALongWait gives up what that query may be waiting for
     */
    void takeTurn(Runnable beforeALongWait) throws InterruptedException {
        if (isCapped() && !hasTurn) {
            if (!turn.tryAcquire(SHORT_WAIT_MS, TimeUnit.MILLISECONDS)) {
                beforeALongWait.run();
                turn.acquire();
            }
            hasTurn = true;
        }
    }

    /** Once the stage's whole bill has been counted. It does nothing without the turn. */
    void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            turn.release();
        }
    }

    boolean isCapped() {
        return maxUsd != null;
    }

    double spentUsd() {
        return spentUsd.sum();
    }

    void expect(double usd) {
        expectedUsd = usd;
    }

    void admitted(double plannedUsd) {
        spentUsd.add(plannedUsd);
        expectedUsd = Math.max(0, expectedUsd - plannedUsd);
    }

    /** What relays have added to a stage's bill. */
    void claimed(double usd) {
        spentUsd.add(usd);
    }

    /**
     * Counts the claims of a stage that has been released.
     *
     * @param last its lease, as last heard of. Only the answer that ended it has the final sum.
     * @param unstatedUsd what to count without that answer
     */
    void released(Lease last, DoubleSupplier unstatedUsd) {
        Double statedUsd = last.claimedUsd();
        boolean isFinal = last.state() != Lease.State.HELD;
        claimed(
                statedUsd != null && isFinal
                        ? statedUsd
                        : Math.max(requireNonNullElse(statedUsd, 0.0), unstatedUsd.getAsDouble()));
    }

    /** Null is no limit. */
    @Nullable
    Double leftUsdAfter(double moreUsd) {
        return maxUsd == null ? null : Math.max(0, maxUsd - spentUsd() - moreUsd);
    }

    /**
     * The next stage's {@code max_usd}. Its margin would take all that this allows, so where money is short, the later stages'
     * bills are kept back.
     *
     * @param quoteUsd the stage's own bill, or infinity if that is not known
     */
    @Nullable
    Double forStage(DoubleSupplier quoteUsd) {
        Double leftUsd = leftUsdAfter(0);
        if (leftUsd == null || expectedUsd == 0 || leftUsd >= 2 * expectedUsd + SLACK_USD) {
            return leftUsd;
        }
        double ownUsd = quoteUsd.getAsDouble();
        return Math.min(leftUsd, Math.max(ownUsd * SAME_BILL, ownUsd + leftUsd - expectedUsd));
    }
}
