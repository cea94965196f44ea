package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Capability;

/** Logs how far the archive has come, which lets the replicas delete their copies. */
final class ArchiveLog {
    private final LeaderContext context;
    private long proposedSeq;
    private boolean toldOfBinding;

    ArchiveLog(LeaderContext context) {
        this.context = context;
        ArchiveMark logged = context.states().ledger().progress().archived();
        proposedSeq = logged == null ? -1 : logged.lastSeq();
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::logUploads);
        parts.at(Parts.Moment.SWEEP, this::tellOfBinding);
    }

    /** The first mark binds the cell to its grace, which an older lease may outlast. */
    private void tellOfBinding() {
        LedgerView ledger = context.states().ledger();
        if (!toldOfBinding && ledger.progress().archived() != null) {
            toldOfBinding = true;
            long leftMs = Math.max(0, context.leases().lastDeadlineMs(ledger.clockMs()) - ledger.clockMs());
            context.outbox().boundByGrace((int) Math.ceil(leftMs / 1000.0));
        }
    }

    /**
     * It waits until this leader has had the outcomes of those events. Until then it may still try to decide their IDs. It
     * waits for {@link OldEvents} too, since the ledger refuses a mark while every replica must still read them.
     */
    private void logUploads() {
        ArchiveMark mark = context.outbox().uploaded();
        if (mark != null
                && mark.lastSeq() > proposedSeq
                && mark.lastSeq() <= context.states().ledger().lastSeq()
                && context.states().ledger().progress().undigestedEvents() == 0
                && context.states().estate().has(Capability.ARCHIVE)) {
            proposedSeq = mark.lastSeq();
            context.proposals().add(new Entry.Archived(mark), outcome -> {});
        }
    }
}
