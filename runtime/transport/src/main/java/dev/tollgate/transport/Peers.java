package dev.tollgate.transport;

import static java.util.Objects.requireNonNull;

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
    private final Map<String, List<String>> agentsBySite = new HashMap<>();
    private final Map<String, List<String>> agentsOverLink = new HashMap<>();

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

    /** The mesh addresses of a site's agents. */
    public List<String> agentsAt(String site) {
        return agentsBySite.getOrDefault(site, List.of());
    }

    /** The addresses by which a neighbour's agents are reached over the direct link only. */
    public List<String> agentsOverLinkTo(String site) {
        return agentsOverLink.getOrDefault(site, List.of());
    }

    private void index(Peer peer) {
        byName.put(peer.name(), peer);
        if (peer.role() == Role.REPLICA && peer.cell() != null) {
            add(replicasByCell, peer.cell(), peer);
        } else if (peer.role() == Role.AGENT) {
            add(agentsBySite, peer.site(), requireNonNull(peer.mesh()));
            if (peer.meshOverLink() != null) {
                add(agentsOverLink, peer.site(), peer.meshOverLink());
            }
        }
    }

    private static <V> void add(Map<String, List<V>> index, String key, V value) {
        index.computeIfAbsent(key, absent -> new ArrayList<>()).add(value);
    }
}
