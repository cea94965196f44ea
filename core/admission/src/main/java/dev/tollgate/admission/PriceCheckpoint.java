package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.PriceNotes;

/** Passes what the prices have learned from one leader to the next, through the log. */
final class PriceCheckpoint {
    private static final long PERIOD = 5 * Timeline.SECOND;

    private final LeaderContext term;
    private long writtenAt;
    private long lastSeq;

    PriceCheckpoint(LeaderContext term, PriceNotes inherited) {
        this.term = term;
        writtenAt = term.time().now();
        lastSeq = term.stocks().books().lastSeq();
        term.pricing().recall(inherited.figures(), Math.max(0, inherited.ageMs()) / 1e3);
    }

    /** An idle cell writes nothing. */
    void writeIfDue() {
        long seq = term.stocks().books().lastSeq();
        if (term.time().now() - writtenAt >= PERIOD && seq > lastSeq) {
            writtenAt = term.time().now();
            lastSeq = seq;
            double[] figures = term.pricing().notes();
            if (figures.length > 0) {
                term.proposals().add(new Entry.Note(figures), outcome -> {});
            }
        }
    }
}
