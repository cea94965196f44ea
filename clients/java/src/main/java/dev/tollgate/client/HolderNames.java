package dev.tollgate.client;

import dev.tollgate.model.Holder;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gives each reservation a name of its own, and a retry the name of the call that failed. */
final class HolderNames {
    private static final int MAX_KEPT = 10_000;

    private final String suffix;
    private final Map<String, String> ofFailedCalls = new LinkedHashMap<>();

    /** A name tells the cluster whether its holder can be slowed. */
    HolderNames(boolean followSpeeds) {
        suffix = followSpeeds ? Holder.FOLLOWS_SPEEDS : "";
    }

    synchronized String take(String id) {
        String earlier = ofFailedCalls.remove(id);
        return earlier != null ? earlier : Tags.fresh().substring(1) + suffix;
    }

    /** The first is kept, since a later call can only have lost to it. */
    synchronized void keepForRetry(String id, String holder) {
        ofFailedCalls.putIfAbsent(id, holder);
        if (ofFailedCalls.size() > MAX_KEPT) {
            ofFailedCalls.remove(ofFailedCalls.keySet().iterator().next());
        }
    }
}
