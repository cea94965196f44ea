package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A Tollgate cluster of three sites with their relays, driven as a user would: by the command line and HTTP. */
final class Estate {
    static final int CORES = 12;

    /** The cheapest way from sin to fra is through iad. */
    static final Map<String, Double> USD_PER_GB = Map.of("fra iad", 0.02, "iad sin", 0.05, "fra sin", 0.12);

    private final Processes processes;
    private final Lake lake;
    private final Path dir;
    private final List<JsonNode> events = new ArrayList<>();

    /** {@code rttMs} 0 leaves the emulated WAN out. */
    Estate(Processes processes, Lake lake, double gbps, int rttMs) throws IOException {
        this.processes = processes;
        this.lake = lake;
        dir = Files.createTempDirectory(processes.folder, "tollgate");
        List<Object> links = new ArrayList<>();
        new TreeMap<>(USD_PER_GB)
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
                        Math.max(1, rttMs))));
        List<?> sites = Lake.SITES.stream()
                .map(site -> Map.of("name", site, "region", "world", "servers", 1, "cores_per_server", CORES))
                .toList();
        List<Object> folders = new ArrayList<>();
        for (String site : Lake.SITES) {
            folders.add(Map.of(
                    "name", "spark-scratch", "site", site, "path", scratch(site).toString()));
            lake.folders().stream()
                    .filter(folder -> folder.sites().contains(site))
                    .forEach(folder -> folders.add(Map.of(
                            "name",
                            folder.name(),
                            "site",
                            site,
                            "path",
                            folder.path().toString())));
        }
        Processes.JSON.writeValue(dir.resolve("topology.json").toFile(), Map.of("sites", sites, "links", links));
        Processes.JSON.writeValue(dir.resolve("expose.json").toFile(), Map.of("folders", folders));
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

    void tollgate(Object... arguments) {
        Processes.run(Stream.of(
                        Stream.of(
                                processes.home.resolve("bin/tollgate"), arguments[0], "--dir", dir.resolve("cluster")),
                        Stream.of(arguments).skip(1))
                .flatMap(words -> words)
                .toArray());
    }

    /** All that Spark needs in order to use this cluster. */
    Map<String, String> settings(Function<String, String> hostOf) throws IOException {
        Map<String, String> settings = new TreeMap<>();
        settings.put("spark.sql.extensions", "dev.tollgate.spark.TollgateExtension");
        settings.put("spark.tollgate.url", url("agent", Lake.HOME));
        settings.put("spark.tollgate.driverSite", Lake.HOME);
        for (String site : Lake.SITES) {
            settings.put("spark.tollgate.site." + site + ".hosts", hostOf.apply(site));
            settings.put("spark.tollgate.site." + site + ".relay", url("relay", site));
            settings.put(
                    "spark.tollgate.site." + site + ".scratch", scratch(site).toString());
        }
        for (Lake.Folder folder : lake.folders()) {
            settings.put(
                    "spark.tollgate.folder." + folder.name() + ".path",
                    folder.path().toString());
            settings.put("spark.tollgate.folder." + folder.name() + ".sites", String.join(",", folder.sites()));
        }
        return settings;
    }

    Path scratch(String site) {
        return dir.resolve("scratch-" + site);
    }

    /** SIGKILL. The two patterns match roles and sites. */
    void kill(String roles, String sites) throws IOException {
        nodes(roles, sites)
                .forEach(node -> ProcessHandle.of(node.get("pid").asLong()).ifPresent(ProcessHandle::destroyForcibly));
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

    private String url(String role, String site) throws IOException {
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

    private static JsonNode get(String url) throws IOException {
        try (InputStream body = URI.create(url).toURL().openStream()) {
            return Processes.JSON.readTree(body);
        }
    }
}
