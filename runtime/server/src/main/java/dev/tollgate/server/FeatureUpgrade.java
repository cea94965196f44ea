package dev.tollgate.server;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.transport.NodeConfig;
import io.vertx.core.Vertx;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster's feature level until it is this build's, and at the amending cell's leader raises it. */
final class FeatureUpgrade {
    private static final long CHECK_EVERY_MS = 2000;
    private static final Logger LOG = LoggerFactory.getLogger(FeatureUpgrade.class);

    private final NodeConfig config;
    private final ClusterRouter cluster;
    private final Switchboard switchboard;
    private final BooleanSupplier leads;
    private List<String> awaited = List.of();

    FeatureUpgrade(NodeConfig config, ClusterRouter cluster, Switchboard switchboard, BooleanSupplier leads) {
        this.config = config;
        this.cluster = cluster;
        this.switchboard = switchboard;
        this.leads = leads;
    }

    void start(Vertx vertx) {
        vertx.setPeriodic(CHECK_EVERY_MS, timer -> {
            if (cluster.estate().hasLevel(FeatureLevel.LATEST)) {
                vertx.cancelTimer(timer);
            } else {
                var unused = cluster.syncNearest();
                raiseIfAllCan();
            }
        });
    }

    private void raiseIfAllCan() {
        if (!leads.getAsBoolean() || !cluster.amendingCell().equals(config.cell())) {
            return;
        }
        List<String> below = switchboard.peersBelow(FeatureLevel.LATEST).stream()
                .filter(this::needed)
                .map(NodeConfig.Peer::name)
                .sorted()
                .toList();
        if (below.isEmpty()) {
            var unused = cluster.askFirstCell(
                    new Request.RaiseFeatureLevel(FeatureLevel.LATEST, clusterId()), Deadline.after(CHECK_EVERY_MS));
        } else if (!below.equals(awaited)) {
            LOG.info("Feature level {} waits for these nodes to run this release: {}", FeatureLevel.LATEST, below);
        }
        awaited = below;
    }

    /**
     * The ID that a cluster of an earlier release takes. A raise can be lost with a fenced cell or in a restore after some
     * nodes have learnt of it, so it is the first cell's generation, on which the next raise agrees.
     */
    private String clusterId() {
        long generation =
                switchboard.generationOf(cluster.estate().cells().get(0).name());
        return HexFormat.of()
                .toHexDigits(generation != Recipient.UNKNOWN_GENERATION ? generation : new SecureRandom().nextLong());
    }

    /** A fenced cell and the agents at its sites, or at a retired one, may be off for good. */
    private boolean needed(NodeConfig.Peer peer) {
        if (peer.role() == NodeConfig.Role.REPLICA) {
            return !cluster.fencedCells().contains(peer.cell());
        }
        Estate estate = cluster.estate();
        int site = estate.siteIndex(peer.site());
        return site == Estate.NONE
                || (estate.site(site).state() != Site.State.RETIRED
                        && !cluster.fencedCells()
                                .contains(estate.cells()
                                        .get(estate.cellOfSite(site))
                                        .name()));
    }
}
