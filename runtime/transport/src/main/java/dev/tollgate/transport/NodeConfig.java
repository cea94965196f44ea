package dev.tollgate.transport;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.model.ClusterConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one process needs to start. Addresses are {@code host:port}.
 *
 * @param cell a replica's cell
 * @param dataDir a replica's folder
 * @param founding the first charter, the same at every node. Later ones come from the log.
 * @param peers the other nodes, at the addresses by which this node reaches them
 * @param security null only if every address is on loopback
 */
public record NodeConfig(
        String name,
        Role role,
        String site,
        @Nullable String cell,
        @Nullable String dataDir,
        Listen listen,
        ClusterConfig founding,
        List<Peer> peers,
        @Nullable Security security) {

    public NodeConfig withPeers(List<Peer> others) {
        return new NodeConfig(name, role, site, cell, dataDir, listen, founding, others, security);
    }

    /** What a process does. */
    public enum Role {
        @JsonProperty("replica")
        REPLICA,
        @JsonProperty("agent")
        AGENT,
        @JsonProperty("worker")
        WORKER
    }

    /**
     * Where a node listens.
     *
     * @param http for clients
     * @param mesh for other nodes
     * @param raft for the other replicas of its cell
     * @param bulk a worker's, for the streams of other workers
     */
    public record Listen(
            String http,
            String mesh,
            @Nullable String raft,
            @Nullable String bulk) {
        public Listen(String http, String mesh, @Nullable String raft) {
            this(http, mesh, raft, null);
        }
    }

    /**
     * Another node.
     *
     * @param raft set for the replicas of this node's own cell
     * @param meshOverLink at a neighbouring site, an address of {@code mesh} that is routed over the direct link only
     * @param bulk from one worker to another at a neighbouring site, over the direct link
     */
    public record Peer(
            String name,
            Role role,
            String site,
            @Nullable String cell,
            String mesh,
            @Nullable String raft,
            @Nullable String meshOverLink,
            @Nullable String bulk) {
        public Peer(
                String name,
                Role role,
                String site,
                @Nullable String cell,
                String mesh,
                @Nullable String raft,
                @Nullable String meshOverLink) {
            this(name, role, site, cell, mesh, raft, meshOverLink, null);
        }
    }

    /** Paths of PEM files, and of the clients' tokens. They are read again when they change. */
    public record Security(String authority, String certificate, String key, String tokens) {}
}
