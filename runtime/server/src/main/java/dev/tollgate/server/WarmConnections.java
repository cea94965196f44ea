package dev.tollgate.server;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Site;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Switchboard;
import io.vertx.core.Vertx;
import java.util.List;

/**
 * Keeps a replica's connections to every site's agent open, and the agents' back to it, by probing each site now and
 * then. Otherwise a new leader would begin with hundreds of handshakes, and could admit nothing until they were done.
 */
final class WarmConnections {
    private static final long ROUND_MS = 10_000;

    /** No leader has this epoch, so the echoes prove nothing. */
    private static final long NO_EPOCH = -1;

    private final Vertx vertx;
    private final ClusterRouter cluster;
    private final Switchboard switchboard;
    private final Message.Probe probe;

    WarmConnections(Vertx vertx, String node, ClusterRouter cluster, Switchboard switchboard) {
        this.vertx = vertx;
        this.cluster = cluster;
        this.switchboard = switchboard;
        probe = new Message.Probe(node, NO_EPOCH, 0, List.of());
    }

    /** It goes on to the next site, and so round, for as long as the node runs. */
    void probeFrom(int site) {
        List<Site> sites = cluster.estate().topology().sites();
        vertx.setTimer(ROUND_MS / sites.size(), timer -> {
            probeFrom((site + 1) % sites.size());
            switchboard.sendToSite(sites.get(site % sites.size()).name(), probe);
        });
    }
}
