package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.PriceNotes;

/** Passes what the prices have learned from one leader to the next, through the log. */
final class PriceCheckpoint {
    private static final long PERIOD = 5 * Timeline.SECOND;

    private final LeaderContext context;
    private long writtenAt;
    private long lastSeq;

    PriceCheckpoint(LeaderContext context, PriceNotes inherited) {
        this.context = context;
        writtenAt = context.time().now();
        lastSeq = context.states().ledger().lastSeq();
        context.pricing().recall(inherited.figures(), Math.max(0, inherited.ageMs()) / 1e3);
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, () -> {
            context.pricing().advance(context.states(), context.time().nowS());
            writeIfDue();
        });
    }

    /** An idle cell writes nothing. */
    private void writeIfDue() {
        long seq = context.states().ledger().lastSeq();
        if (context.time().now() - writtenAt >= PERIOD && seq > lastSeq) {
            writtenAt = context.time().now();
            lastSeq = seq;
            double[] figures = context.pricing().notes();
            if (figures.length > 0) {
                context.proposals().add(new Entry.Note(figures), outcome -> {});
            }
        }
    }
}
