package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;

/** A Tollgate cluster of three sites with their relays, driven as a user would: by the command line and HTTP. */
final class Estate {
    static final int CORES = 12;

    /** It has a quota of two cores. */
    static final String SMALL_TENANT = "intern";

    /** The cheapest way from sin to fra is through iad. */
    static final Map<String, Double> USD_PER_GB = Map.of("fra iad", 0.02, "iad sin", 0.05, "fra sin", 0.12);

    /** For trials that catch transfers halfway, or check each link against its reserved rate. */
    static final Map<String, ?> NO_SPARE = Map.of("spare_up_to", 0);

    private static final int HELD_S = 600;

    private final Processes processes;
    private final List<Lake.Folder> tables;
    private final Path dir;
    private final List<JsonNode> events = new ArrayList<>();
    private SecureNodes secure;

    /** As relays have by default. Without it, a reserved rate is also a ceiling, which a trial can check. */
    boolean hasSpare;

    /** {@code rttMs} 0 leaves the emulated WAN out. */
    Estate(
            Processes processes,
            List<Lake.Folder> tables,
            double gbps,
            int rttMs,
            Map<String, Double> usdPerGb,
            Map<String, ?> relayOptions)
            throws IOException {
        this(processes, tables, gbps, link -> rttMs, usdPerGb, CORES);
        expose(relayOptions);
        tollgate(
                "up",
                "--topology",
                dir.resolve("topology.json"),
                "--expose",
                dir.resolve("expose.json"),
                "--scale",
                1,
                "--wan",
                rttMs > 0 ? "on" : "off");
        processes.atEnd(() -> tollgate("down"));
    }

    /** With TLS and tokens, and room for many statements at once. It has no emulated WAN. */
    static Estate secure(Processes processes, List<Lake.Folder> tables) throws Exception {
        Estate estate = new Estate(processes, tables, 100, link -> 0, USD_PER_GB, 1000);
        estate.expose(Map.of());
        estate.secure = SecureNodes.onLoopback(processes, estate.dir);
        for (JsonNode node : estate.nodes(".*", ".*")) {
            estate.secure.awaitHealth(node.get("url").asText());
        }
        return estate;
    }

    /** With TLS and tokens, and its replicas at fra. Only programs in that network can reach it. */
    static Estate far(Processes processes, List<Lake.Folder> tables, FarNetwork network) throws Exception {
        Estate estate = new Estate(
                processes,
                tables,
                FarNetwork.MBIT / 1e3,
                FarNetwork.RTT_MS::get,
                FarNetwork.USD_PER_GB,
                FarTrial.CORES);
        estate.expose(Map.of());
        estate.secure = new SecureNodes(
                processes,
                estate.dir,
                Namespaces.SUBNET,
                network::enter,
                List.of("--cells=1", "--replicas=3", "--replica-sites=all=fra,fra,fra"));
        return estate;
    }

    private Estate(
            Processes processes,
            List<Lake.Folder> tables,
            double gbps,
            Function<String, Integer> rttMs,
            Map<String, Double> usdPerGb,
            int cores)
            throws IOException {
        this.processes = processes;
        this.tables = tables;
        dir = Files.createTempDirectory(processes.folder, "tollgate");
        List<Object> links = new ArrayList<>();
        new TreeMap<>(usdPerGb)
                .forEach((ends, usd) -> links.add(Map.of(
                        "a",
                        ends.substring(0, 3),
                        "b",
                        ends.substring(4),
                        "gbps",
                        gbps,
                        "usd_per_gb",
                        usd,
                        "rtt_ms",
                        Math.max(1, rttMs.apply(ends)))));
        List<?> sites = usdPerGb.keySet().stream()
                .flatMap(ends -> Stream.of(ends.split(" ")))
                .distinct()
                .sorted()
                .map(site -> Map.of("name", site, "region", "world", "servers", 1, "cores_per_server", cores))
                .toList();
        Processes.JSON.writeValue(
                dir.resolve("topology.json").toFile(),
                Map.of(
                        "sites",
                        sites,
                        "links",
                        links,
                        "tenants",
                        List.of(Map.of("name", SMALL_TENANT, "max_cores", 2))));
    }

