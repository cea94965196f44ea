package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.cells.RollbackDetector;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.QueryId;
import org.jspecify.annotations.Nullable;

/** Says whether this cell may answer a request at all. It goes by its own log, and never by the sender's word. */
public final class Jurisdiction {
    private static final Answer WENT_BACK = new Answer.Unavailable(
            "Its data is older than what other cells have seen of it, so it answers nothing. Put the latest data back, or fence it.");
    private static final Answer IN_DOUBT = new Answer.Unavailable(
            "Its data is older than what other cells have seen of it, or their gossip was meant for another cell. It"
                    + " answers once every other cell runs this release and confirms its data. If they cannot, put the"
                    + " latest data back, or fence it.");
    private static final Answer AWAITING = new Answer.Unavailable(
            "It has just started, and is asking the other cells whether its data is the latest.");

    private static final Answer MIGRATING = new Answer.Unavailable(
            "Its data is from before feature level 4. It answers once every cell runs this release, or is fenced.");

    private static final Answer REPLACED =
            new Answer.Gone("The ID's cell has been restored as another. Ask a node that knows of the restore.");

    private static final Answer NO_GRACE = new Answer.Unavailable(
            "It cannot tell whether it has been restored elsewhere: its archive has been out of reach for its whole grace, or"
                    + " a restore has begun. Mend the archive. To call a restore off, repeat it while the cell answers.");

    private final Outbox outbox;
    private final ResourceStates states;
    private final RollbackDetector rollbacks;

    public Jurisdiction(ResourceStates states, RollbackDetector rollbacks, Outbox outbox) {
        this.outbox = outbox;
        this.states = states;
        this.rollbacks = rollbacks;
    }

    public @Nullable Answer obstacle(Request request, Screening screening) {
        LedgerView view = states.ledger();
        // Its fence is not enough. Lease time stood still while it was away, so old leases seem to have time left.
        if (request instanceof Request.OfId && outbox.isReplaced()) {
            return REPLACED;
        }
        if (rollbacks.wentBack()) {
            if (!view.fenced(view.cell())) {
                return rollbacks.mayResume() ? IN_DOUBT : WENT_BACK;
            }
            // What is left of a fenced cell's history may still be read.
            return request instanceof Request.Sync ? null : new Answer.Gone("The cell is fenced.");
        }
        if (rollbacks.awaited()) {
            return AWAITING;
        }
        if (!view.estate().hasLevel(FeatureLevel.OLDEST)
                && !(request instanceof Request.Sync
                        || request instanceof Request.Report
                        || request instanceof Request.Fence)) {
            return MIGRATING;
        }
        if (request instanceof Request.OfId && !view.fenced(view.cell()) && graceLeftS(view, outbox) <= 0) {
            return NO_GRACE;
        }
        return request instanceof Request.OfId about ? obstacle(about.id(), screening.home(), view) : null;
    }

    /** A cell with no archive cannot be restored, and so needs no grace. */
    static double graceLeftS(LedgerView view, Outbox outbox) {
        return view.progress().archived() == null ? Double.POSITIVE_INFINITY : outbox.graceLeftS();
    }

    private static @Nullable Answer obstacle(String id, int home, LedgerView view) {
        Estate estate = view.estate();
        if (home != view.cell()) {
            String why = "The cell that was asked is not the ID's home in version "
                    + estate.charter().version() + ".";
            return new Answer.Misdirected(why);
        }
        if (view.custody().settledSites() < estate.siteCount()) {
            String site = QueryId.siteOf(id);
            if (site != null
                    && QueryId.cellOf(id) == null
                    && estate.siteIndex(site) >= view.custody().settledSites()) {
                return new Answer.Misdirected(
                        "The site " + site + " is new, and its IDs are decided once every cell has heard of it.");
            }
        }
        return null;
    }
}
