package dev.tollgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TraceLine;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tokens;
import dev.tollgate.transport.WakeUp;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * The CPU time of a decision and its release between the client's socket and the leader's thread. The leader admits
 * everything, once a millisecond. Arguments: TRACE agent|leader plain|tls BATCH_SIZE CLIENTS SECONDS
 */
public final class FrontBenchmark {
    private static final int SPELLS = 4;

    private final List<String> queriesFromTheIdsEnd = new ArrayList<>();
    private final List<Placement> placements = new ArrayList<>();
    private final ScriptedReplica leader = new ScriptedReplica("eu");
    private final Map<Long, String> partByThread = new HashMap<>();
    private final LongAdder decided = new LongAdder();
    private SocketFactory sockets = SocketFactory.getDefault();
    private String authorization = "";

    private FrontBenchmark(List<TraceLine> trace) {
        for (TraceLine line : trace) {
            Query query = line.query().withId("x@fra").withTenant(Query.DEFAULT_TENANT);
            String json = Json.text(query)
                    .replaceAll(",\"(tenant|value|max_wait_s|lease_s|single_site)\":[^,]*|,\"splittable\":true", "");
            queriesFromTheIdsEnd.add(json.substring("{\"id\":\"x@fra".length()));
            placements.add(whereItsDataIs(query));
        }
    }

    public static void main(String[] args) throws Exception {
        FrontBenchmark benchmark = new FrontBenchmark(TraceReader.readAll(Path.of(args[0])));
        Nodes nodes = benchmark.startNodes(args[2].equals("tls"));
        URI url = URI.create(nodes.url(args[1].equals("agent") ? "fra" : "eu"));
        for (int client = 0; client < Integer.parseInt(args[4]); client++) {
            String prefix = "etl:benchmark-" + client + "-";
            new Thread(() -> benchmark.call(url, prefix, Integer.parseInt(args[3]))).start();
        }
        for (int spell = 0; spell < SPELLS; spell++) {
            benchmark.measure(1000 * Long.parseLong(args[5]) / SPELLS);
        }
        System.exit(0);
    }

    private Nodes startNodes(boolean tls) throws Exception {
        Path folder = Files.createTempDirectory("front");
        Nodes nodes = new Nodes(folder).agent("fra", "fra").replica("eu", "fra", "eu");
        if (tls) {
            secure(nodes, folder);
        }
        leader.holds = Request.OfId.class::isInstance;
        nameNewThreads("");
        nodes.start(leader, "eu");
        nameNewThreads("the leader's loops");
        nodes.start(leader, "fra");
        nameNewThreads("the agent's loops");
        new Thread(this::lead).start();
        nameNewThreads("replying");
        return nodes;
    }

    private void secure(Nodes nodes, Path folder) throws Exception {
        CertificateBuilder named = new CertificateBuilder().subject("CN=front");
        X509Bundle authority = named.copy().setIsCertificateAuthority(true).buildSelfSigned();
        X509Bundle own = named.subject("CN=node").addSanIpAddress("127.0.0.1").buildIssuedBy(authority);
        Files.writeString(folder.resolve("ca"), authority.getRootCertificatePEM());
        Files.writeString(folder.resolve("pem"), own.getCertificatePEM());
        Files.writeString(folder.resolve("key"), own.getPrivateKeyPEM());
        String token = Tokens.add(folder.resolve("tokens.json"), "etl", Set.of(Tokens.Grant.QUERIES), "etl");
        authorization = "Authorization: Bearer " + token + "\r\n";
        List.of("fra", "eu")
                .forEach(name -> nodes.secure(name, new NodeConfig.Security("ca", "pem", "key", "tokens.json")));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
        sockets = context.getSocketFactory();
    }

    private void nameNewThreads(String part) {
        Thread.getAllStackTraces().keySet().forEach(thread -> partByThread.putIfAbsent(thread.getId(), part));
    }

    private void lead() {
        List<ScriptedReplica.Held> batch = new ArrayList<>();
        while (true) {
            LockSupport.parkNanos(1_000_000);
            leader.held.drainTo(batch);
            WakeUp.gathering(() -> batch.forEach(this::admit));
            batch.clear();
        }
    }

