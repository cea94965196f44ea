package dev.tollgate.transport;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one process needs to start. Addresses are {@code host:port}.
 *
 * @param cell a replica's cell
 * @param dataDir a replica's folder
 * @param founding the configuration to start from, the same at all of a cell's replicas. Later ones come from the log.
 * @param peers the other nodes, at the addresses by which this node reaches them
 * @param security null only if every address is on loopback
 * @param relay set for a relay alone
 * @param standbys set at the replicas of a cell that has some. The option --standbys says when to have them.
 * @param archive set at the replicas of a cell that has one. The option --archive says when to have it.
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
        @Nullable Security security,
        @Nullable Relay relay,
        @Nullable Standbys standbys,
        @Nullable Archive archive) {

    public NodeConfig(
            String name,
            Role role,
            String site,
            @Nullable String cell,
            @Nullable String dataDir,
            Listen listen,
            ClusterConfig founding,
            List<Peer> peers,
            @Nullable Security security) {
        this(name, role, site, cell, dataDir, listen, founding, peers, security, null, null, null);
    }

    public NodeConfig withPeers(List<Peer> others) {
        return new NodeConfig(
                name, role, site, cell, dataDir, listen, founding, others, security, relay, standbys, archive);
    }

    public NodeConfig withStandbys(@Nullable Standbys named) {
        return new NodeConfig(
                name, role, site, cell, dataDir, listen, founding, peers, security, relay, named, archive);
    }

    public NodeConfig withArchive(@Nullable Archive store) {
        return new NodeConfig(
                name, role, site, cell, dataDir, listen, founding, peers, security, relay, standbys, store);
    }

    NodeConfig withFounding(ClusterConfig other) {
        return new NodeConfig(
                name, role, site, cell, dataDir, listen, other, peers, security, relay, standbys, archive);
    }

    /** What a process does. */
    public enum Role {
        @JsonProperty("replica")
        REPLICA,
        @JsonProperty("agent")
        AGENT,
        @JsonProperty("worker")
        WORKER,
        @JsonProperty("relay")
        RELAY;

        /** Whether it has a {@code bulk} port, over which queries' data travels. */
        public boolean carriesData() {
            return this == WORKER || this == RELAY;
        }
    }

    /**
     * Where a node listens.
     *
     * @param http for clients
     * @param mesh for other nodes
     * @param raft for the other replicas of its cell
     * @param bulk a worker's or relay's, for the reads of its neighbours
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
     * @param bulk from one worker or relay to another at a neighbouring site, over the direct link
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

    /**
     * What a relay serves.
     *
     * @param urls of the nodes that it asks about leases, in turn
     * @param scale one byte stands for this many of a reserved rate: 1, but for a testbed
     * @param spareUpTo the share of a link's rate that spare bytes may fill, or null for all that is not headers. A share
     *     leaves room for traffic that the relay does not see. There is none by default, since that room stays idle
     *     otherwise. Set it on policed links, or where outside traffic shares them. See journal/spare-links.md.
     */
    public record Relay(
            List<ExposedFolder> folders,
            List<String> urls,
            double scale,
            @Nullable Double spareUpTo) {
        public Relay {
            Fields.noNulls("folders", folders);
            if (Fields.noNulls("urls", urls).isEmpty()) {
                throw new InvalidInputException("urls", "is empty. Give the URL of an agent or a replica.");
            }
            if (!(scale >= 1)) {
                throw new InvalidInputException("scale", "must be at least 1. Give 1 on real links.");
            }
            checkSpareUpTo(spareUpTo);
        }

        public static void checkSpareUpTo(@Nullable Double share) {
            if (share != null && !(share >= 0 && share <= 1)) {
                throw new InvalidInputException(
                        "spare_up_to", "is " + share + ". Give a share of a link, from 0 to 1.");
            }
        }
    }

    /**
     * The replicas of this node's cell that begin without a vote. The cell's log says who votes later on.
     *
     * @param regions of the sites of all the cell's replicas, which the founding topology may lack
     * @param replaceAfterS how long a voter must have been dead before a standby takes its place
     */
    public record Standbys(List<String> names, Map<String, String> regions, int replaceAfterS) {
        public static final int DEFAULT_REPLACE_AFTER_S = 300;
        public static final Standbys NONE = new Standbys(List.of(), Map.of(), DEFAULT_REPLACE_AFTER_S);

        public Standbys {
            Fields.noNulls("names", names);
            Fields.present("regions", regions);
            if (replaceAfterS < 1) {
                throw new InvalidInputException("replace_after_s", "is " + replaceAfterS + ". Give 1 or more.");
            }
        }
    }

    /**
     * Where the cell's history is archived.
     *
     * @param url {@code s3://BUCKET/PREFIX?endpoint=URL&region=REGION} or {@code file:///FOLDER}
     * @param credentialsFile for S3, in the format of {@code ~/.aws/credentials}
     * @param graceS how long the cell goes on while it cannot reach the archive, and so how long its restore waits
     */
    public record Archive(
            String url,
            @Nullable String credentialsFile,
            @Nullable Integer graceS) {
        private static final int SHORTEST_GRACE_S = 10;
        private static final int LONGEST_GRACE_S = 86_400;

        public Archive {
            Fields.present("url", url);
            if (graceS != null) {
                checkGrace("grace_s", graceS);
            }
        }

        public Archive(String url, @Nullable String credentialsFile) {
            this(url, credentialsFile, null);
        }

        public static void checkGrace(String field, int seconds) {
            Require.between(field, seconds, SHORTEST_GRACE_S, LONGEST_GRACE_S);
        }

        public int graceOrDefaultS() {
            return graceS == null ? LONGEST_GRACE_S : graceS;
        }
    }

    /** Paths of PEM files, and of the clients' tokens. They are read again when they change. */
    public record Security(String authority, String certificate, String key, String tokens) {}
}
