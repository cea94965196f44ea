package dev.tollgate.deploy;

import dev.tollgate.deploy.layout.AddedCells;
import dev.tollgate.deploy.layout.Member;
import dev.tollgate.deploy.layout.ReplicaSites;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.NodeConfig.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Puts nodes on hosts. A node stays where it is for as long as its host is listed, since its data is there. */
final class Seating {
    /** So that a site with two machines outlives either. */
    private static final int AGENTS_PER_SITE = 2;

    private final Hosts hosts;
    private final int basePort;
    private final List<Seat> seats = new ArrayList<>();

    private Seating(Hosts hosts, int basePort) {
        this.hosts = hosts;
        this.basePort = basePort;
    }

    static List<Seat> of(
            ClusterConfig config,
            ReplicaSites replicaSites,
            AddedCells added,
            Hosts hosts,
            IntUnaryOperator workers,
            boolean relays,
            int basePort,
            List<Seat> before) {
        Seating seating = new Seating(hosts, basePort);
        List<Member> members = Member.of(config, replicaSites, site -> AGENTS_PER_SITE, workers, relays).stream()
                .filter(member -> !added.fenced(member))
                .filter(member ->
                        member.replica() || !hosts.at(member.site()).isEmpty()) // Only a retired site has none.
                .toList();
        for (Seat seat : before) {
            // By name, since an agent stays where it is when its site moves to another cell.
            members.stream()
                    .filter(member -> member.name().equals(seat.name())
                            && hosts.at(member.site()).contains(seat.host()))
                    .forEach(member -> seating.seats.add(new Seat(member, seat.host(), seat.port())));
        }
        members.forEach(seating::seatIfStanding);
        seating.seats.sort(Comparator.comparingInt(seat -> members.indexOf(seat.member())));
        return List.copyOf(seating.seats);
    }

    private void seatIfStanding(Member member) {
        if (seats.stream().noneMatch(seat -> seat.member().equals(member)) && !isSpareAgent(member)) {
            String host = emptiestHost(member);
            seats.add(new Seat(member, host, freePort(host)));
        }
    }

    /** A site's only host has one agent, which keeps its number. */
    private boolean isSpareAgent(Member member) {
        return member.role() == Role.AGENT
                && hosts.at(member.site()).stream()
                        .allMatch(host ->
                                on(host).stream().anyMatch(seat -> seat.member().role() == Role.AGENT));
    }

    /** Nodes that stand in for one another go to different hosts first. */
    private String emptiestHost(Member member) {
        return hosts.at(member.site()).stream()
                .min(Comparator.<String>comparingLong(host -> on(host).stream()
                                .filter(seat -> seat.member().role() == member.role()
                                        && seat.member().cell().equals(member.cell()))
                                .count())
                        .thenComparingInt(host -> on(host).size()))
                .orElseThrow(
                        () -> new InvalidInputException(
                                "sites." + member.site(),
                                "has no hosts, but " + member.name()
                                        + " runs there. List one, or move it with --replica-sites. If its cell is fenced, and no agent can be asked from here, give --join the answer to GET /v1/topology."));
    }

    private int freePort(String host) {
        return IntStream.iterate(basePort, port -> port + Seat.PORTS)
                .filter(port -> on(host).stream().noneMatch(seat -> Math.abs(seat.port() - port) < Seat.PORTS))
                .findFirst()
                .orElseThrow();
    }

    private List<Seat> on(String host) {
        return seats.stream().filter(seat -> seat.host().equals(host)).toList();
    }
}
