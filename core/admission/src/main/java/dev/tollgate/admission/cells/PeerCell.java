package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.TermRequest;
import org.jspecify.annotations.Nullable;

/** What a leader knows of another cell, and when it next writes to it. */
public final class PeerCell {
    public final int cell;

    /** The latest that was heard. */
    public Message.@Nullable Gossip news;

    public long heardAt;
    public boolean silent;
    long sentAt = Timeline.LONG_AGO;
    /** A loan or a recall waits for the next news. */
    public boolean urgent;

    /** The latest request of that cell's for which a term was proposed. */
    public @Nullable TermRequest termProposed;

    public long writtenOffAt = Timeline.LONG_AGO;

    /** The latest request of this leader's, and the latest that that cell has granted. Stamps are times of asking. */
    public @Nullable TermRequest termAsked;

    public @Nullable TermRequest termGranted;
    /** An answer waits for a request that is made after this stamp. */
    public long termWantedAfter = Timeline.LONG_AGO;
    /** The lease time from which its term counts at the latest, or -1 before there are terms. */
    public long termFromMs = -1;

    public long termEndedAt = Timeline.LONG_AGO;
    /** No term is taken up while the end of the last is uncommitted, or it would end what the new one promised. */
    public boolean endingTerm;

    public long lapsesProposed;

    PeerCell(int cell, long now) {
        this.cell = cell;
        heardAt = now;
    }

    /** Its latest news, unless that is too old to act on. */
    public Message.@Nullable Gossip current() {
        return silent ? null : news;
    }
}
