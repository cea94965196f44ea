package dev.tollgate.relay.hop;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The flows on this node's outgoing links. One outlasts its reads, so that a new read gets no new burst or allowance. */
final class Flows {
    /** A flow that is forgotten, here or in a restart, starts again from what its reader's relay has counted. */
    private static final int MOST_IDLE = 20_000;

    private record Key(String flow, String nextSite) {}

    private record InUse(Flow flow, int reads) {}

    private final Map<Key, InUse> inUse = new HashMap<>();
    private final Map<Key, Flow> idle = new LinkedHashMap<>();

    synchronized Flow acquire(ReadRoute route) {
        Key key = key(route);
        InUse used = inUse.get(key);
        Flow known = used != null ? used.flow : idle.remove(key);
        Flow flow = known != null ? known : new Flow(route.here().bytesPerS());
        inUse.put(key, new InUse(flow, used != null ? used.reads + 1 : 1));
        return flow;
    }

    synchronized void release(ReadRoute route) {
        inUse.computeIfPresent(key(route), (key, used) -> {
            if (used.reads > 1) {
                return new InUse(used.flow, used.reads - 1);
            }
            idle.put(key, used.flow);
            return null;
        });
        if (idle.size() > MOST_IDLE) {
            idle.remove(idle.keySet().iterator().next());
        }
    }

    private static Key key(ReadRoute route) {
        return new Key(route.flow(), route.next().site());
    }
}
