package dev.tollgate.replica.raft;

import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.NodeConfig;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;

/**
 * The replicas of one cell.
 *
 * @param addresses of the others, by name
 * @param preferred the one that should lead
 */
public record Members(String self, Map<String, String> addresses, String preferred) {
    private static final int GROWN_SIZE = 5;

    public static Members of(NodeConfig config, Cell cell) {
        Map<String, String> addresses = new TreeMap<>();
        TreeMap<String, String> sites = new TreeMap<>(Map.of(config.name(), config.site()));
        for (NodeConfig.Peer peer : config.peers()) {
            boolean fellow =
                    peer.role() == NodeConfig.Role.REPLICA && cell.name().equals(peer.cell());
            if (fellow && !peer.name().equals(config.name())) {
                if (peer.raft() == null) {
                    throw new InvalidInputException("peers", "has no raft address for " + peer.name() + ". Add it.");
                }
                addresses.put(peer.name(), peer.raft());
                sites.put(peer.name(), peer.site());
            }
        }
        if (sites.size() != cell.replicaSites().size() && sites.size() != GROWN_SIZE) {
            throw new InvalidInputException(
                    "peers",
                    "gives cell '" + cell.name() + "' the replicas " + sites.keySet() + ", but it was founded with "
                            + cell.replicaSites().size() + ". List them all, or five to make it grow.");
        }
        // The one where the cell was founded, unless that has been moved.
        String preferred = Collections.min(
                sites.keySet(),
                Comparator.<String, Boolean>comparing(
                                name -> !cell.replicaSites().get(0).equals(sites.get(name)))
                        .thenComparing(name -> !cell.sites().contains(sites.get(name)))
                        .thenComparing(Comparator.naturalOrder()));
        return new Members(config.name(), addresses, preferred);
    }

    List<String> others() {
        return List.copyOf(addresses.keySet());
    }

    List<String> all() {
        return Stream.concat(Stream.of(self), addresses.keySet().stream())
                .sorted()
                .toList();
    }

    int size() {
        return addresses.size() + 1;
    }

    /** As the leader's successor: the preferred one first, and then by name, which is by nearness. */
    boolean outranks(String one, String other) {
        return one.equals(preferred) || (!other.equals(preferred) && one.compareTo(other) < 0);
    }

    List<RaftPeer> peers() {
        return all().stream().map(Members::peer).toList();
    }

    static RaftPeer peer(String name) {
        return RaftPeer.newBuilder().setId(name).setAddress(name).build();
    }
}
