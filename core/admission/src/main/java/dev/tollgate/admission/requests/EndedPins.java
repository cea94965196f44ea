package dev.tollgate.admission.requests;

import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.ledger.Applied;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An owner leaves a long lease's room out until that lease's end, if this cell is lost. So no request about its ID is told
 * that such a lease has ended until each owner that answers has logged a term without its pin.
 */
public final class EndedPins {
    private record Ending(long since, List<BorrowedLoan> loans, List<Runnable> replies) {
        boolean isOver(long now) {
            return now - since >= Promises.LONGEST_WAIT
                    || loans.stream().allMatch(loan -> loan.hasTermFromAfter(since) || loan.ownerIsSilent());
        }
    }

    private final LeaderContext context;
    private final CellLoans loans;
    private final Map<String, Ending> byId = new LinkedHashMap<>();

    public EndedPins(LeaderContext context, CellLoans loans) {
        this.context = context;
        this.loans = loans;
    }

    /** Call it before the batch's requests are answered. */
    public void takeUp(Applied applied) {
        applied.released().forEach(released -> ended(released.decision().id()));
        applied.vacated().forEach(this::ended);
    }

    private void ended(String id) {
        List<BorrowedLoan> pinned = loans.behind(context.leases().pinnedFor(id));
        if (!pinned.isEmpty()) {
            long since = context.time().stamp();
            Ending earlier = byId.get(id);
            byId.put(id, new Ending(since, pinned, earlier == null ? new ArrayList<>() : earlier.replies));
            pinned.forEach(loan -> loan.askForTermAfter(since));
        }
    }

    void whenUnpinned(String id, Runnable reply) {
        Ending ending = byId.get(id);
        if (ending == null) {
            reply.run();
        } else {
            ending.replies.add(reply);
        }
    }

    void wake() {
        List<Runnable> due = new ArrayList<>();
        for (var endings = byId.values().iterator(); endings.hasNext(); ) {
            Ending ending = endings.next();
            if (ending.isOver(context.time().now())) {
                due.addAll(ending.replies);
                endings.remove();
            }
        }
        due.forEach(Runnable::run);
    }

    /** The releases are committed, so their answers stand. */
    void resign() {
        byId.values().forEach(ending -> ending.replies.forEach(Runnable::run));
        byId.clear();
    }
}
