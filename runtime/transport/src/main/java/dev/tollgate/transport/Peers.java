package dev.tollgate.transport;

import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One version of a configuration's peers, indexed. It leaves out the node itself. */
public final class Peers {
    private final Map<String, Peer> byName = new HashMap<>();
    private final Map<String, List<Peer>> replicasByCell = new HashMap<>();
    private final Map<String, List<Peer>> agentsBySite = new HashMap<>();
    private final Map<String, List<Peer>> agentsOverLink = new HashMap<>();

    public Peers(NodeConfig config) {
        config.peers().stream()
                .filter(peer -> !peer.name().equals(config.name()))
                .forEach(this::index);
    }

    public @Nullable Peer named(String name) {
        return byName.get(name);
    }

    /** The replicas and agents. */
    public List<Peer> serving() {
        return byName.values().stream()
                .filter(peer -> !peer.role().carriesData())
                .toList();
    }

    public List<Peer> replicasOf(String cell) {
        return replicasByCell.getOrDefault(cell, List.of());
    }

    public List<Peer> agentsAt(String site) {
        return agentsBySite.getOrDefault(site, List.of());
    }

    /** Those of a neighbour's agents that have an address on the direct link. */
    public List<Peer> agentsOverLinkTo(String site) {
        return agentsOverLink.getOrDefault(site, List.of());
    }

    private void index(Peer peer) {
        byName.put(peer.name(), peer);
        if (peer.role() == Role.REPLICA && peer.cell() != null) {
            add(replicasByCell, peer.cell(), peer);
        } else if (peer.role() == Role.AGENT) {
            add(agentsBySite, peer.site(), peer);
            if (peer.meshOverLink() != null) {
                add(agentsOverLink, peer.site(), peer);
            }
        }
    }

    private static <V> void add(Map<String, List<V>> index, String key, V value) {
        index.computeIfAbsent(key, absent -> new ArrayList<>()).add(value);
    }
}
