package dev.tollgate.admission;

import dev.tollgate.ledger.TermRequest;
import org.jspecify.annotations.Nullable;

/** What a leader knows of another cell, and when it next writes to it. */
final class Peer {
    final int cell;

    /** The latest that was heard. */
    Message.@Nullable Gossip news;

    long heardAt;
    boolean silent;
    long sentAt = Timeline.LONG_AGO;
    /** A loan or a recall waits for the next news. */
    boolean urgent;

    /** The latest request of that cell's for which a term was proposed. */
    @Nullable
    TermRequest termProposed;

    long writtenOffAt = Timeline.LONG_AGO;

    /** The latest request of this leader's, and the latest that that cell has granted. Stamps are times of asking. */
    @Nullable
    TermRequest termAsked;

    @Nullable
    TermRequest termGranted;
    /** An answer waits for a request that is made after this stamp. */
    long termWantedAfter = Timeline.LONG_AGO;
    /** The lease time from which its term counts at the latest, or -1 before there are terms. */
    long termFromMs = -1;

    long termEndedAt = Timeline.LONG_AGO;
    /** No term is taken up while the end of the last is uncommitted, or it would end what the new one promised. */
    boolean endingTerm;

    long lapsesProposed;

    Peer(int cell, long now) {
        this.cell = cell;
        heardAt = now;
    }

    /** Its latest news, unless that is too old to act on. */
    Message.@Nullable Gossip current() {
        return silent ? null : news;
    }
}
