package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import org.jspecify.annotations.Nullable;

/** What a leader has heard from another cell, and when it next writes to it. */
public final class Peer {
    public final int cell;
    public final Receipts receipts = new Receipts();

    private Message.@Nullable Gossip latest;
    private long heardAt;
    private boolean silent;
    private long quietUntil = Timeline.LONG_AGO;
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
        return (latest == null || gossip.follows(latest.epoch(), latest.stamp()))
                && WholeGossip.canComplete(gossip, latest);
    }

    public Message.@Nullable Receipt receipt() {
        return latest == null ? null : new Message.Receipt(latest.epoch(), latest.stamp());
    }

    public void heard(Message.Gossip gossip, long now) {
        if (latest != null && gossip.epoch() > latest.epoch()) {
            offerAgainAt = Timeline.LONG_AGO;
        }
        latest = WholeGossip.complete(gossip, latest);
        heardAt = now;
        silent = false;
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
