package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Real relays at a, b and c, with TLS, and a scripted cluster that takes one token. */
final class ThreeRelays implements AutoCloseable {
    static final String TOKEN = "Bearer holder";
    static final String CLUSTER_ID = "00000000000000a1";
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final ClusterConfig FOUNDING =
            ClusterConfig.found(topology(10, 10, 10)).withClusterId(CLUSTER_ID);

    private static final Estate PRICED = new Estate(ClusterConfig.found(topology(10, 10, 10, 1000)));

    static final long FAST_KBPS = 10_000_000;

    final Tls tls;
    final HttpClient http;
    final Map<String, Relay> relays = new HashMap<>();
    volatile boolean clusterIsDown;

    /** What the cluster says is reserved on each link, whatever it has admitted. */
    volatile long reservedKbps;

    /** No call about an ID that ends so is answered. */
    volatile String silentSuffix = "@none";

    /** By a query's ID, a space and a site: the first run that claimed it. */
    final Map<String, Long> claimedRuns = new ConcurrentHashMap<>();

    /** A claim is logged whatever its status, as if its answer were lost. */
    volatile int claimsAnswer = 200;

    volatile boolean logsClaims = true;
    volatile double margin = 1;

    /** Every link costs the same. A cluster below feature level 6 states no prices. */
    volatile boolean statesPrices = true;

    /** By link, the bytes beyond their allowances that relays have claimed. Only one query may do that. */
    final Map<String, Long> resentBytes = new ConcurrentHashMap<>();

    /** On each link, as a budget would have it. */
    volatile long mostResentBytes = Long.MAX_VALUE;

    final AtomicInteger unanswered = new AtomicInteger();

    private volatile ClusterConfig config = FOUNDING;
    private final Path root;
    private final long heapBytes;
    private final SSLContext ssl = SSLContext.getInstance("TLS");
    private final Map<String, Query> queries = new ConcurrentHashMap<>();
    private final Map<String, Integer> questionsByPath = new ConcurrentHashMap<>();
    private final Vertx vertx = Vertx.vertx();
    private final Map<String, QueryRecord> records = new ConcurrentHashMap<>();
    private final Map<String, NodeConfig.Listen> listens = new HashMap<>();

    /** Each relay has {@code slots} for reads. */
    ThreeRelays(Path root, List<ExposedFolder> folders, int slots) throws Exception {
        this(root, folders, slots, UnaryOperator.identity());
    }

    /** The others reach b at the address that {@code wayToB} gives for its own. */
    ThreeRelays(Path root, List<ExposedFolder> folders, int slots, UnaryOperator<String> wayToB) throws Exception {
        this(root, folders, slots, wayToB, null);
    }