    private void expose(Map<String, ?> options) throws IOException {
        hasSpare = !options.equals(NO_SPARE);
        List<Lake.Folder> all = new ArrayList<>(tables);
        Lake.SITES.forEach(site -> all.add(new Lake.Folder("spark-scratch", scratch(site), List.of(site))));
        ObjectNode exposed = Processes.JSON.valueToTree(options);
        for (Lake.Folder folder : all) {
            Files.createDirectories(folder.path());
            folder.sites()
                    .forEach(site -> exposed.withArray("folders")
                            .addObject()
                            .put("name", folder.name())
                            .put("site", site)
                            .put("path", folder.path().toString())
                            .putArray("tenants")
                            .add("*"));
        }
        Processes.JSON.writeValue(dir.resolve("expose.json").toFile(), exposed);
    }

    void tollgate(Object... arguments) {
        Processes.run(Stream.of(
                        Stream.of(
                                processes.home.resolve("bin/tollgate"), arguments[0], "--dir", dir.resolve("cluster")),
                        Stream.of(arguments).skip(1))
                .flatMap(words -> words)
                .toArray());
    }

    void changeTopology(Consumer<JsonNode> change) throws IOException {
        Path command = processes.home.resolve("bin/tollgate");
        Path file = dir.resolve("changed.json");
        Processes.run(command, "topology", "show", "--url", url("agent", Lake.HOME), "--out", file);
        JsonNode topology = Processes.JSON.readTree(file.toFile());
        change.accept(topology);
        Processes.JSON.writeValue(file.toFile(), topology);
        Processes.run(command, "topology", "apply", file, "--url", url("agent", Lake.HOME));
    }

    /** All that Spark needs in order to use this cluster. */
    Map<String, String> settings(Function<String, String> hostOf) throws IOException {
        Map<String, String> settings = new TreeMap<>();
        settings.put("spark.sql.extensions", "dev.tollgate.spark.TollgateExtension");
        settings.put("spark.plugins", "dev.tollgate.spark.TollgatePlugin");
        settings.put("spark.tollgate.url", url("agent", Lake.HOME));
        settings.put("spark.tollgate.driverSite", Lake.HOME);
        for (String site : Lake.SITES) {
            settings.put("spark.tollgate.site." + site + ".hosts", hostOf.apply(site));
            settings.put("spark.tollgate.site." + site + ".relay", url("relay", site));
            settings.put(
                    "spark.tollgate.site." + site + ".scratch", scratch(site).toString());
        }
        for (Lake.Folder folder : tables) {
            settings.put(
                    "spark.tollgate.folder." + folder.name() + ".path",
                    folder.path().toString());
            settings.put("spark.tollgate.folder." + folder.name() + ".sites", String.join(",", folder.sites()));
            if (folder.sites().size() > 1) {
                settings.put(
                        "spark.tollgate.folder." + folder.name() + ".primary",
                        folder.path().toString());
            }
        }
        if (secure != null) {
            settings.putAll(secure.settings());
        }
        return settings;
    }

    /** Reserves cores for that tenant, and returns the query's ID. */
    String hold(String tenant, String site, int cores) throws Exception {
        return hold(tenant, site, Map.of("sites", List.of(site), "gb", 0, "cores", cores));
    }

    /** Ends a query that {@link #hold} made, as its holder, so that its room is free at once. */
    void release(String id) {
        tollgate("cancel", "--holder", "no name", id);
    }

    /** Reserves that rate on the link from that site to the driver's. */
    String holdLinkHome(String site, double gbps) throws Exception {
        List<String> ends = List.of(site, Lake.HOME);
        return hold(
                "other",
                Lake.HOME,
                Map.of("sites", List.of(site), "gb", gbps * HELD_S / 8, "cores", 0, "allowed_sites", ends));
    }

