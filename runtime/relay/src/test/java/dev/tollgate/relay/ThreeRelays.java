package dev.tollgate.relay;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Real relays at a, b and c, with TLS, and a scripted cluster that takes one token. */
final class ThreeRelays implements AutoCloseable {
    static final String TOKEN = "Bearer holder";
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final Topology TOPOLOGY = new Topology(
            SITES.stream().map(name -> new Site(name, "r", 1, 1)).toList(),
            List.of(new Link("a", "b", 10, 0, 1), new Link("b", "c", 10, 0, 1), new Link("a", "c", 10, 0, 1)));

    final Tls tls;
    final Map<String, Relay> relays = new HashMap<>();
    volatile boolean clusterIsDown;

    private final Vertx vertx = Vertx.vertx();
    private final Map<String, QueryRecord> records = new ConcurrentHashMap<>();
    private final Map<String, NodeConfig.Listen> listens = new HashMap<>();

    ThreeRelays(Path root, List<ExposedFolder> folders) throws Exception {
        NodeConfig.Security security = security(root);
        tls = new Tls(security);
        HttpServerOptions options = new HttpServerOptions();
        tls.secure(options);
        int cluster = vertx.createHttpServer(options)
                .requestHandler(this::answer)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        SITES.forEach(site -> listens.put(
                site, new NodeConfig.Listen(Ports.freeAddress(), Ports.freeAddress(), null, Ports.freeAddress())));
        for (String site : SITES) {
            List<NodeConfig.Peer> peers = new ArrayList<>();
            listens.forEach((other, listen) -> peers.add(new NodeConfig.Peer(
                    other, NodeConfig.Role.RELAY, other, null, listen.mesh(), null, null, listen.bulk())));
            NodeConfig.Relay relay = new NodeConfig.Relay(
                    folders.stream()
                            .filter(folder -> folder.site().equals(site))
                            .toList(),
                    List.of("https://127.0.0.1:" + cluster),
                    1);
            Path file = root.resolve(site + ".json");
            Documents.write(
                    file,
                    new NodeConfig(
                            site,
                            NodeConfig.Role.RELAY,
                            site,
                            null,
                            null,
                            listens.get(site),
                            ClusterConfig.found(TOPOLOGY),
                            peers,
                            security,
                            relay));
            relays.put(site, Relay.start(file));
        }
    }

    NodeConfig.Listen at(String site) {
        return listens.get(site);
    }

    /** Admits one input, in equal shares over these routes, such as "abc". Its output goes back the same way. */
    void admit(String id, long kbps, double leaseS, String... routes) {
        Map<String, Long> links = new HashMap<>();
        List<Placement.Part> parts = new ArrayList<>();
        for (String route : routes) {
            List<String> sites = List.of(route.split("", route.length()));
            List<String> back =
                    List.of(new StringBuilder(route).reverse().toString().split("", route.length()));
            for (int stop = 1; stop < sites.size(); stop++) {
                links.put(sites.get(stop - 1) + ">" + sites.get(stop), kbps);
                links.put(back.get(stop - 1) + ">" + back.get(stop), kbps);
            }
            parts.add(new Placement.Part(0, 1.0 / routes.length, back.get(0), sites, back));
        }
        Placement placement = new Placement(parts, new Placement.Reserved(Map.of(), links), 0);
        records.put(
                id, new QueryRecord(new Decision.Admission(id, placement, 0, 1), new Lease(Lease.State.HELD, leaseS)));
    }

    void complete(String id) {
        records.put(id, new QueryRecord(records.get(id).decision(), new Lease(Lease.State.COMPLETED, 0)));
    }

    private void answer(HttpServerRequest request) {
        QueryRecord record = records.get(request.path().substring("/v1/queries/".length()));
        int status = clusterIsDown
                ? 503
                : !TOKEN.equals(request.getHeader("Authorization")) ? 401 : record == null ? 404 : 200;
        Object body = status == 200 ? record : Map.of("detail", "The cluster says " + status);
        request.response().setStatusCode(status).end(Buffer.buffer(Json.bytes(body)));
    }

    private static NodeConfig.Security security(Path root) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle node = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress("127.0.0.1")
                .addExtendedKeyUsageClientAuth()
                .addExtendedKeyUsageServerAuth()
                .buildIssuedBy(authority);
        return new NodeConfig.Security(
                Files.writeString(root.resolve("authority.pem"), authority.getCertificatePEM())
                        .toString(),
                Files.writeString(root.resolve("node.pem"), node.getCertificatePEM())
                        .toString(),
                Files.writeString(root.resolve("node.key"), node.getPrivateKeyPEM())
                        .toString(),
                "unused");
    }

    @Override
    public void close() {
        relays.values().forEach(Relay::close);
        vertx.close().await();
        tls.close();
    }
}
