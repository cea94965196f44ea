package dev.tollgate.replica.raft.peers;

import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.NodeConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;

/**
 * The replicas of one cell, with its standbys.
 *
 * @param addresses of the others, by name
 * @param ranked all of them, with the one that should lead first
 * @param standbys those that begin without a vote
 * @param replaceAfter how long a voter must have been dead before a standby takes its place
 */
public record Members(
        String self,
        Map<String, String> addresses,
        List<String> ranked,
        Map<String, Place> places,
        Set<String> standbys,
        Duration replaceAfter) {
    private static final int GROWN_SIZE = 5;

    /** Where a replica stands. */
    public record Place(String site, String region) {}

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
        NodeConfig.Standbys given = Objects.requireNonNullElse(config.standbys(), NodeConfig.Standbys.NONE);
        Set<String> standbys = Set.copyOf(given.names());
        if (!sites.keySet().containsAll(standbys)) {
            throw new InvalidInputException(
                    "standbys.names",
                    "is " + given.names() + ". Use only this cell's replicas: " + sites.keySet() + ".");
        }
        List<String> planned =
                sites.keySet().stream().filter(name -> !standbys.contains(name)).toList();
        if (planned.size() != cell.replicaSites().size() && planned.size() != GROWN_SIZE) {
            throw new InvalidInputException(
                    "peers",
                    "gives cell '" + cell.name() + "' the replicas " + planned + ", but it was founded with "
                            + cell.replicaSites().size() + ". List them all, or five to make it grow.");
        }
        // The one where the cell was founded, unless that has been moved.
        List<String> ranked = sites.keySet().stream()
                .sorted(Comparator.<String, Boolean>comparing(
                                name -> !cell.replicaSites().get(0).equals(sites.get(name)))
                        .thenComparing(name -> !cell.sites().contains(sites.get(name)))
                        .thenComparing(standbys::contains)
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
        Map<String, Place> places = new TreeMap<>();
        sites.forEach((name, site) ->
                places.put(name, new Place(site, given.regions().getOrDefault(site, site))));
        return new Members(
                config.name(), addresses, ranked, places, standbys, Duration.ofSeconds(given.replaceAfterS()));
    }

    /** The one that should lead. */
    public String preferred() {
        return ranked.get(0);
    }

    /** The places name regions only in a cell that has standbys, so the caller says in which a site is. */
    public boolean isInRegionOfPreferred(UnaryOperator<String> regionOfSite) {
        Place own = places.get(self);
        Place best = places.get(preferred());
        return own != null && best != null && regionOfSite.apply(own.site()).equals(regionOfSite.apply(best.site()));
    }

    public boolean hasStandbys() {
        return !standbys.isEmpty();
    }

    /** Those that vote until one of them is replaced. The cell keeps that many voters. */
    public List<String> planned() {
        return all().stream().filter(name -> !standbys.contains(name)).toList();
    }

    public VoterSpread spread() {
        return new VoterSpread(places, planned());
    }

    /** Without the standbys and replaced replicas, which have no part in elections and no disk work to compare with. */
    public Members voting(List<String> voters) {
        if (!hasStandbys()) {
            return this;
        }
        Map<String, String> kept = new TreeMap<>(addresses);
        kept.keySet().retainAll(voters);
        List<String> order = ranked.stream()
                .filter(name -> name.equals(self) || voters.contains(name))
                .toList();
        return new Members(self, kept, order, places, Set.of(), replaceAfter);
    }

    public List<String> others() {
        return List.copyOf(addresses.keySet());
    }

    public List<String> all() {
        return Stream.concat(Stream.of(self), addresses.keySet().stream())
                .sorted()
                .toList();
    }

    public int size() {
        return addresses.size() + 1;
    }

    /** As the leader's successor: the preferred one first, and then by name, which is by nearness. */
    public boolean outranks(String one, String other) {
        return one.equals(preferred()) || (!other.equals(preferred()) && one.compareTo(other) < 0);
    }

    /** Ratis's voters until the log names them. A standby counts itself, since Ratis would otherwise take no orders. */
    public List<RaftPeer> peers() {
        return voting(planned()).all().stream().map(Members::peer).toList();
    }

    public static RaftPeer peer(String name) {
        return RaftPeer.newBuilder().setId(name).setAddress(name).build();
    }
}
