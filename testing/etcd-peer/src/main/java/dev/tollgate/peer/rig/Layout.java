package dev.tollgate.peer.rig;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.wan.Gate;
import dev.tollgate.testbed.wan.WanConfig;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns the files of a local Tollgate cluster into the peer's: one cell, whose "replicas" are the deciders. */
final class Layout {
    private static final int MEMBERS = 3;

    private final Path dir;
    private final PeerTuning tuning;
    private final Estate estate;
    private final List<Gate> gates = new ArrayList<>();
    private int nextPort;

    Layout(Path dir, Topology topology, PeerTuning tuning) throws IOException {
        this.dir = dir;
        this.tuning = tuning;
        List<String> sites = topology.sites().stream().map(Site::name).toList();
        if (tuning.members.size() != MEMBERS
                || !Stream.concat(tuning.members.stream(), tuning.deciders.stream())
                        .allMatch(sites::contains)) {
            throw new InvalidInputException("", "Give three members, and only these sites: " + sites + ".");
        }
        estate = new Estate(ClusterConfig.found(topology, List.of(new Cell("all", sites, tuning.deciders))));
        nextPort = Ports.freeRange(3 * MEMBERS + tuning.deciders.size());
    }

    Estate estate() {
        return estate;
    }

    Path config(String node) {
        return dir.resolve("config").resolve(node + ".json");
    }

    @SuppressWarnings("unchecked")
    LocalCluster prepare() throws IOException, InterruptedException {
        LocalCluster.prepare(dir, Options.of(estate.topology()).withWan(tuning.wan), Lifetime.ATTACHED);
        Map<String, Object> plan = new HashMap<>(Documents.read(dir.resolve("plan.json"), Map.class));
        plan.putAll(Map.of("founding", estate.charter(), "latest", estate.charter()));
        Documents.write(dir.resolve("plan.json"), plan);
        return LocalCluster.prepare(dir, Options.AS_BEFORE, Lifetime.ATTACHED);
    }

    /** The other deciders lose their role, so the node forwards nothing to them, but can still echo their probes. */
    void useNearestDecider(String node) throws IOException {
        NodeConfig config = Documents.read(config(node), NodeConfig.class);
        List<Peer> passedOver = config.peers().stream()
                .filter(peer -> peer.role() == Role.REPLICA)
                .sorted(Comparator.comparingDouble(peer -> millis(config.site(), peer.site())))
                .skip(config.role() == Role.REPLICA ? 0 : 1)
                .toList();
        List<Peer> peers = config.peers().stream()
                .map(peer -> passedOver.contains(peer)
                        ? new Peer(peer.name(), Role.WORKER, peer.site(), null, peer.mesh(), null, null)
                        : peer)
                .toList();
        Documents.write(config(node), config.withPeers(peers));
    }

    /**
     * A member has one address for all its peers, so both followers reach the leader as the nearer one does. That is
     * exact for the follower that makes the quorum, and flatters the other.
     */
    List<EtcdCluster.Member> members() {
        String leader = tuning.members.get(0);
        String nearest = tuning.members.stream()
                .skip(1)
                .min(Comparator.comparingDouble(site -> millis(leader, site)))
                .orElseThrow();
        List<EtcdCluster.Member> members = new ArrayList<>();
        for (String site : tuning.members) {
            String peers = nextAddress();
            String dialled = reach(members.isEmpty() ? nearest : leader, site, peers);
            members.add(new EtcdCluster.Member("etcd-" + (members.size() + 1), nextAddress(), peers, dialled));
        }
        return members;
    }

    /** The address by which one site reaches a port at another. */
    String reach(String from, String to, String target) {
        if (!tuning.wan || from.equals(to)) {
            return target;
        }
        Gate gate = new Gate(nextAddress(), target, from, to, Gate.Kind.ROUTED);
        gates.add(gate);
        return gate.listen();
    }

    /** Tells the emulator of every address that {@link #reach} has given out. */
    void writeGates() throws IOException {
        if (tuning.wan) {
            WanConfig wan = Documents.read(config(LocalCluster.WAN), WanConfig.class);
            List<Gate> all = Stream.concat(wan.gates().stream(), gates.stream()).toList();
            Documents.write(
                    config(LocalCluster.WAN), new WanConfig(wan.control(), wan.topology(), wan.bulkScale(), all));
        }
    }

    private double millis(String from, String to) {
        return new RoundTrips(estate.topology()).millis(estate.siteIndex(from), estate.siteIndex(to));
    }

    /** A host of their own keeps these ports apart from the nodes', which are not yet bound. */
    private String nextAddress() {
        return "127.0.0.2:" + nextPort++;
    }
}
