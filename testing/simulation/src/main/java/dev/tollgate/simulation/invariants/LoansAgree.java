package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;

/** Neither side of a loan logs a value of the other's counter that the other has not committed, or goes below zero. */
public final class LoansAgree implements Invariant {
    private final World world;

    LoansAgree(World world) {
        this.world = world;
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip news) {
        if (isNegative(news.asOwner().usedByOthers())
                || isNegative(news.asBorrower().need())) {
            throw new Violation(this, "cell " + leader.cell() + " reckons with less than nothing");
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Loan loan) {
            int owner = world.network().estate().cellIndex(loan.owner());
            int borrower = world.network().estate().cellIndex(loan.borrower());
            boolean isOwner = cell == owner;
            LedgerView other = world.group(isOwner ? borrower : owner).books();
            int resource = other.estate().resourceIndex(loan.resource());
            if (!isOwner && loan.lent() > (resource < 0 ? 0 : other.loans().lent(resource, borrower))) {
                throw new Violation(this, "the borrower counts on more than was lent: " + loan);
            }
            if (isOwner
                    && !world.group(borrower).isStopped()
                    && loan.returned() > (resource < 0 ? 0 : other.loans().returned(resource, borrower))) {
                throw new Violation(this, "the owner counts on more than was returned: " + loan);
            }
        }
    }

    private static boolean isNegative(long[] amounts) {
        for (long amount : amounts) {
            if (amount < 0) {
                return true;
            }
        }
        return false;
    }
}
