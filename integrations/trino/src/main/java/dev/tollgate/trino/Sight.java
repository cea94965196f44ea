package dev.tollgate.trino;

import dev.tollgate.trino.Coordinator.Listed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a cluster's list can be trusted: Trino silently leaves out the queries that its reader may not view. */
final class Sight {
    private static final Logger LOG = LoggerFactory.getLogger(Sight.class);

    private final RouterConfig.Cluster cluster;

    /** Users with a query that ended unlisted, and since when. It may only have been short. */
    private final Map<String, Long> doubted = new HashMap<>();

    private final Set<String> hidden = new HashSet<>();
    private boolean sawAnotherUser;

    Sight(RouterConfig.Cluster cluster) {
        this.cluster = cluster;
    }

    void endedUnlisted(String user, long nowNanos) {
        doubted.putIfAbsent(user, nowNanos);
    }

    /** The coordinator may be restarting, which empties its list. */
    void dropDoubts() {
        doubted.clear();
    }

    void listed(List<Listed> queries, boolean endedToo, long askedNanos) {
        for (Listed query : queries) {
            sawAnotherUser |= !query.user().equals(cluster.user());
            doubted.remove(query.user());
            if (hidden.remove(query.user()) && hidden.isEmpty()) {
                LOG.info("The cluster at {} shows its queries again", cluster.site());
            }
        }
        Map.copyOf(doubted).forEach((user, sinceNanos) -> {
            if (endedToo && askedNanos - sinceNanos > 0) {
                doubted.remove(user);
                hidden.add(user);
                LOG.error("Sending nothing to {}. {}", cluster.site(), cure());
            }
        });
    }

    boolean needsLongList() {
        return !doubted.isEmpty() || blind();
    }

    boolean blind() {
        return !hidden.isEmpty();
    }

    /** Only then does a query's absence from the list show that it is not running. */
    boolean proven() {
        return sawAnotherUser && !blind();
    }

    String cure() {
        return "The cluster at " + cluster.site() + " hides queries from the router. Let the Trino user '"
                + cluster.user() + "' view and kill everyone's.";
    }
}
