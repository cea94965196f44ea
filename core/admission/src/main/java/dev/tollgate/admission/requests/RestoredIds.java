package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Fences;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.QueryId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the IDs of this cell's earlier generations, from their archives. It decides none of them: an ID that an archive
 * lacks may have been decided after the last upload.
 *
 * <p>A lease that the archive leaves open may have a holder that still runs, on a promise of the old generation. So it
 * shows as held, with no time promised, for as long as the operator has said that such queries may run. Then it shows as expired.
 */
public final class RestoredIds {
    private static final Answer NOT_ARCHIVED = new Answer.Lost(
            "The ID's cell was restored from an archive that lacks the ID, so it may have been decided. Use a new ID, ending as GET /v1/home says.");
    private static final Answer LEASE_FROZEN = new Answer.Lost(
            "The lease is from before its cell was restored, so it cannot be renewed or ended. It expires by itself.");
    private static final Answer END_IN_DOUBT = new Answer.Overloaded(
            "The ID's cell has been restored again, and its lease may not have run out yet.", true);

    private final LeaderContext context;
    private final ResourceStates states;

    public RestoredIds(LeaderContext context) {
        this.context = context;
        states = context.states();
    }

    /** Returns false, and does nothing, unless the request names such an ID. */
    public boolean serve(Request request, Consumer<Answer> reply) {
        Estate estate = states.estate();
        String id = estate.restores().isEmpty() ? null : idOf(request);
        if (id == null || !estate.knowsHomeOf(id)) {
            return false;
        }
        int home = estate.homeOf(id);
        Ownership.Restore restore = estate.restoreOf(home);
        if (restore == null || estate.latestGenerationOf(home) != states.cell()) {
            return false;
        }
        if (request instanceof Request.RenewGroup) {
            reply.accept(LEASE_FROZEN);
            return true;
        }
        // Without a commit, a deposed leader would go by its old lease time, and show an expired lease as held.
        context.proposals().add(new Entry.Barrier(), new Proposals.Listener() {
            @Override
            public void applied(Outcome outcome) {
                LedgerView view = states.ledger();
                context.outbox()
                        .lookUpInArchive(
                                QueryId.ownerOf(id),
                                () -> reply.accept(lookUp(request, id, restore, view)),
                                () -> reply.accept(Answer.ARCHIVE_UNREADABLE));
            }

            @Override
            public void abandoned() {
                reply.accept(Answer.RESIGNED);
            }
        });
        return true;
    }

    /**
     * Whether lease time must run for such leases to expire. It waits until this cell has reached the others, since an old
     * generation on the same side of a cut has not heard of its fence either.
     */
    public boolean mayHaveOpenLeases() {
        LedgerView view = states.ledger();
        Estate estate = view.estate();
        for (Ownership.Restore restore : estate.restores()) {
            if (estate.latestGenerationOf(restore.heir()) == view.cell() && !leasesHaveRunOut(restore, view)) {
                return context.peers().allHaveThisVersion();
            }
        }
        return false;
    }

    /** It runs on another thread, so it touches nothing of the leader's. */
    private Answer lookUp(Request request, String id, Ownership.Restore restore, LedgerView view) {
        try {
            Decided decided = context.outbox().findRestored(restore.history(), id);
            return decided == null ? NOT_ARCHIVED : answer(request, decided, restore, view);
        } catch (ArchiveException fault) {
            return new Answer.Overloaded(String.valueOf(fault.getMessage()), true);
        }
    }

    private static @Nullable String idOf(Request request) {
        return request instanceof Request.OfId about
                ? about.id()
                : request instanceof Request.ReadQuery read ? read.id() : null;
    }

    private static Answer answer(Request request, Decided decided, Ownership.Restore restore, LedgerView view) {
        if (request instanceof Request.ReadQuery read) {
            return decided.query() == null ? new Answer.Unknown(read.id()) : new Answer.Asked(decided.query());
        } else if (decided.settled()) {
            return answer(request, decided);
        }
        if (leasesHaveRunOut(restore, view) || aShorterWaitIsOver(restore, view)) {
            return answer(request, new Decided(decided.query(), decided.decision(), Lease.State.EXPIRED));
        } else if (restore.heir() != view.cell()) {
            // A generation in between may have shown the lease as expired, or may have been lost before its time was
            // up.
            return END_IN_DOUBT;
        }
        return request instanceof Request.Submit || request instanceof Request.Get
                ? answer(request, new Decided(decided.query(), decided.decision(), Lease.State.HELD))
                : LEASE_FROZEN;
    }

    private static Answer answer(Request request, Decided decided) {
        if (request instanceof Request.Submit submit) {
            return QueryHandler.answer(submit.query(), decided.query(), decided.record());
        } else if (request instanceof Request.ClaimAllowance) {
            return new Answer.NotAllowed(false);
        }
        return request instanceof Request.Renew || request instanceof Request.Resume
                ? new Answer.Conflict(decided.record())
                : new Answer.Recorded(decided.record());
    }

    /** The operator's later word is kept with the moves. Until one has drained, a further word can start its wait again. */
    private static boolean aShorterWaitIsOver(Ownership.Restore restore, LedgerView view) {
        int lost = view.estate().cellIndex(restore.history().cell());
        return view.custody().closings().stream()
                .anyMatch(closing -> closing.drained() && view.clockMs() >= closing.runOutAtMs(lost, view.fences()));
    }

    private static boolean leasesHaveRunOut(Ownership.Restore restore, LedgerView view) {
        int lost = view.estate().cellIndex(restore.history().cell());
        return view.clockMs() >= Fences.runOutAtMs(view.fences().atMs()[lost], restore.leasesEndInS());
    }
}
