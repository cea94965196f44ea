package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The other cells, and which cells are fenced. */
public final class Peers {
    /** A round trip and a commit take less. A cell that cannot be sent the version, as one that is not heard, must go on. */
    private static final long LONGEST_CATCH_UP = Timeline.SECOND;

    private static final long SEEN_LASTS_MS = 60_000;

    private final ResourceStates states;
    private final Timeline time;
    private final long epoch;
    private final List<Peer> peers = new ArrayList<>();
    private final BitSet fencesProposed = new BitSet();

    private long latestVersion;
    private long catchUpUntil = Timeline.LONG_AGO;

    Peers(ResourceStates states, Timeline time, long epoch) {
        this.epoch = epoch;
        this.states = states;
        this.time = time;
        takeUpEstate();
    }

    /** Cells are only ever added to the end. */
    public void takeUpEstate() {
        IntStream.range(0, states.estate().cellCount())
                .filter(cell -> cell != states.cell())
                .skip(peers.size())
                .forEach(cell -> peers.add(new Peer(cell, time.now())));
    }

    public List<Peer> all() {
        return peers;
    }

    public Peer get(int cell) {
        return peers.get(placeOf(cell));
    }

    /** Where another cell stands in {@link #all}. */
    public int placeOf(int cell) {
        return cell < states.cell() ? cell : cell - 1;
    }

    /** Those whose fences are committed, which may include this cell. */
    public List<Integer> fencedCells() {
        List<Integer> fenced = new ArrayList<>(0);
        for (int cell = 0; cell <= peers.size(); cell++) {
            if (states.ledger().fenced(cell)) {
                fenced.add(cell);
            }
        }
        return fenced;
    }

    /** The cell counts as fenced from now on, so no topology of its can follow the fence into the log. */
    public Entry.Fence fence(int cell) {
        fencesProposed.set(cell);
        return new Entry.Fence(cell);
    }

    /** Whether it will be once all proposals have committed. */
    public boolean isFenced(int cell) {
        return states.ledger().fenced(cell) || fencesProposed.get(cell);
    }

    public void hear(Message.Gossip gossip) {
        get(gossip.cell()).heard(gossip, time.now());
        List<Message.Sent> earlier = gossip.asBorrower().newerThan();
        for (Peer peer : peers) {
            if (earlier != null && peer.cell < earlier.size()) {
                peer.heardOf(earlier.get(peer.cell));
            }
        }
    }

    /** By cell, the latest gossip that is known to have been sent by now. */
    public List<Message.Sent> known() {
        List<Message.Sent> known = new ArrayList<>(peers.size() + 1);
        peers.forEach(peer -> known.add(peer.known()));
        known.add(states.cell(), Message.Sent.NOTHING);
        return known;
    }

    /** Gossip of that cell's which came before every figure that this one has of the others' use of its resources. */
    public Message.Sent useToldAfter(int cell) {
        Message.Sent earliest = cell == states.cell()
                ? new Message.Sent(epoch, Timeline.NEVER)
                : get(cell).known();
        for (Peer peer : peers) {
            Message.Sent before = peer.cell == cell ? null : peer.useToldAfter(cell);
            earliest = before != null && earliest.follows(before) ? before : earliest;
        }
        return earliest;
    }

    /**
     * A stamp of this leader's. The figures of that owner's resources show each release that a cell which answers had
     * made by then. It is {@link Timeline#NEVER} if no later figures are to be waited for.
     */
    public long useKnownSince(int owner) {
        Message.Sent before =
                owner == states.cell() ? useToldAfter(owner) : get(owner).offeredAfter();
        return before == null ? Timeline.NEVER : before.epoch() == epoch ? before.stamp() : Timeline.LONG_AGO;
    }

    /** The cells that this leader hears. */
    public List<Integer> heard() {
        List<Integer> heard = new ArrayList<>(peers.size());
        for (Peer peer : peers) {
            if (peer.current() != null) {
                heard.add(peer.cell);
            }
        }
        return heard;
    }

    /** Whether this leader hears the cell, or hears another that does. */
    public boolean anyoneHears(int cell) {
        return !get(cell).silent()
                || peers.stream().anyMatch(peer -> {
                    Message.Gossip gossip = peer.current();
                    Message.Status status = gossip == null ? null : gossip.status();
                    return status != null
                            && status.hears() != null
                            && status.hears().contains(cell);
                });
    }

    /**
     * A fence can lie in a proxy or a paused node long after the operator has given it up. So it states this text, which
     * names this leader, the latest gossip of that cell's that it has heard of, and the time.
     */
    public String seenOf(int cell) {
        return lastHeardOf(cell) + time.now() / Timeline.MILLISECOND;
    }

    /** Whether this leader gave that text within the last minute, and no cell has heard the other since. */
    public boolean stillHolds(String seen, int cell) {
        String heard = lastHeardOf(cell);
        String atMs = seen.startsWith(heard) ? seen.substring(heard.length()) : "";
        long ageMs = atMs.matches("-?\\d{1,18}") ? time.now() / Timeline.MILLISECOND - Long.parseLong(atMs) : -1;
        return ageMs >= 0 && ageMs <= SEEN_LASTS_MS;
    }

    private String lastHeardOf(int cell) {
        Message.Sent last = get(cell).known();
        return states.cell() + "." + epoch + "." + cell + "." + last.epoch() + "." + last.stamp() + ".";
    }

    /** Whether each other cell is fenced, or has last said something that passes the test. */
    public boolean allSay(Predicate<Message.Gossip> test) {
        return peers.stream().allMatch(peer -> {
            Message.Gossip latest = peer.latest();
            return states.ledger().fenced(peer.cell) || (latest != null && test.test(latest));
        });
    }

    public boolean allHaveThisVersion() {
        return allSay(gossip -> gossip.charterVersion() == states.version());
    }

    public void heardOfVersion(long version) {
        if (version > Math.max(latestVersion, states.version())) {
            latestVersion = version;
            catchUpUntil = time.now() + LONGEST_CATCH_UP;
        }
    }

    /** The most of the time since then that can have gone on catching up. */
    public long waitedSince(long since) {
        return since < catchUpUntil ? LONGEST_CATCH_UP : 0;
    }

    /** Until when nothing is to be planned, since another cell has a later topology. */
    public long behindUntil() {
        return states.version() < latestVersion ? catchUpUntil : Timeline.LONG_AGO;
    }
}
