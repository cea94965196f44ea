package dev.tollgate.server;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import io.vertx.core.Vertx;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the cluster's feature level while it is below this build's, and at the amending cell's leader raises it. A raise
 * can be lost in an override, a restore or a fence after nodes have learnt of it, and is then made again.
 */
final class FeatureUpgrade {
    private static final long CHECK_EVERY_MS = 2000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(FeatureUpgrade.class);

    private final NodeConfig config;
    private final ClusterRouter cluster;
    private final Switchboard switchboard;
    private final @Nullable LocalReplica replica;
    private List<String> awaited = List.of();

    /** An older report does not count, since its sender may have learnt an ID afterwards, from a log that is now lost. */
    private long raisingSinceMs = NEVER;

    FeatureUpgrade(NodeConfig config, ClusterRouter cluster, Switchboard switchboard, @Nullable LocalReplica replica) {
        this.config = config;
        this.cluster = cluster;
        this.switchboard = switchboard;
        this.replica = replica;
    }

    void start(Vertx vertx) {
        vertx.setPeriodic(CHECK_EVERY_MS, timer -> {
            if (isFinished()) {
                raisingSinceMs = NEVER;
            } else {
                var unused = cluster.syncNearest();
                raiseIfAllCan();
            }
        });
    }

    /** Old data is raised without waiting for the agents, and so without an ID, which one of them may have. */
    private boolean isFinished() {
        Estate estate = cluster.estate();
        return estate.hasLevel(FeatureLevel.LATEST)
                && (estate.charter().clusterId() != null
                        || Capability.ADDRESSED_MESSAGES.isIn(config.founding().featureLevel()));
    }

    private void raiseIfAllCan() {
        String amending = cluster.amendingCell();
        if (replica == null || !config.name().equals(replica.leader()) || !amending.equals(config.cell())) {
            raisingSinceMs = NEVER;
            return;
        }
        boolean hasCalled = raisingSinceMs != NEVER;
        if (!hasCalled) {
            raisingSinceMs = Monotonic.millis();
        }
        List<NodeConfig.Peer> unready = switchboard.peersBelow(FeatureLevel.LATEST, raisingSinceMs);
        unready.forEach(peer -> switchboard.call(peer.name(), cluster.estate().cellIndex(amending)));
        if (!hasCalled) {
            return;
        }
        List<String> below = unready.stream()
                .filter(this::needed)
                .map(NodeConfig.Peer::name)
                .sorted()
                .toList();
        if (below.isEmpty()) {
            var unused = cluster.askFirstCell(
                    new Request.RaiseFeatureLevel(FeatureLevel.LATEST, clusterId(replica)),
                    Deadline.after(CHECK_EVERY_MS));
        } else if (!below.equals(awaited)) {
            LOG.info("Feature level {} waits for these nodes to run this release: {}", FeatureLevel.LATEST, below);
        }
        awaited = below;
    }

    /**
     * A node keeps the first ID that it learns, so a cluster of an earlier release takes a new one only if no node has any.
     * That is the first cell's generation, so that the next raise agrees even if only a fenced cell's machines had it.
     */
    private String clusterId(LocalReplica leader) {
        String inUse = switchboard.clusterIdInUse();
        if (inUse != null) {
            return inUse;
        }
        String first = cluster.estate().cells().get(0).name();
        long generation = first.equals(config.cell()) ? leader.generation() : switchboard.firstGeneration();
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
