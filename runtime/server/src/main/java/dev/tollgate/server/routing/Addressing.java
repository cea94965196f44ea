package dev.tollgate.server.routing;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Recipient.Mismatch;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Addresses every packet that this node sends, and checks every one that it gets. Any thread may call it. */
final class Addressing {
    private static final long WARN_EVERY_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(Addressing.class);

    private final NodeConfig self;
    private final Sightings sightings;
    private final ToLongFunction<String> generationOfCell;
    private final Map<Mismatch, Long> dropped = new ConcurrentHashMap<>();
    private final AtomicLong warnAgainAtMs = new AtomicLong(Long.MIN_VALUE);
    private volatile boolean packs;
    private volatile boolean packsClaims;
    private volatile @Nullable LocalReplica replica;

    Addressing(NodeConfig self, Sightings sightings, ToLongFunction<String> generationOfCell) {
        this.self = self;
        this.sightings = sightings;
        this.generationOfCell = generationOfCell;
        learn(self.founding());
    }

    /** The replica's log then says which generation this node is, and may be the first to tell of the cluster's ID. */
    void follow(LocalReplica local) {
        replica = local;
    }

    /** An upgraded cluster gets its ID as its level rises, so its nodes' files have none. */
    void learn(ClusterConfig config) {
        if (!packs && Capability.PACKED_MESSAGES.isIn(config.featureLevel())) {
            packs = true;
        }
        if (!packsClaims && Capability.PACKED_CLAIMS.isIn(config.featureLevel())) {
            packsClaims = true;
        }
        if (config.clusterId() != null && sightings.clusterId() == null) {
            sightings.joinCluster(config.clusterId());
        }
    }

    Packet to(NodeConfig.Peer peer, Envelope envelope) {
        String cell = peer.cell();
        Recipient recipient = peer.role() == NodeConfig.Role.REPLICA && cell != null
                ? Recipient.replica(cluster(), peer.name(), cell, generationOfCell.applyAsLong(cell))
                : Recipient.atSite(cluster(), peer.name(), peer.site());
        LocalReplica local = replica;
        Envelope.Commit log = local != null
                        && envelope instanceof Envelope.Tell tell
                        && tell.message() instanceof Message.Gossip gossip
                ? local.lastCommit(gossip.cell())
                : null;
        return new Packet(new Packet.Header(recipient, self.name(), log), envelope, mayPack(envelope));
    }

    /** For a packet that was accepted. */
    Packet answer(Packet asked, Envelope envelope) {
        Recipient caller =
                Recipient.caller(cluster(), requireNonNull(asked.header()).from());
        return new Packet(new Packet.Header(caller, self.name(), null), envelope, mayPack(envelope));
    }

    private boolean mayPack(Envelope envelope) {
        return packsClaims || (packs && !PackedPackets.needsPackedClaims(envelope));
    }

    /** Tells the sender of a dropped packet to look elsewhere. Null if it could not read that, or has sent one itself. */
    @Nullable
    Packet bounce(Packet stray) {
        Packet.Header header = stray.header();
        return header == null || OlderNodes.sent(stray) || stray.envelope() instanceof Envelope.Bounced
                ? null
                : new Packet(
                        Recipient.caller(header.to().cluster(), header.from()),
                        self.name(),
                        new Envelope.Bounced(header.to()));
    }

    /** Whether the packet is for this node. One that is not is counted. */
    boolean accepts(Packet packet) {
        Mismatch mismatch = mismatchOf(packet);
        if (mismatch != null) {
            drop(packet, mismatch);
        }
        return mismatch == null;
    }

    void drop(Packet packet, Mismatch mismatch) {
        dropped.merge(mismatch, 1L, Long::sum);
        warn(packet, mismatch);
    }

    long dropped(Mismatch reason) {
        return dropped.getOrDefault(reason, 0L);
    }

    private @Nullable Mismatch mismatchOf(Packet packet) {
        Recipient here = here();
        Packet.Header header = packet.header();
        if (header == null) {
            return Mismatch.UNADDRESSED;
        }
        if (OlderNodes.sent(packet)) {
            return Mismatch.OLD_RELEASE;
        }
        Mismatch mismatch = header.to().mismatchWith(here);
        // A cell that was founded anew on empty disks must still hear that its own cluster remembers another log. And
        // after an override, this question is how a node learns the new generation.
        boolean mayBeOwnCluster = here.cluster() == null || header.to().cluster() != null;
        return mismatch == Mismatch.GENERATION && mayBeOwnCluster && packet.envelope() instanceof Envelope.WhoLeads
                ? null
                : mismatch;
    }

    private Recipient here() {
        LocalReplica local = replica;
        long generation = local == null ? Recipient.UNKNOWN_GENERATION : local.generation();
        return self.role() == NodeConfig.Role.REPLICA
                ? new Recipient(cluster(), self.name(), null, self.cell(), generation)
                : Recipient.atSite(cluster(), self.name(), self.site());
    }

    @Nullable
    String cluster() {
        LocalReplica local = replica;
        ClusterConfig logged = local == null ? null : local.config();
        if (logged != null) {
            learn(logged);
        }
        return sightings.clusterId();
    }

    private void warn(Packet packet, Mismatch mismatch) {
        long now = Monotonic.millis();
        long due = warnAgainAtMs.get();
        if (now < due || !warnAgainAtMs.compareAndSet(due, now + WARN_EVERY_MS)) {
            return;
        }
        Packet.Header header = packet.header();
        if (header == null || mismatch == Mismatch.OLD_RELEASE) {
            LOG.error("Dropped a message. {}", OlderNodes.refusal(header == null ? "Its sender" : header.from()));
        } else {
            LOG.warn(
                    "Dropped a message from {} ({} differs): it is for {}, and this is {}. Give that node its current"
                            + " configuration, or stop it.",
                    header.from(),
                    mismatch,
                    header.to(),
                    here());
        }
    }
}
