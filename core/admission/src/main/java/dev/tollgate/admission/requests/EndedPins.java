package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An owner leaves a long lease's room out until that lease's end, if this cell is lost. So the end of such a lease is
 * acknowledged only once each owner that answers has logged a term without its pin.
 */
final class EndedPins {
    private record Waiter(long since, List<BorrowedLoan> loans, Runnable reply) {
        boolean isOver(long now) {
            return now - since >= Promises.LONGEST_WAIT
                    || loans.stream().allMatch(loan -> loan.hasTermFromAfter(since) || loan.ownerIsSilent());
        }
    }

    private final LeaderContext context;
    private final CellLoans loans;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    EndedPins(LeaderContext context, CellLoans loans) {
        this.context = context;
        this.loans = loans;
    }

    /** For a request that may end the query's lease, and those that it has replaced. */
    Consumer<Answer> guarding(String id, Consumer<Answer> reply) {
        List<BorrowedLoan> pinned = loans.behind(context.leases().pinnedFor(id));
        return answer -> {
            if (!pinned.isEmpty()
                    && answer instanceof Answer.Recorded recorded
                    && !recorded.record().held()) {
                long since = context.time().stamp();
                waiters.add(new Waiter(since, pinned, () -> reply.accept(answer)));
                pinned.forEach(loan -> loan.askForTermAfter(since));
            } else {
                reply.accept(answer);
            }
        };
    }

    void wake() {
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.isOver(context.time().now())) {
                waiters.remove(waiter);
                waiter.reply.run();
            }
        }
    }

    /** The releases are committed, so their answers stand. */
    void resign() {
        waiters.forEach(waiter -> waiter.reply.run());
        waiters.clear();
    }
}
