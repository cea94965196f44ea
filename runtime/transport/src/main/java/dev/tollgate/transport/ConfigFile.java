package dev.tollgate.transport;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a node's configuration, and refuses one that is incomplete or unsafe. */
public final class ConfigFile {
    private final NodeConfig config;

    private ConfigFile(NodeConfig config) {
        this.config = config;
    }

    /** Relative paths in the file start from its own folder. */
    public static NodeConfig read(Path file) throws IOException {
        NodeConfig config = Documents.read(file, NodeConfig.class);
        try {
            new ConfigFile(config).check();
        } catch (InvalidInputException fault) {
            throw new InvalidInputException(fault.field(), fault.problem() + " (in " + file + ")");
        }
        return withPathsFrom(file.toAbsolutePath(), config);
    }

    /** Follows the file's peers and standbys. A change to anything else is refused, since it needs a restart. */
    public static Watched<NodeConfig> watch(Path file) throws IOException {
        NodeConfig[] first = new NodeConfig[1];
        return new Watched<>(List.of(file), () -> {
            NodeConfig config = read(file);
            first[0] = first[0] == null ? config : first[0];
            if (needsRestart(first[0], config)) {
                throw new InvalidInputException("", "Only peers can change while the node runs. Restart it.");
            }
            return config;
        });
    }

    /** Whether a node that runs on the first refuses the second. */
    public static boolean needsRestart(NodeConfig running, NodeConfig changed) {
        // Only a replica is bound by its founding. Any other node merely starts from it.
        ClusterConfig founding = (changed.role() == Role.REPLICA ? changed : running).founding();
        return !changed.withPeers(running.peers())
                .withStandbys(running.standbys())
                .withFounding(founding)
                .equals(running);
    }

    private void check() {
        Fields.present("name", config.name());
        Fields.present("role", config.role());
        Fields.present("site", config.site());
        Fields.present("founding", config.founding());
        NodeConfig.Listen listen = Fields.present("listen", config.listen());
        checkAddress("listen.http", listen.http());
        checkAddress("listen.mesh", listen.mesh());
        if (config.role() == Role.REPLICA) {
            checkCell("cell", config.cell());
            Fields.present("data_dir", config.dataDir());
            checkAddress("listen.raft", listen.raft());
        }
        if (config.role().carriesData()) {
            checkAddress("listen.bulk", listen.bulk());
        }
        if (config.role() == Role.RELAY) {
            Fields.present("relay", config.relay()).urls().forEach(this::checkUrl);
        }
        NodeConfig.Security security = config.security();
        if (security != null) {
            Fields.present("security.authority", security.authority());
            Fields.present("security.certificate", security.certificate());
            Fields.present("security.key", security.key());
            Fields.present("security.tokens", security.tokens());
        }
        List<Peer> peers = Fields.noNulls("peers", config.peers());
        Set<String> names = new HashSet<>();
        for (int i = 0; i < peers.size(); i++) {
            checkPeer("peers[" + i + "].", peers.get(i), names);
        }
    }

    private void checkPeer(String path, Peer peer, Set<String> names) {
        if (!names.add(Fields.present(path + "name", peer.name()))) {
            throw new InvalidInputException(path + "name", "repeats '" + peer.name() + "'. List each node once.");
        }
        Fields.present(path + "site", peer.site());
        checkAddress(path + "mesh", peer.mesh());
        if (Fields.present(path + "role", peer.role()) == Role.REPLICA) {
            Fields.present(path + "cell", peer.cell());
        }
        boolean fellowReplica = config.role() == Role.REPLICA
                && peer.role() == Role.REPLICA
                && Objects.equals(peer.cell(), config.cell());
        if (fellowReplica || peer.raft() != null) {
            checkAddress(path + "raft", peer.raft());
        }
        if (peer.bulk() != null) {
            checkAddress(path + "bulk", peer.bulk());
        }
        if (peer.meshOverLink() != null) {
            checkAddress(path + "mesh_over_link", peer.meshOverLink());
        }
    }

    /** A relay sends its readers' tokens there. */
    private void checkUrl(String url) {
        String scheme = config.security() == null ? "http://" : "https://";
        if (!url.startsWith(scheme)) {
            throw new InvalidInputException("relay.urls", "has '" + url + "'. Give " + scheme + "HOST:PORT.");
        }
        checkAddress("relay.urls", url.substring(scheme.length()));
    }

    private void checkCell(String field, @Nullable String cell) {
        List<String> cells = config.founding().cells().stream().map(Cell::name).toList();
        if (!cells.contains(Fields.present(field, cell))) {
            throw new InvalidInputException(field, "is '" + cell + "'. Use one of the founding cells: " + cells + ".");
        }
    }

    private void checkAddress(String field, @Nullable String text) {
        Address address = Address.parse(field, text);
        if (config.security() == null && !Address.isLoopback(address.host())) {
            throw new InvalidInputException(
                    field,
                    "is " + address + ", which is not on loopback. Add a 'security' section with authority,"
                            + " certificate, key and tokens, or use 127.0.0.1.");
        }
    }

    private static NodeConfig withPathsFrom(Path file, NodeConfig config) {
        NodeConfig.Security security = config.security();
        NodeConfig.Relay relay = config.relay();
        NodeConfig.Archive archive = config.archive();
        return new NodeConfig(
                config.name(),
                config.role(),
                config.site(),
                config.cell(),
                config.dataDir() == null ? null : beside(file, config.dataDir()),
                config.listen(),
                config.founding(),
                config.peers(),
                security == null
                        ? null
                        : new NodeConfig.Security(
                                beside(file, security.authority()),
                                beside(file, security.certificate()),
                                beside(file, security.key()),
                                beside(file, security.tokens())),
                relay == null
                        ? null
                        : new NodeConfig.Relay(
                                relay.folders().stream()
                                        .map(folder -> folder.givenIn(file))
                                        .toList(),
                                relay.urls(),
                                relay.scale(),
                                relay.spareUpTo()),
                config.standbys(),
                archive == null || archive.credentialsFile() == null
                        ? archive
                        : new NodeConfig.Archive(
                                archive.url(), beside(file, archive.credentialsFile()), archive.graceS()));
    }

    private static String beside(Path file, String path) {
        return file.resolveSibling(path).toString();
    }
}
