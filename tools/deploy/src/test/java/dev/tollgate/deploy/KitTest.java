package dev.tollgate.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.deploy.layout.Resilience;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.Revocations;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeCertificates;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    private Boolean reroutes = false;
    private Exposure exposure;
    private List<TenantLimit> tenants = List.of();
    private Consumer<Kit.Changes> announce = changes -> {};

    @Test
    void aFolderIsOpenToEveryTenantOnlyIfTheOperatorSaysSo() {
        Topology topology = new Topology(List.of(new Site("a", "r", 1, 8)), List.of());
        Hosts hosts = new Hosts(Map.of("a", List.of("a1.test")), Map.of(), false);
        Exposure unsaid = Exposure.of(List.of(new ExposedFolder("d", "a", "/data", null, null)));
        assertThatThrownBy(() -> new Kit.Order(topology, hosts, Founding.DEFAULT, null, null, null, unsaid))
                .hasMessageContaining("who may read d");

        Exposure open = Exposure.of(List.of(new ExposedFolder("d", "a", "/data", null, List.of("*"))));
        Kit.Order order = new Kit.Order(topology, hosts, Founding.DEFAULT, null, null, null, open);
        assertThat(order.exposure().at("a"))
                .as("so that the relay can tell it from an oversight")
                .isEqualTo(open.folders());
    }

    @Test
    void aLinkThatIsAddedLaterIsNotProbedAtAnAddressThatIsRoutedAroundIt() throws Exception {
        Topology unlinked = new Topology(
                Stream.of("a", "b", "c").map(name -> new Site(name, "r", 1, 8)).toList(), List.of());
        Kit.Order order =
                new Kit.Order(unlinked, new Hosts(sites, overLink, true), Founding.DEFAULT, null, null, null, null);

        for (Seat seat : Kit.write(out, order).toStart()) {
            assertThat(config(seat).peers()).isNotEmpty().allMatch(peer -> peer.meshOverLink() == null);
        }
    }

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
        Kit.Order order =
                new Kit.Order(topology, new Hosts(sites, overLink, reroutes), Founding.DEFAULT, null, null, null, null);
        List<Seat> before = Kit.write(out, order).toStart();
        ClusterConfig first = config(before.get(0)).founding();
        ClusterConfig joined =
                new Amendment(first, List.of("c")).assign("c-2", new Assignment(true, List.of("c"), null, null, null));

        Kit.Changes changes = Kit.write(out, order, TopologyView.of(joined, true, List.of("c")), announce);
        assertThat(changes.toStop()).isNotEmpty().allMatch(seat -> seat.name().startsWith("c-replica"));
        assertThat(changes.toStart()).isNotEmpty().isEqualTo(changes.founders());
        assertThat(config(changes.founders().get(0)).founding()).isEqualTo(joined);
        assertThat(config(before.get(0)).founding()).isEqualTo(first);
        assertThat(config(before.get(0)).peers())
                .extracting(NodeConfig.Peer::cell)
                .contains("c-2")
                .doesNotContain("c");

        ClusterConfig later = joined.amend(new Topology(topology.sites(), List.of(new Link("a", "b", 1, 0, 1))));
        assertThat(Kit.write(out, order, TopologyView.of(later, true, List.of("c")), announce)
                        .founders())
                .isEmpty();
        assertThat(config(changes.founders().get(0)).founding()).isEqualTo(joined);
    }

    @Test
    void droppingASitesFirstHostLeavesItsOtherAgentRunning() throws Exception {
        sites.put("d", List.of("d1.test", "d2.test"));
        asked = new Founding(null, null, Map.of("all", List.of("a", "b", "c")));
        write("a", "b", "c", "d");

        sites.put("d", List.of("d2.test"));
        Kit.Changes dropped = write("a", "b", "c", "d");
        assertThat(dropped.toStop()).extracting(Seat::name).containsExactly("d-agent-1");
        assertThat(dropped.toStart()).isEmpty();

        sites.put("d", List.of("d2.test", "d3.test"));
        Kit.Changes added = write("a", "b", "c", "d");
        assertThat(added.toStop()).isEmpty();
        assertThat(added.toStart()).extracting(Seat::host).containsExactly("d3.test");
    }

    @Test
    void aLostCellsHostsAreDroppedAndRevokedOnlyOnceTheClusterSaysThatItIsFenced() throws Exception {
        List<Site> all = new ArrayList<>(
                Stream.of("a", "b").map(name -> new Site(name, name, 1, 8)).toList());
        Founding apart = new Founding(null, null, Map.of("a", List.of("a", "a", "a"), "b", List.of("b", "b", "b")));
        Hosts hosts = new Hosts(sites, overLink, reroutes);
        sites.remove("c");
        Kit.Order first =
                new Kit.Order(new Topology(List.copyOf(all), List.of()), hosts, apart, null, null, null, null);
        ClusterConfig founding = config(Kit.write(out, first).toStart().get(0)).founding();
        sites.remove("b");
        all.set(1, new Site("b", "b", 1, 8, Site.State.RETIRED));
        Kit.Order order = new Kit.Order(new Topology(all, List.of()), hosts, Founding.DEFAULT, null, null, null, null);

        Kit.RunningCluster standing = agents -> Optional.of(TopologyView.of(founding, true, List.of()));
        for (Kit.RunningCluster cluster : List.of(Kit.RunningCluster.UNREACHABLE, standing)) {
            assertThatThrownBy(() -> Kit.write(out, order, null, cluster, null, announce))
                    .hasMessageContaining("has no hosts, but b-replica-1");
        }
        Kit.RunningCluster fenced = agents -> Optional.of(TopologyView.of(founding, true, List.of("b")));
        Kit.Changes changes = Kit.write(out, order, null, fenced, null, announce);

        assertThat(changes.toStart()).isEmpty();
        assertThat(changes.toStop()).hasSize(4).allMatch(seat -> seat.host().equals("192.0.2.1"));
        assertThat(Revocations.read(out.resolve("revoked.json")).sha256()).hasSize(4);
        assertThat(Kit.write(out, order).changedHosts()).isEmpty();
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
    void standbysGetNoFoundingTicketAndMoreAreAddedWithoutARestart() throws Exception {
        asked = new Founding(null, null, Map.of(), new Resilience(null, 1, null));
        Kit.Changes founded = write("a", "b", "c");
        assertThat(founded.toStart()).extracting(Seat::name).contains("all-standby-1");
        assertThat(founded.founders()).hasSize(3);

        asked = new Founding(null, null, Map.of(), new Resilience(null, 2, null));
        Kit.Changes more = write("a", "b", "c");
        assertThat(more.toStart()).extracting(Seat::name).containsExactly("all-standby-2");
        assertThat(more.toStop()).isEmpty();
        NodeConfig.Standbys told = config(founded.founders().get(0)).standbys();
        assertThat(told.names()).containsExactly("all-standby-1", "all-standby-2");
        assertThat(told.replaceAfterS()).isEqualTo(300);

        asked = Founding.DEFAULT;
        assertThat(write("a", "b", "c").changedHosts()).isEmpty();
    }

    @Test
    void aReplacedMachinesCertificatesAreAllRevokedAStandbysToo() throws Exception {
        asked = new Founding(null, null, Map.of(), new Resilience(null, 1, null));
        List<Seat> seats = write("a", "b", "c").toStart();
        assertThat(seats).allMatch(seat -> seat.name().matches(NodeCertificates.NODE_NAME));
        Seat standby = seats.stream()
                .filter(seat -> seat.member().standby())
                .findFirst()
                .orElseThrow();

        sites.put(
                standby.member().site(),
                sites.get(standby.member().site()).stream()
                        .map(host -> host.equals(standby.host()) ? "new.test" : host)
                        .toList());
        List<Seat> dropped = write("a", "b", "c").toStop();

        assertThat(dropped).contains(standby);
        assertThat(Revocations.read(out.resolve("revoked.json")).validFromBefore())
                .containsOnlyKeys(dropped.stream().map(Seat::name).toList());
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
        assertThat(write("a", "b", "c"))
                .isEqualTo(new Kit.Changes(List.of(), List.of(), List.of(), List.of(), Set.of(), List.of(), null));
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

    @Test
    void theRunAfterAnInterruptedOneHasAllItsSteps() throws Exception {
        interrupt();
        Kit.Changes first = write("a", "b", "c");
        assertThat(first.founders()).hasSize(3);
        assertThat(first.changedHosts()).hasSize(5);

        Tokens.revoke(out.resolve("tokens.json"), "operator");
        interrupt();
        assertThat(write("a", "b", "c").changedHosts()).isEqualTo(first.changedHosts());

        sites.put("b", List.of("192.0.2.2"));
        interrupt();
        sites.put("b", List.of("192.0.2.3"));
        Kit.Changes moved = write("a", "b", "c");
        assertThat(moved.toStop()).extracting(Seat::host).containsOnly("192.0.2.1");
        assertThat(moved.toStart()).extracting(Seat::host).containsOnly("192.0.2.3");
        assertThat(out.resolve("hosts/192.0.2.2")).doesNotExist();
    }

    private void interrupt() {
        announce = changes -> {
            throw new IllegalStateException("interrupted");
        };
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessage("interrupted");
        announce = changes -> {};
    }

    @Test
    void aRelayThatCannotTakeUpItsNewFileIsRestarted() throws Exception {
        sites.put("d", List.of("d1.test"));
        exposure = Json.parse(
                "{\"folders\": [{\"name\": \"f\", \"site\": \"a\", \"path\": \"/f\", \"tenants\": [\"etl\"]}]}"
                        .getBytes(UTF_8),
                Exposure.class);
        asked = new Founding(null, null, Map.of("all", List.of("a", "b", "c")));
        write("a", "b", "c", "d");
        asked = new Founding(null, null, Map.of("all", List.of("a", "b", "d")));
        Kit.Changes changes = write("a", "b", "c", "d");
        assertThat(List.of(changes.toStop(), changes.toStart()))
                .allSatisfy(seats -> assertThat(seats).extracting(Seat::name).containsExactly("all-replica-3"));
        assertThat(changes.toRestart()).extracting(Seat::name).containsExactly("c-relay-1", "d-relay-1");
    }

    @Test
    void aRetiredSitesWorkersGoWithItsHosts() throws Exception {
        asked = new Founding(null, null, Map.of("all", List.of("a", "a", "b")));
        List<Site> all =
                Stream.of("a", "b", "c").map(name -> new Site(name, "r", 1, 8)).toList();
        Kit.write(
                out,
                new Kit.Order(
                        new Topology(all, List.of()), new Hosts(sites, overLink, false), asked, 3, null, null, null));
        sites.remove("c");
        Topology retired =
                new Topology(List.of(all.get(0), all.get(1), new Site("c", "r", 1, 8, Site.State.RETIRED)), List.of());
        assertThat(Kit.write(
                                out,
                                new Kit.Order(
                                        retired, new Hosts(sites, overLink, false), asked, null, null, null, null))
                        .toStop())
                .extracting(Seat::name)
                .containsExactly("c-agent-1", "c-worker-1");
    }

    @Test
    void aKitOfTheFirstReleaseTakesABudget() throws Exception {
        write("a", "b", "c");
        Path state = out.resolve("deployment.json");
        Files.writeString(state, Files.readString(state).replaceAll("(\"feature_level\" *: *)\\d+", "$10"));
        assertThat(Documents.read(state, Deployment.class).latest().featureLevel())
                .isZero();
        tenants = List.of(Json.parse("{\"name\": \"etl\", \"max_daily_usd\": 5}".getBytes(UTF_8), TenantLimit.class));
        sites.put("b", List.of("192.0.2.2"));
        assertThat(write("a", "b", "c").toStart()).hasSize(2);
    }

    @Test
    void theOperatorMustSayHowLinksAreProbed() throws Exception {
        reroutes = null;
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContainingAll("over_link.a>b", "reroutes: false");
        Map<String, String> ofA =
                Map.of("a1.test", "198.51.100.1", "a2.test", "198.51.100.2", "a3.test", "198.51.100.3");
        overLink.putAll(Map.of(
                "a>b", Map.of("192.0.2.1", "198.51.100.4"), "a>c", Map.of("2001:db8::1", "198.51.100.5"), "b>a", ofA));
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("over_link.c>a");
        overLink.put("c>a", ofA);
        assertThat(write("a", "b", "c").toStart()).isNotEmpty();
    }

    @Test
    void theAuthorityIsReplacedByTheOneWhoseKeyIsGiven() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        Authority.Identity next = Authority.create().identity();
        Files.writeString(out.resolve("authority.key"), next.key());
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("is the key of no certificate");
        Files.writeString(out.resolve("authority.pem"), next.certificate(), StandardOpenOption.APPEND);
        assertThat(write("a", "b", "c").changedHosts()).hasSize(5);
        new Tls(config(seat).security()).close();
        Files.writeString(out.resolve("authority.pem"), next.certificate());
        write("a", "b", "c");
        new Tls(config(seat).security()).close();
    }

    @Test
    void anAuthorityMayIdentifyItsKeyInAnyWay() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        // The second has the same name and key, so only the identifier shows that the certificates must be replaced.
        for (String identifier : List.of("one", "another")) {
            bringAuthority(keys, identifier, true);
            assertThat(write("a", "b", "c").changedHosts()).hasSize(5);
            new Tls(config(seat).security()).close();
            assertThat(write("a", "b", "c").changedHosts()).isEmpty();
        }
    }

    @Test
    void anAuthorityThatNodesWouldRefuseReplacesNoCertificate() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        bringAuthority(KeyPairGenerator.getInstance("EC").generateKeyPair(), "one", false);
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessageContaining("No node would accept");
        new Tls(config(seat).security()).close();
    }

    private void bringAuthority(KeyPair keys, String identifier, boolean maySign) throws Exception {
        X500Name name = new X500Name("CN=Brought");
        Date from = Date.from(Instant.now().minus(Duration.ofDays(2)));
        Date until = Date.from(Instant.now().plus(Duration.ofDays(3650)));
        byte[] certificate = new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, until, name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(maySign))
                .addExtension(
                        Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(identifier.getBytes(UTF_8)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                .getEncoded();
        Files.writeString(out.resolve("authority.pem"), pem("CERTIFICATE", certificate));
        Files.writeString(
                out.resolve("authority.key"),
                pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static String pem(String kind, byte[] bytes) {
        return "-----BEGIN " + kind + "-----\n" + Base64.getMimeEncoder().encodeToString(bytes) + "\n-----END " + kind
                + "-----\n";
    }

    @Test
    void theCertificatesOfARemovedNodeAndOfALostKeyAreRefused() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        X509Certificate[] removed = chain("192.0.2.1/b-agent-1");
        X509Certificate[] lost = chain("2001:db8::1/c-agent-1");
        sites.put("b", List.of("192.0.2.2"));
        Files.delete(out.resolve("hosts/2001:db8::1/c-agent-1.key"));
        write("a", "b", "c");
        try (Tls tls = new Tls(config(seat).security())) {
            tls.trustManager().checkClientTrusted(chain("2001:db8::1/c-agent-1"), "EC");
            for (X509Certificate[] old : List.of(removed, lost)) {
                assertThatThrownBy(() -> tls.trustManager().checkClientTrusted(old, "EC"))
                        .hasMessageContaining("revoked");
                assertThatThrownBy(() -> tls.trustManager().checkServerTrusted(old, "ECDHE_ECDSA"))
                        .hasMessageContaining("revoked");
            }
        }
    }

    @Test
    void soAreTheirCertificatesFromBeforeARenewal() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        Authority authority = Authority.read(out.resolve("authority.pem"), out.resolve("authority.key"));
        Instant longAgo = Instant.now().minus(Duration.ofDays(400));
        for (String node : List.of("a-agent-1", "b-agent-1", "c-agent-1")) {
            Files.writeString(
                    out.resolve(node + ".pem"),
                    authority.issue(node, List.of("192.0.2.1"), longAgo).certificate());
        }
        sites.put("b", List.of("192.0.2.2"));
        Files.delete(out.resolve("hosts/2001:db8::1/c-agent-1.key"));
        write("a", "b", "c");
        try (Tls tls = new Tls(config(seat).security())) {
            for (String good : List.of("../a-agent-1", "192.0.2.2/b-agent-1", "2001:db8::1/c-agent-1")) {
                tls.trustManager().checkClientTrusted(chain(good), "EC");
            }
            for (String old : List.of("../b-agent-1", "../c-agent-1")) {
                assertThatThrownBy(() -> tls.trustManager().checkClientTrusted(chain(old), "EC"))
                        .hasMessageContaining("revoked");
            }
        }
    }

    @Test
    void soIsOneThatWasDeletedWithItsKey() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        Authority authority = Authority.read(out.resolve("authority.pem"), out.resolve("authority.key"));
        Instant earlier = Instant.now().minus(Duration.ofMinutes(1));
        Files.writeString(
                out.resolve("lost.pem"),
                authority.issue("c-agent-1", List.of("192.0.2.1"), earlier).certificate());
        Files.delete(out.resolve("hosts/2001:db8::1/c-agent-1.key"));
        Files.delete(out.resolve("hosts/2001:db8::1/c-agent-1.pem"));
        write("a", "b", "c");
        try (Tls tls = new Tls(config(seat).security())) {
            tls.trustManager().checkClientTrusted(chain("2001:db8::1/c-agent-1"), "EC");
            assertThatThrownBy(() -> tls.trustManager().checkClientTrusted(chain("../lost"), "EC"))
                    .hasMessageContaining("revoked");
        }
    }

    @Test
    void anArchiveRestartsOnlyTheReplicasAndIsKeptByLaterRuns() throws Exception {
        Topology topology = new Topology(List.of(new Site("a", "r", 1, 8)), List.of());
        Hosts hosts = new Hosts(Map.of("a", sites.get("a")), Map.of(), false);
        Kit.Order order = new Kit.Order(topology, hosts, Founding.DEFAULT, null, null, null, null);
        List<Seat> replicas = Kit.write(out, order).founders();

        Kit.Changes added = Kit.write(
                out, order, null, Kit.RunningCluster.UNREACHABLE, new ArchiveChoice("s3://old", "keys"), changes -> {});

        assertThat(added.toRestart()).isEqualTo(replicas);
        assertThat(added.toStop()).isEmpty();
        assertThat(Kit.write(out, order).changedHosts()).isEmpty();
        for (Seat replica : replicas) {
            assertThat(Path.of(config(replica).archive().credentialsFile())).hasContent("keys");
        }
    }

    @Test
    void soIsTheDriversThatWasDeletedWithItsKey() throws Exception {
        Topology topology = new Topology(List.of(new Site("a", "r", 1, 8)), List.of());
        Hosts hosts = new Hosts(Map.of("a", sites.get("a")), Map.of(), false);
        Kit.Order order = new Kit.Order(topology, hosts, Founding.DEFAULT, 1, null, null, null);
        Seat seat = Kit.write(out, order).toStart().get(0);
        Kit.write(out, order);
        assertThat(out.resolve(Revocations.FILE)).doesNotExist();
        issueLost("driver", "driver");
        Files.delete(out.resolve("driver.key"));
        Files.delete(out.resolve("driver.pem"));

        Kit.write(out, order);

        assertOnlyLostIsRevoked(seat, "../driver");
    }

    @Test
    void soAreThoseOfAReplacedHostWhoseFolderWasDeleted() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        issueLost("c-agent-1", "2001:db8::1");
        Folders.delete(out.resolve("hosts/2001:db8::1"));
        sites.put("c", List.of("192.0.2.9"));

        write("a", "b", "c");

        assertOnlyLostIsRevoked(seat, "192.0.2.9/c-agent-1");
    }

    @Test
    void soIsThatOfAReplacedHostWhichWasDeletedWithoutItsKey() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        issueLost("c-agent-1", "2001:db8::1");
        Files.delete(out.resolve("hosts/2001:db8::1/c-agent-1.pem"));
        sites.put("c", List.of("192.0.2.9"));

        write("a", "b", "c");

        assertOnlyLostIsRevoked(seat, "192.0.2.9/c-agent-1");
    }

    @Test
    void theNewHostsCertificateFromAnInterruptedRunIsNotLeftRevoked() throws Exception {
        Seat seat = write("a", "b", "c").toStart().get(0);
        sites.put("c", List.of("192.0.2.9"));
        announce = changes -> {
            throw new IllegalStateException("interrupted");
        };
        assertThatThrownBy(() -> write("a", "b", "c")).hasMessage("interrupted");
        announce = changes -> {};
        Files.write(
                out.resolve("hosts/192.0.2.9/c-agent-1.pem"), Files.readAllBytes(issueLost("c-agent-1", "192.0.2.9")));

        write("a", "b", "c");

        try (Tls tls = new Tls(config(seat).security())) {
            tls.trustManager().checkClientTrusted(chain("192.0.2.9/c-agent-1"), "EC");
        }
    }

    private Path issueLost(String name, String host) throws Exception {
        Authority authority = Authority.read(out.resolve("authority.pem"), out.resolve("authority.key"));
        Instant earlier = Instant.now().minus(Duration.ofMinutes(1));
        return Files.writeString(
                out.resolve("lost.pem"),
                authority.issue(name, List.of(host), earlier).certificate());
    }

    private void assertOnlyLostIsRevoked(Seat judge, String successor) throws Exception {
        try (Tls tls = new Tls(config(judge).security())) {
            tls.trustManager().checkClientTrusted(chain(successor), "EC");
            assertThatThrownBy(() -> tls.trustManager().checkClientTrusted(chain("../lost"), "EC"))
                    .hasMessageContaining("revoked");
        }
    }

    @Test
    void aListOfRevocationsNeedsOnlyItsHashes() throws Exception {
        Path list = Files.writeString(Files.createDirectories(out).resolve("revoked.json"), "{\"sha256\": []}");
        assertThat(Revocations.read(list).validFromBefore()).isEmpty();
    }

    @Test
    void aCertificateStandsOnlyForItsOwnNodeAndHost() throws Exception {
        NodeConfig config = config(write("a", "b", "c").toStart().get(0));
        Authority authority = Authority.read(out.resolve("authority.pem"), out.resolve("authority.key"));
        Files.writeString(
                out.resolve("hosts/moved.pem"),
                authority.issue("all-replica-2", List.of("old.test")).certificate());
        try (Tls tls = new Tls(config.security())) {
            tls.expectCallers(new Peers(config).replicasOf("all"));
            tls.trustManager().checkClientTrusted(chain("192.0.2.1/all-replica-2"), "EC");
            for (String other : List.of("192.0.2.1/b-agent-1", "moved")) {
                assertThatThrownBy(() -> tls.trustManager().checkClientTrusted(chain(other), "EC"))
                        .hasMessageContaining("no peer");
            }
        }
    }

    private X509Certificate[] chain(String node) throws IOException, GeneralSecurityException {
        try (InputStream pem = Files.newInputStream(out.resolve("hosts/" + node + ".pem"))) {
            return new X509Certificate[] {
                (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem)
            };
        }
    }

    private Kit.Changes write(String... names) throws IOException, GeneralSecurityException {
        List<String> all = List.of(names);
        Topology topology = new Topology(
                all.stream().map(name -> new Site(name, "r", 1, 1)).toList(),
                all.stream().skip(1).map(name -> new Link("a", name, 1, 0, 10)).toList());
        Topology whole = new Topology(topology.sites(), topology.links(), tenants);
        return Kit.write(
                out,
                new Kit.Order(whole, new Hosts(sites, overLink, reroutes), asked, null, null, null, exposure),
                null,
                announce);
    }

    private NodeConfig config(Seat seat) throws IOException {
        return ConfigFile.read(out.resolve("hosts").resolve(seat.host()).resolve(seat.name() + ".json"));
    }
}
