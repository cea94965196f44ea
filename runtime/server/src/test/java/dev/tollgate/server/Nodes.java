package dev.tollgate.server;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.pricing.Policies;
import dev.tollgate.transport.FoundingTicket;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Nodes in this process, on real sockets, at two sites that each have a cell: fra in eu, and iad in us. */
final class Nodes implements AutoCloseable {
    static final Topology TOPOLOGY = new Topology(
            List.of(new Site("fra", "eu", 10, 10), new Site("iad", "us", 10, 10)),
            List.of(new Link("fra", "iad", 10, 0.01, 1)));

    private static final List<Cell> CELLS =
            List.of(new Cell("eu", List.of("fra"), List.of("fra")), new Cell("us", List.of("iad"), List.of("iad")));

    static final ClusterConfig TWO_CELLS = ClusterConfig.found(TOPOLOGY, CELLS);

    /** With sin in ap. */
    static final ClusterConfig THREE_CELLS = ClusterConfig.found(
            new Topology(
                    Stream.concat(TOPOLOGY.sites().stream(), Stream.of(new Site("sin", "ap", 10, 10)))
                            .toList(),
                    List.of(
                            TOPOLOGY.links().get(0),
                            new Link("iad", "sin", 10, 0.01, 1),
                            new Link("fra", "sin", 10, 0.01, 1))),
            List.of(CELLS.get(0), CELLS.get(1), new Cell("ap", List.of("sin"), List.of("sin"))));

    private final Path folder;
    private final ClusterConfig founding;
    private final Set<String> founded = new HashSet<>();
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final Map<String, String> httpAddresses = new HashMap<>();
    private final Map<String, NodeConfig.Security> securities = new HashMap<>();
    private final Map<String, Node> running = new HashMap<>();

    Nodes(Path folder) {
        this(folder, TWO_CELLS);
    }

    Nodes(Path folder, ClusterConfig founding) {
        this.folder = folder;
        this.founding = founding;
    }

    Nodes agent(String name, String site) {
        String mesh = Ports.freeAddress();
        return declare(new Peer(name, Role.AGENT, site, null, mesh, null, mesh));
    }

    Nodes replica(String name, String site, String cell) {
        return declare(new Peer(name, Role.REPLICA, site, cell, Ports.freeAddress(), Ports.freeAddress(), null));
    }

    /** Adds or replaces a node in the files that are written from now on. */
    Nodes declare(Peer peer) {
        peers.put(peer.name(), peer);
        httpAddresses.computeIfAbsent(peer.name(), name -> Ports.freeAddress());
        return this;
    }

    Peer peer(String name) {
        return peers.get(name);
    }

    void secure(String name, NodeConfig.Security security) {
        securities.put(name, security);
    }

    void start(Node.ReplicaStarter replicas, String... names) throws IOException {
        for (String name : names) {
            running.put(name, Node.start(writeConfig(name), replicas));
        }
    }

    /** The real replica, which founds its cell at its first start. */
    Node.ReplicaStarter deciding() {
        return (config, network) -> {
            if (founded.add(config.name())) {
                Files.createFile(FoundingTicket.of(folder, config.name()));
            }
            return DurableReplica.deciding(Policies.named(Policies.DEFAULT), folder)
                    .start(config, network);
        };
    }

    void stop(String name) {
        running.remove(name).close();
    }

    Path writeConfig(String name) throws IOException {
        Peer self = peers.get(name);
        Path file = folder.resolve(name + ".json");
        Documents.write(
                file,
                new NodeConfig(
                        name,
                        self.role(),
                        self.site(),
                        self.cell(),
                        name,
                        new NodeConfig.Listen(httpAddresses.get(name), self.mesh(), self.raft()),
                        founding,
                        peers.values().stream()
                                .filter(peer -> !peer.equals(self))
                                .toList(),
                        securities.get(name)));
        return file;
    }

    String url(String name) {
        return (securities.containsKey(name) ? "https://" : "http://") + httpAddresses.get(name);
    }

    @Override
    public void close() {
        running.values().parallelStream().forEach(Node::close);
    }

    /** The test's own time limit ends the wait. */
    static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(25);
        }
    }
}
