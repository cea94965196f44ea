package dev.tollgate.client;

import java.util.LinkedHashMap;
import java.util.Map;

/** Gives each reservation a name of its own, and a retry the name of the call that failed. */
final class HolderNames {
    private static final int MAX_KEPT = 10_000;

    private final Map<String, String> ofFailedCalls = new LinkedHashMap<>();

    synchronized String take(String id) {
        String earlier = ofFailedCalls.remove(id);
        return earlier != null ? earlier : Tags.fresh().substring(1);
    }

    /** The first is kept, since a later call can only have lost to it. */
    synchronized void keepForRetry(String id, String holder) {
        ofFailedCalls.putIfAbsent(id, holder);
        if (ofFailedCalls.size() > MAX_KEPT) {
            ofFailedCalls.remove(ofFailedCalls.keySet().iterator().next());
        }
    }
}
