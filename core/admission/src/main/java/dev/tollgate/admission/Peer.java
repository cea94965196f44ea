package dev.tollgate.admission;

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

    Peer(int cell, long now) {
        this.cell = cell;
        heardAt = now;
    }

    /** Its latest news, unless that is too old to act on. */
    Message.@Nullable Gossip current() {
        return silent ? null : news;
    }
}
