package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Member;
import dev.tollgate.model.Estate;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.wan.Gate;
import dev.tollgate.testbed.wan.WanAddresses;
import dev.tollgate.testbed.wan.WanConfig;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Listen;
import dev.tollgate.transport.NodeConfig.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives every node its ports, and every site the gates by which it reaches the nodes of other sites. */
final class Wiring {
    /** Linux has all of 127/8 on loopback, so a gate needs no port of its own. macOS has only 127.0.0.1. */
    static final boolean MANY_LOOPBACK_HOSTS = Ports.canListen("127.1.0.1", 0);

    private static final int MOST_SITES_FULLY_WIRED = 64;

    private final Plan plan;
    private final Estate estate;
    private final boolean manyHosts;
    private final Map<Member, Listen> listens = new LinkedHashMap<>();
    private final Map<Crossing, Gate> gates = new LinkedHashMap<>();
    private final Map<String, Integer> firstPorts = new LinkedHashMap<>();
    private final List<NodeConfig> nodes = new ArrayList<>();
    private final String wanControl;
    private int portCount;

    private record Crossing(String fromSite, String target, Gate.Kind kind) {}

    Wiring(Plan plan, ClusterFolder folder, boolean manyHosts) {
        this.plan = plan;
        this.estate = new Estate(plan.latest());
        this.manyHosts = manyHosts;
        wanControl = nextAddress();
        for (Member member : plan.members()) {
            int port = plan.firstPorts().getOrDefault(member.name(), plan.basePort() + portCount);
            portCount += portsOf(member);
            firstPorts.put(member.name(), port);
            String third = Ports.HOST + ":" + (port + 2);
            listens.put(
                    member,
                    new Listen(
                            Ports.HOST + ":" + port,
                            Ports.HOST + ":" + (port + 1),
                            member.replica() ? third : null,
                            member.carriesData() ? third : null));
        }
        listens.forEach((member, listen) -> nodes.add(configure(member, listen, folder)));
    }

    /** In the order of the plan's members. */
    List<NodeConfig> nodes() {
        return nodes;
    }

    WanConfig wan() {
        return new WanConfig(wanControl, estate.topology(), plan.scale(), List.copyOf(gates.values()));
    }

    static int portsOf(Member member) {
        return member.replica() || member.carriesData() ? 3 : 2;
    }

    Map<String, Integer> firstPorts() {
        return firstPorts;
    }

    int portCount() {
        return portCount;
    }

    private NodeConfig configure(Member member, Listen listen, ClusterFolder folder) {
        return new NodeConfig(
                member.name(),
                member.role(),
                member.site(),
                member.replicaOf(),
                member.replica() ? folder.data(member.name()).toString() : null,
                listen,
                plan.added().foundingOf(member, plan.founding()),
                listens.keySet().stream()
                        .filter(other -> talks(member, other))
                        .map(other -> peer(member, other))
                        .toList(),
                null,
                relay(member),
                plan.replicaSites().standbysFor(member, listens.keySet(), estate),
                null);
    }

    private NodeConfig.@Nullable Relay relay(Member member) {
        Exposure exposure = plan.exposure();
        if (exposure == null || member.role() != NodeConfig.Role.RELAY) {
            return null;
        }
        List<String> urls = listens.entrySet().stream()
                .filter(other -> member.asksAboutLeases(other.getKey()))
                .map(other -> "http://" + other.getValue().http())
                .toList();
        return new NodeConfig.Relay(exposure.at(member.site()), urls, plan.scale(), exposure.spareUpTo());
    }

    /** Agents that share no link talk only about spare, or as hubs. A large estate leaves the other pairs out, to save open files. */
    private boolean talks(Member from, Member to) {
        if (from.carriesData() || to.carriesData()) {
            return from.callsAboutWork(to, estate);
        }
        return !from.equals(to)
                && (!plan.wan()
                        || estate.siteCount() <= MOST_SITES_FULLY_WIRED
                        || from.replica()
                        || to.replica()
                        || from.linkedTo(to, estate)
                        || mayBeHubFor(from, to)
                        || mayBeHubFor(to, from));
    }

    /** A hub probes its cell's sites, and the far ends of their links. */
    private boolean mayBeHubFor(Member hub, Member other) {
        int cell = estate.cellOfSite(estate.siteIndex(hub.site()));
        int site = estate.siteIndex(other.site());
        return estate.charter().cells().get(cell).replicaSites().contains(hub.site())
                && IntStream.range(0, estate.siteCount())
                        .anyMatch(start -> estate.cellOfSite(start) == cell && estate.link(start, site) != Estate.NONE);
    }

    private Peer peer(Member from, Member to) {
        Listen listen = Objects.requireNonNull(listens.get(to));
        if (from.carriesData()) {
            String bulk = reach(from, to, Objects.requireNonNull(listen.bulk()), Gate.Kind.BULK);
            return new Peer(to.name(), to.role(), to.site(), null, listen.mesh(), null, null, bulk);
        }
        @Nullable String raft = from.sharesLogWith(to) ? listen.raft() : null;
        boolean overLink = !from.site().equals(to.site()) && (!plan.wan() || from.linkedTo(to, estate));
        return new Peer(
                to.name(),
                to.role(),
                to.site(),
                to.replicaOf(),
                reach(from, to, listen.mesh(), Gate.Kind.ROUTED),
                raft == null ? null : reach(from, to, raft, Gate.Kind.ROUTED),
                overLink ? reach(from, to, listen.mesh(), Gate.Kind.PINNED) : null);
    }

    private String reach(Member from, Member to, String target, Gate.Kind kind) {
        if (!plan.wan() || from.site().equals(to.site())) {
            return target;
        }
        return gates.computeIfAbsent(
                        new Crossing(from.site(), target, kind),
                        crossing -> new Gate(gateAddress(crossing), target, from.site(), to.site(), kind))
                .listen();
    }

    /** The target's own port, at a host that names the calling site and the kind of traffic. */
    private String gateAddress(Crossing crossing) {
        if (!manyHosts) {
            return nextAddress();
        }
        int site = estate.siteIndex(crossing.fromSite());
        int kind = switch (crossing.kind()) {
            case ROUTED -> 1;
            case PINNED -> 2;
            case BULK -> 3;
        };
        return "127." + (1 + site / 256) + "." + site % 256 + "." + kind + ":"
                + WanAddresses.parse(crossing.target()).getPort();
    }

    private String nextAddress() {
        return Ports.HOST + ":" + (plan.basePort() + portCount++);
    }
}
