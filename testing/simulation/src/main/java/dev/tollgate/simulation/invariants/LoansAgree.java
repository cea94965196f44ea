package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Loans;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/** Neither side of a loan logs a value of the other's counter that the other has not committed, or goes below zero. */
public final class LoansAgree implements Invariant {
    private record Fenced(int by, String cell) {}

    /** One cell's record of one loan. */
    private record Counter(int cell, int resource, int borrower) {}

    private final World world;

    /** The highest that were ever committed. A cell's disks may be put back while its gossip is still on its way. */
    private final Map<Counter, Long> lent = new HashMap<>();

    private final Map<Counter, Long> returned = new HashMap<>();

    private final Map<Integer, Estate> estates = new HashMap<>();
    private final Map<Fenced, Long> fencedAt = new HashMap<>();

    LoansAgree(World world) {
        this.world = world;
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        if (isNegative(gossip.asOwner().usedByOthers())
                || isNegative(gossip.asBorrower().need())) {
            throw new Violation(this, "cell " + leader.cell() + " reckons with less than nothing");
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            estates.put(cell, new Estate(amend.charter()));
        } else if (event instanceof Event.Fence fence) {
            fencedAt.putIfAbsent(
                    new Fenced(cell, fence.cell()), world.scheduler().now());
        } else if (event instanceof Event.Loan loan) {
            Estate estate = requireNonNull(estates.get(cell));
            int owner = estate.cellIndex(loan.owner());
            int borrower = estate.cellIndex(loan.borrower());
            boolean isOwner = cell == owner;
            int resource = estate.resourceIndex(loan.resource());
            lent.merge(new Counter(cell, resource, borrower), loan.lent(), Math::max);
            returned.merge(new Counter(cell, resource, borrower), loan.returned(), Math::max);
            Counter other = new Counter(isOwner ? borrower : owner, resource, borrower);
            if (!isOwner && loan.lent() > lent.getOrDefault(other, 0L)) {
                throw new Violation(this, "the borrower counts on more than was lent: " + loan);
            }
            if (!isOwner && loan.lapse() != null && loan.returned() > returned.getOrDefault(other, 0L)) {
                throw new Violation(this, "the borrower logs more than was written off: " + loan);
            }
            if (isOwner
                    && loan.lapse() == null
                    && !world.group(borrower).isStopped()
                    && !endsAFencesWait(owner, loan)
                    && loan.returned() > returned.getOrDefault(other, 0L)) {
                throw new Violation(this, "the owner counts on more than was returned: " + loan);
            }
        }
    }

    /**
     * A cell that is fenced by mistake runs on, and its owner takes the whole loan back unasked, a lease's length later
     * at the soonest. {@link LoansCoverPromises} checks that no holder still relies on it.
     */
    private boolean endsAFencesWait(int owner, Event.Loan loan) {
        Long since = fencedAt.get(new Fenced(owner, loan.borrower()));
        return since != null
                && loan.returned() == loan.lent()
                && world.scheduler().now() - since >= Loans.USUAL_LEASE_S * Scheduler.SECOND;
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
