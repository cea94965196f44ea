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
    private final ResourceStates states;
    private final Timeline time;
    private final List<Peer> peers = new ArrayList<>();
    private final BitSet fencesProposed = new BitSet();

    Peers(ResourceStates states, Timeline time) {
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
}
