package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader has heard from another cell, and when it next writes to it. */
public final class Peer {
    public final int cell;
    public final Receipts receipts = new Receipts();

    private Message.@Nullable Gossip latest;
    private long heardAt;
    private boolean silent;
    /** Its latest gossip that this leader has heard, or heard of. */
    private Message.Sent known = Message.Sent.NOTHING;

    /** The lines of this cell's resources that it needs some of. */
    private final BitSet needed = new BitSet();

    private boolean usesRoom = true;
    private long quietUntil = Timeline.LONG_AGO;
    private long restsUntil = Timeline.LONG_AGO;
    private boolean urgent;
    private boolean hasNews;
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
        return (latest == null || gossip.name().follows(latest.name())) && WholeGossip.canComplete(gossip, latest);
    }

    public Message.@Nullable Sent receipt() {
        return latest == null ? null : latest.name();
    }

    void heard(Message.Gossip gossip, long now) {
        if (latest != null && gossip.epoch() > latest.epoch()) {
            offerAgainAt = Timeline.LONG_AGO;
        }
        latest = WholeGossip.complete(gossip, latest);
        heardAt = now;
        silent = false;
        heardOf(gossip.name());
        noteNeeds(gossip.asBorrower());
        Message.Status status = gossip.status();
        usesRoom = !needed.isEmpty() || (status != null && isAny(status.formerUse()));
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

    /** The demand may list only the lines that have changed, and the others still count. */
    private void noteNeeds(Message.Demand demand) {
        int[] lines = demand.lines();
        if (lines == null) {
            needed.clear();
        }
        for (int place = 0; place < demand.need().length; place++) {
            needed.set(lines == null ? place : lines[place], demand.need()[place] > 0);
        }
    }

    private static boolean isAny(long[] amounts) {
        return Arrays.stream(amounts).anyMatch(amount -> amount > 0);
    }

    public void fellSilent() {
        silent = true;
        receipts.fellSilent();
    }

    /** Something waits for the next message to it. */
    public void hurry() {
        urgent = true;
    }

    /** It should hear of something before long, though no query waits for that yet. */
    public void tellSoon() {
        hasNews = true;
    }

    public long nextSendAt() {
        return urgent ? quietUntil : hasNews ? Math.max(quietUntil, restsUntil) : Timeline.NEVER;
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

    /** The next message goes no sooner than the first time if something waits for it, and otherwise than the second. */
    public void sent(long urgentAt, long otherAt) {
        urgent = false;
        hasNews = false;
        quietUntil = urgentAt;
        restsUntil = otherAt;
    }

    public void delay(long by) {
        quietUntil += by;
    }
}
