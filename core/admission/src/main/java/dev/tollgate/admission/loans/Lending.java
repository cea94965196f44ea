package dev.tollgate.admission.loans;

import java.util.ArrayList;
import java.util.List;

/**
 * All the loans of one of this cell's resources. A busy resource changes thousands of times a second and seldom for more
 * than one borrower, so the sums are kept up to date, and only the loans that have changed are looked at again.
 */
final class Lending {
    private static final int LACKS_REMEMBERED = 16;

    // The sums over all loans.
    long lent;
    long used;
    long stranded;
    long tentative;

    /** The loans whose need is not met, longest waiting first. */
    final List<LentLoan> queue = new ArrayList<>(0);

    /** Those that have changed since the resource was last settled. */
    final List<LentLoan> changed = new ArrayList<>(0);

    /** Whether the sums may be wrong for more than a changed loan. */
    boolean recountsAll = true;

    /** Whether the next settling must look at every loan. */
    boolean settlesAll = true;

    // As it was last settled.
    /** What a borrower may keep idle. */
    long allowance;

    /** What the owner keeps of a quota. */
    long keptBack;

    /** The capacity, less what is withheld. */
    long lendable;

    boolean wasShort;

    /** Whether a standing loan is below its level, until another cell has returned some. */
    boolean owesStanding;

    /** The mean of what borrowers have lately asked for beyond their loans, or 0 if none has. */
    private long usualLack;

    void noteLack(long amount) {
        usualLack = usualLack == 0 ? amount : usualLack + (amount - usualLack) / LACKS_REMEMBERED;
    }

    boolean coversUsualLack(long amount) {
        return usualLack > 0 && amount >= usualLack;
    }

    boolean isShort(long lackingHere) {
        return lackingHere > 0 || !queue.isEmpty();
    }
}
