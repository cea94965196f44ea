package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import dev.tollgate.model.Resource;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gossip may round the use of a resource down, but never up, so a refusal that rests on it would stand on exact figures.
 * It rounds by little, and not at all for a budget, a pool, or where a booking waits for a loan. What an owner has promised,
 * it rounds only up, and by at most a quarter of the rest.
 */
public final class GossipHidesNoRoom implements Invariant {
    private record Channel(LeaderProcess from, int to) {}

    private final Map<Channel, Message.Gossip> lastSaid = new HashMap<>();

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        Channel channel = new Channel(leader, cell);
        if (!WholeGossip.canComplete(gossip, lastSaid.get(channel))) {
            return;
        }
        Message.Gossip said = WholeGossip.complete(gossip, lastSaid.get(channel));
        lastSaid.put(channel, said);
        Message.Gossip exact = leader.exactly(gossip, cell);
        checkUse(
                leader,
                leader.cell(),
                said.asOwner().usedByOthers(),
                exact.asOwner().usedByOthers(),
                null);
        checkUse(
                leader,
                cell,
                said.asBorrower().need(),
                exact.asBorrower().need(),
                exact.asBorrower().lacking());
        long[] promised = said.asOwner().promised();
        long[] reallyPromised = exact.asOwner().promised();
        for (int line = 0; promised != null && reallyPromised != null && line < promised.length; line++) {
            long excess = promised[line] - reallyPromised[line];
            if (excess < 0
                    || (excess > 0
                            && 4 * excess
                                    > resourceOf(leader, leader.cell(), line).capacity() - reallyPromised[line])) {
                throw wrong(leader, leader.cell(), line, promised, reallyPromised);
            }
        }
    }

    private void checkUse(LeaderProcess leader, int owner, long[] told, long[] exact, long @Nullable [] lacking) {
        for (int line = 0; line < told.length; line++) {
            if (told[line] != exact[line]
                    && (told[line] > exact[line]
                            || (lacking != null && lacking[line] > 0)
                            || !isClose(leader, owner, line, told[line], exact[line]))) {
                throw wrong(leader, owner, line, told, exact);
            }
        }
    }

    /** A quota's use is not told at all to a cell that has no use for it, while it is under half. */
    private boolean isClose(LeaderProcess leader, int owner, int line, long told, long exact) {
        Resource resource = resourceOf(leader, owner, line);
        long capacity = resource.capacity();
        boolean isUntold = told == 0 && resource.isTenantQuota();
        return !resource.isBudget()
                && !resource.isPool()
                && exact - told <= (capacity - told) / 16 + (isUntold ? capacity / 2 : 0);
    }

    private static Resource resourceOf(LeaderProcess leader, int owner, int line) {
        return leader.estate().resource(leader.estate().ownedBy(owner)[line]);
    }

    private Violation wrong(LeaderProcess leader, int owner, int line, long[] told, long[] exact) {
        String resource = resourceOf(leader, owner, line).name();
        return new Violation(
                this, "cell " + leader.cell() + " tells " + told[line] + " of " + resource + " for " + exact[line]);
    }
}
