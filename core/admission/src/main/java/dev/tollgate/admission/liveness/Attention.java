package dev.tollgate.admission.liveness;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.BitSet;

/**
 * How often a site or link that answers is probed while no query waits for it. If every leader watched them all, probes
 * would grow as cells times sites. So its owner watches each closely, and names it in gossip when something is wrong.
 * No promise rests on this, since a query waits for probes of its own.
 */
final class Attention {
    static final long REFRESH = Timeline.SECOND;

    /** The owner's view of a site's health limits its loans, so it is kept fresher. */
    private static final long OWN_SITE_REFRESH = 250 * Timeline.MILLISECOND;

    /** Of those that nothing draws attention to, 50 sites and 50 links are probed in a second. */
    private static final long RESTING_PACE = 20 * Timeline.MILLISECOND;

    /** The date is proven by what most sites have said in the last 10 s. */
    private static final long LONGEST_SITE_REST = 8 * Timeline.SECOND;

    /** Well within the time after which an idle connection between two agents is closed. */
    private static final long LONGEST_LINK_REST = 120 * Timeline.SECOND;

    private final ResourceStates states;
    private final Peers peers;
    private final BitSet inUse = new BitSet();
    private final BitSet ailing = new BitSet();

    Attention(LeaderContext context) {
        states = context.states();
        peers = context.peers();
    }

    void sweep() {
        noteUse();
        ailing.clear();
        for (Peer peer : peers.all()) {
            Message.Gossip gossip = peer.current();
            int[] named = gossip == null ? null : gossip.ailing();
            for (int place = 0; named != null && place < named.length; place++) {
                ailing.set(named[place]);
            }
        }
    }

    /** The holders on a retired site or a removed link must still be told when it is down. */
    boolean isInUse(ResourceState state) {
        return inUse.get(state.index);
    }

    long periodOf(ResourceState state) {
        boolean isSite = state.resource().kind() == Resource.Kind.COMPUTE;
        if (state.owned) {
            return isSite ? OWN_SITE_REFRESH : REFRESH;
        }
        boolean isWatchedByOwner = !state.ownerSilent() && states.estate().has(Capability.SPARSE_PROBES);
        if (!isWatchedByOwner
                || isInUse(state)
                || ailing.get(state.index)
                || state.hasLostWorkers()
                || !state.reachable()) {
            return REFRESH;
        }
        int sites = states.estate().siteCount();
        long rest = isSite
                ? Math.min(LONGEST_SITE_REST, RESTING_PACE * sites)
                : Math.min(
                        LONGEST_LINK_REST,
                        RESTING_PACE * (states.sitesAndLinks().size() - sites));
        return Math.max(REFRESH, rest);
    }

    /** A link uses both its ends. */
    private void noteUse() {
        Estate estate = states.estate();
        inUse.clear();
        for (ResourceState held : states.sitesAndLinks()) {
            if (held.reserved() > 0 || states.spareDemand().isWanted(held.index, held.owned)) {
                inUse.set(estate.successor(held.index));
                inUse.set(estate.compute(held.resource().from()));
                inUse.set(estate.compute(held.resource().to()));
            }
        }
    }
}