    private void admit(ScriptedReplica.Held held) {
        String id = ((Request.OfId) held.request()).id();
        Placement placement = placements.get(Math.floorMod(id.hashCode(), placements.size()));
        Lease lease = held.request() instanceof Request.Submit
                ? new Lease(Lease.State.HELD, 29.91)
                : new Lease(Lease.State.COMPLETED, 0);
        Decision decision = new Decision.Admission(
                id, placement, ThreadLocalRandom.current().nextDouble(), 1);
        held.reply().accept(new Answer.Recorded(new QueryRecord(decision, lease)));
    }

    private static Placement whereItsDataIs(Query query) {
        List<Placement.Part> parts = new ArrayList<>();
        Map<String, Long> millicores = new LinkedHashMap<>();
        Map<String, Long> kbps = new LinkedHashMap<>();
        for (Input input : query.inputs()) {
            String site = input.sites().get(0);
            boolean sends = query.resultSite() != null && !site.equals(query.resultSite());
            parts.add(new Placement.Part(
                    parts.size(), 1, site, List.of(site), sends ? List.of(site, query.resultSite()) : List.of(site)));
            millicores.merge(site, Math.round(1000 * input.cores()), Long::sum);
            if (sends) {
                kbps.merge(site + ">" + query.resultSite(), Math.round(1e5 * input.outputGb()), Long::sum);
            }
        }
        Placement placement = new Placement(parts, new Placement.Reserved(millicores, kbps), query.cores() / 7000);
        return Binary.decode(Binary.encode(placement), Placement.class);
    }

    private void measure(long millis) throws InterruptedException {
        Map<String, Long> before = nanosByPart();
        decided.reset();
        Thread.sleep(millis);
        long count = Math.max(1, decided.sum());
        StringJoiner parts = new StringJoiner(", ");
        nanosByPart()
                .forEach((part, nanos) ->
                        parts.add("%s %.1f".formatted(part, (nanos - before.get(part)) / 1e3 / count)));
        System.out.printf("%d decisions a second. Microseconds for each: %s%n", count * 1000 / millis, parts);
    }

    private Map<String, Long> nanosByPart() {
        Map<String, Long> nanos = new TreeMap<>();
        partByThread.forEach((thread, part) -> nanos.merge(
                part, Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread)), Long::sum));
        nanos.remove("");
        return nanos;
    }

    private void call(URI node, String prefix, int batchSize) {
        try (Socket socket = sockets.createSocket(node.getHost(), node.getPort())) {
            socket.setTcpNoDelay(true);
            InputStream in = new BufferedInputStream(socket.getInputStream());
            for (long first = 0; ; first += batchSize) {
                if (batchSize == 1) {
                    String id = prefix + first + "@fra";
                    send(socket, in, "PUT /v1/queries/" + id, query(id), 1);
                    send(socket, in, "POST /v1/queries/" + id + "/complete", "", 1);
                } else {
                    StringJoiner submits = new StringJoiner(",", "{\"ops\":[", "]}");
                    StringJoiner completions = new StringJoiner(",", "{\"ops\":[", "]}");
                    for (long number = first; number < first + batchSize; number++) {
                        String id = prefix + number + "@fra";
                        submits.add("{\"op\":\"submit\",\"query\":" + query(id) + "}");
                        completions.add("{\"op\":\"complete\",\"id\":\"" + id + "\"}");
                    }
                    send(socket, in, "POST /v1/batch", submits.toString(), batchSize);
                    send(socket, in, "POST /v1/batch", completions.toString(), batchSize);
                }
                decided.add(batchSize);
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private String query(String id) {
        return "{\"id\":\"" + id
                + queriesFromTheIdsEnd.get(ThreadLocalRandom.current().nextInt(placements.size()));
    }

    private void send(Socket socket, InputStream in, String target, String body, int records) throws IOException {
        String head = target + " HTTP/1.1\r\nHost: 127.0.0.1\r\n" + authorization + "Content-Length: " + body.length();
        socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
        int length = 0;
        for (String line = readLine(in); !line.isEmpty(); line = readLine(in)) {
            length = line.startsWith("content-length: ") ? Integer.parseInt(line.substring(16)) : length;
        }
        String reply = new String(in.readNBytes(length), UTF_8);
        for (int found = 0, at = 0; found < records; found++) {
            at = reply.indexOf("may_run", at + 1);
            if (at < 0) {
                throw new IOException("A record is missing from " + reply.substring(0, Math.min(length, 300)));
            }
        }
    }

    private static String readLine(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n' && next >= 0; next = in.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
