package dev.tollgate.deploy;

import dev.tollgate.deploy.layout.AddedCells;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.deploy.layout.Member;
import dev.tollgate.deploy.layout.ReplicaSites;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Listen;
import dev.tollgate.transport.NodeConfig.Peer;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which node runs where. It is kept, so that a later change moves only what it must.
 *
 * @param founding what the first cells' replicas are told, for ever
 * @param latest the founding charter with the topology's later edits
 * @param dataDir on each host, the folder that holds its replicas' folders
 */
public record Deployment(
        ClusterConfig founding,
        ClusterConfig latest,
        AddedCells added,
        ReplicaSites replicaSites,
        Hosts hosts,
        int workers,
        @Nullable Exposure exposure,
        int port,
        String dataDir,
        List<Seat> seats) {
    static final String AUTHORITY_FILE = "authority.pem";
    static final String TOKENS_FILE = "tokens.json";

    public Deployment {
        replicaSites = Objects.requireNonNullElse(replicaSites, ReplicaSites.AS_FOUNDED);
        added = Objects.requireNonNullElse(added, AddedCells.NONE);
        if (port < 1 || port > 65_000) {
            throw new InvalidInputException("--port", "is " + port + ". Give 1 to 65000.");
        }
        if (!dataDir.startsWith("/")) {
            throw new InvalidInputException("--data-dir", "is '" + dataDir + "'. Give an absolute path.");
        }
    }

    static Deployment found(
            ClusterConfig founding,
            Founding asked,
            Hosts hosts,
            int workers,
            @Nullable Exposure exposure,
            int port,
            String dataDir) {
        return new Deployment(
                        founding,
                        founding,
                        AddedCells.NONE,
                        ReplicaSites.AS_FOUNDED,
                        hosts,
                        workers,
                        exposure,
                        port,
                        dataDir,
                        List.of())
                .with(founding.topology(), asked, hosts, workers, exposure);
    }

    Deployment with(Topology topology, Founding asked, Hosts listed, int wanted, @Nullable Exposure exposed) {
        ClusterConfig config = added.amend(latest, topology);
        ReplicaSites moved = replicaSites.with(asked, config, added.fencedCells());
        listed.check(new Estate(config));
        if (exposed != null) {
            exposed.check(config.topology());
        }
        return new Deployment(
                founding,
                config,
                added,
                moved,
                listed,
                wanted,
                exposed,
                port,
                dataDir,
                Seating.of(
                        config, moved, added, listed, Member.spread(wanted, founding), exposed != null, port, seats));
    }

    /** Whether the order would leave a replica with no host, which is right only once its cell is fenced. */
    boolean strandsAReplica(Topology topology, Founding asked, Hosts listed) {
        ClusterConfig config = added.amend(latest, topology);
        return replicaSites.with(asked, config, added.fencedCells()).applyTo(config).cells().stream()
                .filter(cell -> !added.fencedCells().contains(cell.name()))
                .flatMap(cell -> cell.replicaSites().stream())
                .anyMatch(site -> listed.at(site).isEmpty());
    }

    List<Seat> standbysToMove() {
        return seats.stream()
                .filter(seat -> seat.member().standby()
                        && !ReplicaSites.isUsable(seat.member().site(), latest, added.fencedCells()))
                .toList();
    }

    /** Of the agents whose hosts are still listed. */
    List<URI> agentUrls(Hosts listed) {
        return seats.stream()
                .filter(seat -> seat.member().role() == NodeConfig.Role.AGENT
                        && listed.at(seat.member().site()).contains(seat.host()))
                .map(seat -> URI.create("https://" + seat.http()))
                .toList();
    }

    Deployment joining(TopologyView answer) {
        return new Deployment(
                founding,
                answer.charter(),
                added.joining(latest, answer),
                replicaSites.joining(latest, answer),
                hosts,
                workers,
                exposure,
                port,
                dataDir,
                seats);
    }

    /** Its files are named relative to its own folder, so that the folder can be put anywhere. */
    NodeConfig config(Seat seat) {
        Member member = seat.member();
        Estate estate = new Estate(latest);
        String bound = Address.isLoopback(seat.host()) ? seat.host() : "0.0.0.0";
        return new NodeConfig(
                member.name(),
                member.role(),
                member.site(),
                member.replicaOf(),
                member.replica() ? dataDir + "/" + member.name() : null,
                new Listen(
                        seat.httpAt(bound),
                        seat.meshAt(bound),
                        member.replica() ? seat.thirdAt(bound) : null,
                        member.carriesData() ? seat.thirdAt(bound) : null),
                added.foundingOf(member, founding),
                seats.stream()
                        .filter(other -> (member.carriesData() || other.member().carriesData())
                                ? member.callsAboutWork(other.member(), estate)
                                : !other.equals(seat))
                        .map(other -> peer(member, other))
                        .toList(),
                new NodeConfig.Security(AUTHORITY_FILE, member.name() + ".pem", member.name() + ".key", TOKENS_FILE),
                relay(member),
                replicaSites.standbysFor(
                        member, seats.stream().map(Seat::member).toList(), estate),
                null);
    }

    private NodeConfig.@Nullable Relay relay(Member member) {
        if (exposure == null || member.role() != NodeConfig.Role.RELAY) {
            return null;
        }
        List<String> urls = seats.stream()
                .filter(other -> member.asksAboutLeases(other.member()))
                .map(other -> "https://" + other.http())
                .toList();
        return new NodeConfig.Relay(exposure.at(member.site()), urls, 1, exposure.spareUpTo());
    }

    /** Every name and address by which the node is called. */
    List<String> names(Seat seat) {
        Stream<String> overLinks =
                hosts.overLink().values().stream().map(addresses -> addresses.getOrDefault(seat.host(), seat.host()));
        return Stream.concat(Stream.of(seat.host()), overLinks).distinct().toList();
    }

    private Peer peer(Member from, Seat seat) {
        Member to = seat.member();
        String overLink = hosts.overLink(from.site(), to.site(), seat.host());
        // A link may be added later, with no new files.
        boolean probed = !from.site().equals(to.site()) && hosts.provesLink(from.site(), to.site(), seat.host());
        return new Peer(
                to.name(),
                to.role(),
                to.site(),
                to.replicaOf(),
                seat.meshAt(seat.host()),
                from.sharesLogWith(to) ? seat.thirdAt(seat.host()) : null,
                probed ? seat.meshAt(overLink) : null,
                from.carriesData() ? seat.thirdAt(overLink) : null);
    }
}
