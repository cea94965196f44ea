package dev.tollgate.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It only writes files: nothing here calls the hosts that it names. */
class KitTest {
    @TempDir
    Path out;

    private final Map<String, List<String>> sites = new HashMap<>(Map.of(
            "a", List.of("a1.test", "a2.test", "a3.test"), "b", List.of("192.0.2.1"), "c", List.of("2001:db8::1")));
    private final Map<String, Map<String, String>> overLink = new HashMap<>();
    private Founding asked = Founding.DEFAULT;

    @Test
    void everyNodeAcceptsItsFiles() throws Exception {
        List<Seat> seats = write("a", "b", "c").toStart();
        assertThat(seats).hasSize(3 + 2 + 1 + 1);
        assertThat(seats).extracting(Seat::http).doesNotHaveDuplicates();
        for (Seat seat : seats) {
            NodeConfig config = config(seat);
            assertThat(config.peers()).hasSize(seats.size() - 1);
            try (Tls tls = new Tls(config.security())) {
                assertThat(tls.expiry()).isAfter(Instant.now());
            }
            assertThat(Tokens.read(Path.of(config.security().tokens())).tokens())
                    .extracting(Tokens.Token::sha256)
                    .contains(Tokens.hash(Files.readString(out.resolve("admin.token"))));
            assertThat(Files.getPosixFilePermissions(Path.of(config.security().key())))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThat(out.resolve("hosts/a1.test/authority.key")).doesNotExist();
    }

    @Test
    void aCellThatReplacesALostOneIsFoundedOnTheClustersAnswer() throws Exception {
        Topology topology = new Topology(
                Stream.of("a", "b", "c").map(name -> new Site(name, name, 1, 8)).toList(), List.of());
        Kit.Order order = new Kit.Order(topology, new Hosts(sites, overLink), Founding.DEFAULT, null, null, null, null);
        List<Seat> before = Kit.write(out, order).toStart();
        ClusterConfig first = config(before.get(0)).founding();
        ClusterConfig joined =
                new Amendment(first, List.of("c")).assign("c-2", new Assignment(true, List.of("c"), null, null, null));

        Kit.Changes changes = Kit.write(out, order, TopologyView.of(joined, true, List.of("c")));
        assertThat(changes.toStop()).isNotEmpty().allMatch(seat -> seat.name().startsWith("c-replica"));
        assertThat(changes.toStart()).isNotEmpty().isEqualTo(changes.founders());
        assertThat(config(changes.founders().get(0)).founding()).isEqualTo(joined);
        assertThat(config(before.get(0)).founding()).isEqualTo(first);
        assertThat(config(before.get(0)).peers())
                .extracting(NodeConfig.Peer::cell)
                .contains("c-2")
                .doesNotContain("c");

        ClusterConfig later = joined.amend(new Topology(topology.sites(), List.of(new Link("a", "b", 1, 0, 1))));
        assertThat(Kit.write(out, order, TopologyView.of(later, true, List.of("c")))
                        .founders())
                .isEmpty();
        assertThat(config(changes.founders().get(0)).founding()).isEqualTo(joined);
    }

    @Test
    void onlyTheFirstRunLeavesFoundingTickets() throws Exception {
        List<Seat> founders = write("a", "b", "c").founders();
        assertThat(founders).hasSize(3).allMatch(seat -> Files.exists(Kit.ticket(out, seat)));

        sites.put("b", List.of("192.0.2.2"));
        assertThat(write("a", "b", "c").founders()).isEmpty();
        try (var files = Files.walk(out)) {
            assertThat(files).noneMatch(file -> file.toString().endsWith(".found"));
        }
    }

    @Test
    void aCellGrowsAndAReplicaMovesWhileTheOtherNodesStay() throws Exception {
        List.of("d", "e", "f").forEach(site -> sites.put(site, List.of(site + "1.test")));
        String[] six = {"a", "b", "c", "d", "e", "f"};
        asked = new Founding(null, null, Map.of("all", List.of("a", "b", "c")));
        Seat first = write(six).toStart().get(0);
        NodeConfig founded = config(first);

        asked = new Founding(null, 5, Map.of());
        Kit.Changes grown = write(six);
        assertThat(grown.toStart()).extracting(Seat::name).containsExactly("all-replica-4", "all-replica-5");
        assertThat(grown.toStart()).extracting(Seat::host).containsExactly("d1.test", "e1.test");
        assertThat(grown.toStop()).isEmpty();
        assertThat(grown.founders()).isEmpty();

        asked = new Founding(null, null, Map.of("all", List.of("f", "e", "d", "c", "a")));
        Kit.Changes moved = write(six);
        assertThat(moved.toStop()).extracting(Seat::name).containsExactly("all-replica-2");
        assertThat(moved.toStart()).extracting(Seat::host).containsExactly("f1.test");
        assertThat(config(first).founding()).isEqualTo(founded.founding());

        asked = Founding.DEFAULT;
        assertThat(write(six).changedHosts()).isEmpty();
    }

    @Test
    void aChangeOfReplicasThatCouldLoseRecordsIsRefused() throws Exception {
        write("a", "b", "c");
        asked = new Founding(null, null, Map.of("all", List.of("a", "a", "a")));
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("move at most 1 at a time");
        asked = new Founding(null, null, Map.of("all", List.of("a", "b", "z")));
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("'z'");
        asked = new Founding(null, 5, Map.of());
        write("a", "b", "c");
        asked = new Founding(null, 3, Map.of());
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("cannot shrink");
    }

    @Test
    void aSecondRunChangesNothing() throws Exception {
        write("a", "b", "c");
        assertThat(write("a", "b", "c")).isEqualTo(new Kit.Changes(List.of(), List.of(), Set.of(), List.of(), null));
    }

    @Test
    void aNewSiteMovesNoNodeAndKeepsTheFoundingCharter() throws Exception {
        Seat old = write("a", "b", "c").toStart().get(0);
        NodeConfig before = config(old);
        sites.put("d", List.of("d1.test"));
        Kit.Changes changes = write("a", "b", "c", "d");
        assertThat(changes.toStop()).isEmpty();
        assertThat(changes.toStart()).extracting(Seat::name).containsExactly("d-agent-1");
        assertThat(config(changes.toStart().get(0)).founding()).isEqualTo(before.founding());
        assertThat(config(old).peers())
                .containsAll(before.peers())
                .hasSize(before.peers().size() + 1);
    }

    @Test
    void aReplacedHostPassesOnItsNodes() throws Exception {
        write("a", "b", "c");
        sites.put("b", List.of("192.0.2.2"));
        Kit.Changes changes = write("a", "b", "c");
        assertThat(changes.toStart()).hasSize(2).allMatch(seat -> seat.host().equals("192.0.2.2"));
        assertThat(changes.toStart().stream().map(Seat::member))
                .containsExactlyElementsOf(
                        changes.toStop().stream().map(Seat::member).toList());
        assertThat(out.resolve("hosts/192.0.2.1")).doesNotExist();
    }

    @Test
    void anAddressOverALinkIsUsedOnlyFromThatLink() throws Exception {
        overLink.put("a>b", Map.of("192.0.2.1", "198.51.100.1"));
        for (Seat seat : write("a", "b", "c").toStart()) {
            if (!seat.member().site().equals("b")) {
                String expected = seat.member().site().equals("a") ? "198.51.100.1:" : "192.0.2.1:";
                assertThat(config(seat).peers())
                        .filteredOn(peer -> peer.site().equals("b"))
                        .hasSize(2)
                        .allMatch(peer -> peer.meshOverLink().startsWith(expected));
            }
        }
    }

    @Test
    void badHostsAreNamedAndNothingIsWritten() {
        assertThatThrownBy(() -> write("a", "b", "c", "d")).hasMessageContaining("sites.d: has no hosts");
        assertThatThrownBy(() -> write("a", "b")).hasMessageContaining("sites.c: is not in the topology");
        for (String host : List.of("../etc", "b1.test:7400", "a1.test", "300.1.1.1")) {
            sites.put("b", List.of(host));
            assertThatThrownBy(() -> write("a", "b", "c"))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining(host);
        }
        assertThat(out).isEmptyDirectory();
    }

    private Kit.Changes write(String... names) throws IOException, GeneralSecurityException {
        List<String> all = List.of(names);
        Topology topology = new Topology(
                all.stream().map(name -> new Site(name, "r", 1, 1)).toList(),
                all.stream().skip(1).map(name -> new Link("a", name, 1, 0, 10)).toList());
        return Kit.write(out, new Kit.Order(topology, new Hosts(sites, overLink), asked, null, null, null, null));
    }

    private NodeConfig config(Seat seat) throws IOException {
        return ConfigFile.read(out.resolve("hosts").resolve(seat.host()).resolve(seat.name() + ".json"));
    }
}
