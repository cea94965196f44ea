package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** What a leader has put together from another's changes is what that one would have said, had it listed every line. */
public final class GossipAddsUp implements Invariant {
    private record Sent(int from, int to, long epoch, long stamp) {}

    private final World world;
    private final Map<Sent, Integer> digests = new HashMap<>();

    GossipAddsUp(World world) {
        this.world = world;
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        if (world.delaysNews()) {
            return; // The world itself changes the figures on their way.
        }
        digests.put(new Sent(leader.cell(), cell, gossip.epoch(), gossip.stamp()), digest(leader.afresh(gossip, cell)));
        Message.Gossip heard = leader.heardFrom(cell);
        if (heard != null
                && !Integer.valueOf(digest(heard))
                        .equals(digests.get(new Sent(cell, leader.cell(), heard.epoch(), heard.stamp())))) {
            throw new Violation(
                    this,
                    "cell " + leader.cell() + " has other figures than cell " + cell + " had at its stamp "
                            + heard.stamp());
        }
    }

    private static int digest(Message.Gossip whole) {
        Message.Offer offer = whole.asOwner();
        Message.Demand demand = whole.asBorrower();
        return Arrays.deepHashCode(Arrays.asList(
                        offer.lent(),
                        offer.usedByOthers(),
                        offer.allowance(),
                        offer.standing(),
                        offer.promised(),
                        offer.stranded(),
                        offer.draining(),
                        demand.returned(),
                        demand.need(),
                        demand.lacking(),
                        demand.warm())
                .toArray());
    }
}
