package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
import org.jspecify.annotations.Nullable;

/**
 * What another cell's leader has of this leader's gossip, and so what the next message must list. Each message lists
 * every line that has changed since the last one that the receiver has confirmed, so any of them may be lost.
 *
 * <pre>
 *              a receipt for a message from the horizon on
 * UNCONFIRMED ---------------------------------------------> CONFIRMED
 *      ^------- a new topology, silence, or a new leader there --+
 * </pre>
 *
 * While it is unconfirmed, all lines are sent again and again. The messages in between build on the last of those.
 */
public final class Receipts {
    /** A cell that does not answer gets about 50 kB a second of whole gossip. */
    private static final long PACE_PER_LINE = 200;

    /** For a cell that is heard. It cannot use this leader's gossip, and would soon call it silent. */
    private static final long LONGEST_PAUSE = 200 * Timeline.MILLISECOND;

    /**
     * The changes that one message covers.
     *
     * @param since null if it lists all lines
     * @param horizon no later message goes back further than this
     */
    public record Span(long stamp, @Nullable Long since, long horizon) {}

    private long version = -1;
    private long horizon = Timeline.NEVER;
    private boolean confirmed;
    private long wholeAt = Timeline.LONG_AGO;
    private boolean heardSinceWhole;

    /** The gossip that brought the latest receipt. */
    private Message.Sent lastHeard = Message.Sent.NOTHING;

    /** Returns whether the sender is a new leader that lacks this one's gossip. */
    public boolean hear(Message.Gossip gossip, long ownEpoch) {
        if (!gossip.name().follows(lastHeard)) {
            return false;
        }
        boolean isNew = gossip.epoch() != lastHeard.epoch();
        lastHeard = gossip.name();
        heardSinceWhole = true;
        confirmed = false;
        Message.Sent receipt = gossip.receipt();
        if (receipt != null && receipt.epoch() == ownEpoch && receipt.stamp() >= horizon) {
            confirmed = true;
            horizon = receipt.stamp();
        }
        if (isNew && !confirmed) {
            wholeAt = Timeline.LONG_AGO;
        }
        return isNew && !confirmed;
    }

    /** The cell may still hear this leader, and may elect one that has nothing to build on and cannot say so. */
    void fellSilent() {
        confirmed = false;
        wholeAt = Timeline.LONG_AGO;
    }

    /** For the message of that stamp, under a version of the topology in which the two cells own so many resources. */
    public Span next(long stamp, long topologyVersion, int lines) {
        if (topologyVersion != version) {
            version = topologyVersion;
            horizon = stamp;
            confirmed = false;
            wholeAt = Timeline.LONG_AGO;
        }
        if (confirmed) {
            return new Span(stamp, horizon, horizon);
        }
        long pause = heardSinceWhole ? Math.min(LONGEST_PAUSE, PACE_PER_LINE * lines) : PACE_PER_LINE * lines;
        if (stamp < wholeAt + pause) {
            return new Span(stamp, wholeAt, horizon);
        }
        wholeAt = stamp;
        heardSinceWhole = false;
        return new Span(stamp, null, horizon);
    }
}