    private String hold(String tenant, String site, Map<String, ?> input) throws Exception {
        String id = "other-" + UUID.randomUUID() + "@" + Lake.HOME;
        Map<String, ?> query = Map.of(
                "tenant",
                tenant,
                "duration_s",
                HELD_S,
                "lease_s",
                600,
                "max_wait_s",
                60,
                "value",
                1e6,
                "compute_sites",
                List.of(site),
                "inputs",
                List.of(input));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(url("agent", Lake.HOME) + "/v1/queries/" + id + "?timeout_s=60"))
                .PUT(HttpRequest.BodyPublishers.ofString(Processes.JSON.writeValueAsString(query)))
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        String record = HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
        if (!Processes.JSON.readTree(record).path("may_run").asBoolean()) {
            throw new IllegalStateException("The cores were not reserved: " + record);
        }
        return id;
    }

    /** As {@link #hold}, but it returns once the query is waiting, or has its cores. */
    CompletableFuture<String> awaitTurn(String tenant, String site, int cores) throws Exception {
        CompletableFuture<String> id =
                CompletableFuture.supplyAsync(() -> Failable.get(() -> hold(tenant, site, cores)));
        Processes.await("the other query to wait", () -> hasWaiting() || id.isDone());
        return id;
    }

    boolean hasWaiting() throws IOException {
        return !get(url("agent", Lake.HOME) + "/v1/queries?state=waiting")
                .get("queries")
                .isEmpty();
    }

    Path scratch(String site) {
        return dir.resolve("scratch-" + site);
    }

    /** SIGKILL. The two patterns match roles and sites. */
    void kill(String roles, String sites) throws IOException {
        nodes(roles, sites)
                .forEach(node -> ProcessHandle.of(node.get("pid").asLong()).ifPresent(ProcessHandle::destroyForcibly));
    }

    /** Stops that site's relay, until the result is closed. */
    AutoCloseable freezeRelay(String site) throws IOException {
        return freeze("relay", site);
    }

    AutoCloseable freeze(String roles, String sites) throws IOException {
        String pids = String.join(
                " ",
                nodes(roles, sites).stream()
                        .map(node -> node.get("pid").asText())
                        .toList());
        Processes.run("bash", "-c", "kill -STOP " + pids);
        return () -> Processes.run("bash", "-c", "kill -CONT " + pids);
    }

    /** The cell's whole history. */
    synchronized List<JsonNode> events() throws IOException {
        String agent = url("agent", Lake.HOME);
        String cell = get(agent + "/v1/topology").at("/cells/0/name").asText();
        JsonNode page;
        do {
            long after = events.isEmpty()
                    ? 0
                    : events.get(events.size() - 1).get("seq").asLong();
            page = get(agent + "/v1/events?cell=" + cell + "&after=" + after).get("events");
            page.forEach(events::add);
        } while (!page.isEmpty());
        return List.copyOf(events);
    }

    /** The reservations of the statements whose label begins so, once they have all been released. */
    Bill bill(String label) throws Exception {
        Processes.await("the release of " + label, () -> new Bill(events(), label).isSettled());
        return new Bill(events(), label);
    }

    /** The data that the emulated WAN has carried, by link. It knows nothing of queries or relays. */
    Map<String, Long> carried() throws IOException {
        Map<String, Long> bytes = new TreeMap<>();
        get(url("wan", ".*") + "/links")
                .forEach(link -> bytes.put(
                        link.get("name").asText(), link.get("bulk_bytes").asLong()));
        return bytes;
    }

    static double usd(Map<String, ? extends Number> bytesByLink) {
        return bytesByLink.entrySet().stream()
                .mapToDouble(link -> link.getValue().doubleValue()
                        / 1e9
                        * USD_PER_GB.get(
                                Stream.of(link.getKey().split(">")).sorted().collect(Collectors.joining(" "))))
                .sum();
    }

    String url(String role, String site) throws IOException {
        return nodes(role, site).get(0).get("url").asText();
    }

    private List<JsonNode> nodes(String roles, String sites) throws IOException {
        List<JsonNode> nodes = new ArrayList<>();
        Processes.JSON
                .readTree(dir.resolve("cluster/cluster.json").toFile())
                .get("nodes")
                .forEach(nodes::add);
        nodes.removeIf(node -> !node.get("role").asText().matches(roles)
                || !node.path("site").asText().matches(sites));
        return nodes;
    }

    private JsonNode get(String url) throws IOException {
        try (InputStream body = secure == null ? URI.create(url).toURL().openStream() : secure.get(url)) {
            return Processes.JSON.readTree(body);
        }
    }
}
