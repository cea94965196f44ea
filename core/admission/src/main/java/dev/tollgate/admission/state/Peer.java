package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
<<<<<<< HEAD
import java.util.Arrays;
import java.util.List;
||||||| constructed merge base
=======
import dev.tollgate.admission.WholeGossip;
>>>>>>> 55539368
import org.jspecify.annotations.Nullable;

/** What a leader has heard from another cell, and when it next writes to it. */
public final class Peer {
    public final int cell;
    public final Receipts receipts = new Receipts();

    private Message.@Nullable Gossip latest;
    private long heardAt;
    private boolean silent;
<<<<<<< HEAD
    /** Its latest gossip that this leader has heard, or heard of. */
    private Message.Sent known = Message.Sent.NOTHING;

    private boolean usesRoom = true;
    private long sentAt = Timeline.LONG_AGO;
||||||| constructed merge base
    private long sentAt = Timeline.LONG_AGO;
=======
    private long quietUntil = Timeline.LONG_AGO;
>>>>>>> 55539368
    private boolean urgent;
    private long offeredVersion;
    private long offerAgainAt = Timeline.LONG_AGO;

    Peer(int cell, long now) {
        this.cell = cell;
        heardAt = now;
    }

    /** With all its lines, however old it is. The next gossip changes its arrays. */
    public Message.@Nullable Gossip latest() {
        return latest;
    }

    /** Its latest gossip, unless that is too old to act on. */
    public Message.@Nullable Gossip current() {
        return silent ? null : latest;
    }

    /** If it has not been heard, when this leader learned of it. */
    public long heardAt() {
        return heardAt;
    }

    public boolean silent() {
        return silent;
    }

    /** False if a later message has already been heard, or if this one builds on one that has not. */
    public boolean isNews(Message.Gossip gossip) {
<<<<<<< HEAD
        return latest == null || nameOf(gossip).follows(nameOf(latest));
||||||| constructed merge base
        return latest == null
                || gossip.epoch() > latest.epoch()
                || (gossip.epoch() == latest.epoch() && gossip.stamp() > latest.stamp());
=======
        return (latest == null || gossip.follows(latest.epoch(), latest.stamp()))
                && WholeGossip.canComplete(gossip, latest);
    }

    public Message.@Nullable Receipt receipt() {
        return latest == null ? null : new Message.Receipt(latest.epoch(), latest.stamp());
>>>>>>> 55539368
    }

    void heard(Message.Gossip gossip, long now) {
        if (latest != null && gossip.epoch() > latest.epoch()) {
            offerAgainAt = Timeline.LONG_AGO;
        }
        latest = WholeGossip.complete(gossip, latest);
        heardAt = now;
        silent = false;
        heardOf(nameOf(gossip));
        Message.Status status = gossip.status();
        usesRoom = isAny(gossip.asBorrower().need()) || (status != null && isAny(status.formerUse()));
    }

    void heardOf(Message.Sent gossip) {
        known = gossip.follows(known) ? gossip : known;
    }

    Message.Sent known() {
        return known;
    }

    /**
     * Gossip of that cell's which came before this one last told its use. Null if no news from it could free any room here,
     * or none is to be had.
     */
    Message.@Nullable Sent useToldAfter(int other) {
        if (silent || !usesRoom) {
            return null;
        }
        List<Message.Sent> byCell =
                latest == null ? List.of() : latest.asBorrower().newerThan();
        return byCell == null ? null : other < byCell.size() ? byCell.get(other) : Message.Sent.NOTHING;
    }

    /** See {@link Message.Offer#newerThan}. Null if it is silent, or does not say. */
    Message.@Nullable Sent offeredAfter() {
        return silent
                ? null
                : latest == null ? Message.Sent.NOTHING : latest.asOwner().newerThan();
    }

    private static Message.Sent nameOf(Message.Gossip gossip) {
        return new Message.Sent(gossip.epoch(), gossip.stamp());
    }

    private static boolean isAny(long[] amounts) {
        return Arrays.stream(amounts).anyMatch(amount -> amount > 0);
    }

    public void fellSilent() {
        silent = true;
    }

    /** Something waits for the next message to it. */
    public void hurry() {
        urgent = true;
    }

    public long nextSendAt() {
        return urgent ? quietUntil : Timeline.NEVER;
    }

    /** Whether its leader lacks that version of the configuration, and no copy is likely to be on its way. */
    public boolean needsConfig(long version, long now) {
        Message.Gossip heard = current();
        return heard != null && heard.charterVersion() < version && (version > offeredVersion || now >= offerAgainAt);
    }

    public void offeredConfig(long version, long arrivesBy) {
        offeredVersion = version;
        offerAgainAt = arrivesBy;
    }

    /** The next message goes no sooner than that. */
    public void sent(long nextAt) {
        urgent = false;
        quietUntil = nextAt;
    }

    public void delay(long by) {
        quietUntil += by;
    }
}