    ThreeRelays(
            Path root, List<ExposedFolder> folders, int slots, UnaryOperator<String> wayToB, @Nullable Double spareUpTo)
            throws Exception {
        this.root = root;
        heapBytes = (long) slots * Relay.HEAP_BYTES_PER_READ;
        NodeConfig.Security security = security(root);
        tls = new Tls(security);
        ssl.init(null, new TrustManager[] {tls.trustManager()}, null);
        http = HttpClient.newBuilder().sslContext(ssl).build();
        HttpServerOptions options = new HttpServerOptions();
        tls.secure(options);
        int cluster = vertx.createHttpServer(options)
                .requestHandler(this::answer)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        SITES.forEach(site -> listens.put(
                site, new NodeConfig.Listen(Ports.freeAddress(), Ports.freeAddress(), null, Ports.freeAddress())));
        String addressOfB = wayToB.apply(at("b").bulk());
        for (String site : SITES) {
            List<NodeConfig.Peer> peers = new ArrayList<>();
            listens.forEach((other, listen) -> peers.add(new NodeConfig.Peer(
                    other,
                    NodeConfig.Role.RELAY,
                    other,
                    null,
                    listen.mesh(),
                    null,
                    null,
                    other.equals("b") ? addressOfB : listen.bulk())));
            NodeConfig.Relay relay = new NodeConfig.Relay(
                    folders.stream()
                            .filter(folder -> folder.site().equals(site))
                            .toList(),
                    List.of("https://127.0.0.1:" + cluster),
                    1,
                    spareUpTo);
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
                            FOUNDING,
                            peers,
                            security,
                            relay,
                            null,
                            null));
            relays.put(site, Relay.start(file, heapBytes));
        }
    }

    /** Of every link, floors and spare together. */
    void setKbps(long kbps) {
        setGbps(kbps / 1e6, kbps / 1e6, kbps / 1e6);
    }

    void setGbps(double ab, double bc, double ac) {
        config = config.amend(topology(ab, bc, ac));
    }

    private static Topology topology(double ab, double bc, double ac) {
        return topology(ab, bc, ac, 0);
    }

    private static Topology topology(double ab, double bc, double ac, double usdPerGb) {
        return new Topology(
                SITES.stream().map(name -> new Site(name, name, 1, 1)).toList(),
                List.of(
                        new Link("a", "b", ab, usdPerGb, 1),
                        new Link("b", "c", bc, usdPerGb, 1),
                        new Link("a", "c", ac, usdPerGb, 1)));
    }

    NodeConfig.Listen at(String site) {
        return listens.get(site);
    }

    void restart(String site) throws IOException {
        relays.get(site).close();
        relays.put(site, Relay.start(root.resolve(site + ".json"), heapBytes));
    }

    /** {@code path} follows {@code /v1/queries/}. */
    HttpRequest.Builder request(String site, String path) {
        return HttpRequest.newBuilder(URI.create("https://" + at(site).http() + "/v1/queries/" + path))
                .header("Authorization", TOKEN);
    }

    HttpResponse<byte[]> get(String site, String path, String... headers) throws Exception {
        HttpRequest.Builder request = request(site, path);
        return http.send(
                (headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofByteArray());
    }

    /** A 502 may come of a connection to a relay that has since restarted. */
    InputStream open(String site, String path, String... headers) throws Exception {
        HttpRequest.Builder request = request(site, path);
        HttpResponse<InputStream> answer = http.send(
                (headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofInputStream());
        if (answer.statusCode() == 502) {
            answer.body().close();
            return open(site, path, headers);
        }
        assertThat(answer.statusCode()).isIn(200, 206);
        return answer.body();
    }

    /** For a reader that no HTTP client would be. */
    Socket dial(String site) throws IOException {
        Address address = Address.parse(at(site).http());
        Socket socket = ssl.getSocketFactory().createSocket();
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(address.host(), address.port()));
        return socket;
    }

    /** Sends a GET, and takes no more of its answer than the status. */
    static int ask(Socket socket, String path) throws IOException {
        socket.getOutputStream().write(raw("/v1/queries/" + path));
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }

    static byte[] raw(String path) {
        return ("GET " + path + " HTTP/1.1\r\nHost: relay\r\nAuthorization: " + TOKEN + "\r\n\r\n").getBytes(UTF_8);
    }

    /** With more bytes than any test reads. */
    void admit(String id, long kbps, double leaseS, String... routes) {
        admit(id, 1e6, kbps, leaseS, routes);
    }

    /**
     * Admits one input, in equal shares over these routes, such as "abc". An output as large goes back the same way. The
     * tenant is what precedes a colon in the ID.
     */
    void admit(String id, double gb, long kbps, double leaseS, String... routes) {
        String tenant = id.contains(":") ? id.substring(0, id.indexOf(':')) : Query.DEFAULT_TENANT;
        Input input = new Input("", List.of("a"), gb, 1, gb, true, null, null);
        queries.put(
                id,
                Query.builder(id, 1, List.of(input))
                        .tenant(tenant)
                        .resultSite("a")
                        .leaseS(leaseS)
                        .build());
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

    /** With a floor of 0. */
    void admitOnSpare(String id, double gb, double rank, String route) {
        admitWithFloor(id, gb, 0, 0, rank, route);
    }

    /** With a deadline, and so with a rank of its own. */
    void admitWithFloor(String id, double gb, double floor, long kbps, double rank, String route) {
        admit(id, gb, kbps, 60, route);
        Placement full = ((Decision.Admission) records.get(id).decision()).placement();
        Placement placement =
                new Placement(full.parts(), full.reserved(), 0, floor, new Placement.Deadline(60, rank, 1));
        records.put(id, new QueryRecord(new Decision.Admission(id, placement, 0, 1), new Lease(Lease.State.HELD, 60)));
    }

    /** Gives an admitted query a bill, all of it for its input. */
    void bill(String id, double usd, Lease.@Nullable Line line) {
        Placement free = ((Decision.Admission) records.get(id).decision()).placement();
        List<Placement.Part> parts = free.parts().stream()
                .map(part -> new Placement.Part(0, part.share(), part.site(), part.route(), List.of(part.site())))
                .toList();
        var admission = new Decision.Admission(id, new Placement(parts, free.reserved(), usd), 0, 1);
        records.put(id, new QueryRecord(admission, new Lease(Lease.State.HELD, 60, List.of(), null, line)));
    }

    void complete(String id) {
        records.put(id, new QueryRecord(records.get(id).decision(), new Lease(Lease.State.COMPLETED, 0)));
    }

    int timesAsked(String id) {
        return questionsByPath.getOrDefault("/v1/queries/" + id, 0);
    }

    private void answer(HttpServerRequest request) {
        questionsByPath.merge(request.path(), 1, Integer::sum);
        String[] path = request.path().split("/", -1);
        boolean ofTopology = path[2].equals("topology");
        boolean ofCapacity = path[2].equals("capacity");
        if (!ofTopology && !ofCapacity && path[3].endsWith(silentSuffix)) {
            unanswered.incrementAndGet();
            return;
        }
        if (request.method().equals(HttpMethod.POST) && TOKEN.equals(request.getHeader("Authorization"))) {
            request.body()
                    .onSuccess(body -> answerClaim(request, path[3], Json.parse(body.getBytes(), JsonNode.class)));
            return;
        }
        Object known = ofTopology
                ? TopologyView.of(config, true, List.of())
                : ofCapacity ? capacity() : (path.length > 4 ? queries : records).get(path[3]);
        int status = clusterIsDown
                ? 503
                : !TOKEN.equals(request.getHeader("Authorization")) ? 401 : known == null ? 404 : 200;
        Object body = status == 200 ? known : Map.of("detail", "The cluster says " + status);
        request.response().setStatusCode(status).end(Buffer.buffer(Json.bytes(body)));
    }

    private void answerClaim(HttpServerRequest request, String id, JsonNode claim) {
        long run = claim.get("run").asLong();
        boolean logs = logsClaims;
        boolean wins = !logs
                || claimedRuns.computeIfAbsent(id + " " + claim.get("site").asText(), first -> run) == run;
        JsonNode resent = claim.get("resent_bytes");
        wins &= resent.valueStream().allMatch(bytes -> bytes.asLong() <= mostResentBytes);
        if (wins) {
            resent.forEachEntry((link, bytes) -> resentBytes.merge(link, bytes.asLong(), Math::max));
        }
        int status = wins ? claimsAnswer : 402;
        Object body = status == 200
                ? new Allowances.Grant(
                        margin,
                        logs ? margin : 0,
                        !logs,
                        logs && statesPrices ? prices(id, claim.get("site").asText()) : null)
                : Map.of("detail", "The cluster says " + status);
        request.response().setStatusCode(status).end(Buffer.buffer(Json.bytes(body)));
    }

    private Allowances.Prices prices(String id, String site) {
        Placement placement = ((Decision.Admission) records.get(id).decision()).placement();
        return Allowances.ofShares(queries.get(id), placement, 1).pricesAt(site, margin, PRICED);
    }

    private CapacityView capacity() {
        return new CapacityView(
                config.resources().stream()
                        .map(name -> new CapacityView.ResourceView(name, 0, 0, reservedKbps, 0, 0, "a", true))
                        .toList(),
                List.of(),
                List.of());
    }

    static NodeConfig.Security security(Path root) throws Exception {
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
