package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Holder;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens whole clusters that earlier releases wrote, and stopped with loans and leases live. See testing/upgrade/record. */
@Timeout(300)
class StoredClustersIT {
    private static final List<String> CELLS = List.of("na", "eu", "ap");
    private static final List<String> HOMES = List.of("na1", "eu1", "ap1");
    private static final int SITE_CORES = 64;
    private static final int QUOTA_CORES = 60;
    private static final int SMALL_CORES = 4;

    /** In the second release's cluster it is guaranteed a part of na1, so no other tenant can have all of that. */
    private static final String FAVOURED = "dashboard";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<JsonNode> held = new ArrayList<>();
    private int submitted;
    private String url = "";

    @TempDir
    private Path folder;

    @ParameterizedTest(name = "{0}, from the {1}")
    @CsvSource({
        "bf2e603, checkpoints",
        "bf2e603, logs",
        "00a83f6, checkpoints",
        "00a83f6, logs",
        "c850545e, checkpoints",
        "c850545e, logs",
        "529ccf88, checkpoints",
        "529ccf88, logs",
        "9e0cba91, checkpoints",
        "9e0cba91, logs",
        "372f7f3c, checkpoints",
        "372f7f3c, logs"
    })
    void opensWhole(String release, String source) throws Exception {
        new Launch(
                        folder,
                        Stream.of("tar", "-xzf", Launch.HOME.resolve("testing/upgrade/folders/" + release + ".tar.gz")))
                .expect(0);
        if (source.equals("logs")) {
            deleteCheckpoints();
        }
        sealAgain();
        try (LocalCluster cluster = LocalCluster.prepare(folder, Options.AS_BEFORE, Lifetime.ATTACHED)) {
            start(cluster);
            eventsReadTheSame();
            recordsReadTheSame();
            heldLeasesRenew();
            assertThat(Poll.until(
                            Duration.ofMinutes(1),
                            () -> call("GET", "/v1/topology", "")
                                            .path("feature_level")
                                            .asInt()
                                    == FeatureLevel.LATEST))
                    .as("the feature level rises")
                    .isTrue();
            awaitSegments(cluster, release.equals("372f7f3c") ? "history_segment_bytes" : "history_segments");
            eventsReadTheSame();
            held.clear();
            recordsReadTheSame();
            List<String> sites =
                    call("GET", "/v1/topology", "").at("/topology/sites").findValuesAsText("name");
            nothingIsOverbooked(sites);
            heldLeasesRenew();
            held.forEach(this::complete);
            completeReplaced();
            allCapacityReturns(sites);
            usageCountsEveryAdmission();
            try (Stream<Path> nodes = Files.list(folder.resolve("data"))) {
                assertThat(nodes).as("replicas that parted").noneMatch(node -> Files.exists(node.resolve("parted")));
            }
        }
    }

    /** The logs are whole, so a replica without its checkpoints applies every record since the founding. */
    private void deleteCheckpoints() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("data"))) {
            List<Path> saved = files.filter(
                            file -> folder.relativize(file).toString().contains("/sm/"))
                    .sorted(Comparator.reverseOrder())
                    .toList();
            assertThat(saved).isNotEmpty();
            for (Path file : saved) {
                Files.delete(file);
            }
        }
    }

    /** An unpacked folder is a copy, whose seal does not hold, and a cell of copies waits for its operator. */
    private void sealAgain() throws IOException {
        try (Stream<Path> nodes = Files.list(folder.resolve("data"))) {
            for (Path node :
                    nodes.filter(one -> Files.exists(one.resolve("seal"))).toList()) {
                Identity identity = Documents.read(node.resolve("identity.json"), Identity.class);
                try (Seal seal = Seal.open(new DataFolder(node, identity))) {
                    seal.affix();
                }
            }
        }
    }

    /** A fenced cell's replicas have no folders, and stay off. */
    private void start(LocalCluster cluster) throws IOException, InterruptedException {
        List<Node> nodes = cluster.nodes().serving().stream()
                .filter(node -> node.role().equals("agent") || CELLS.contains(node.cell()))
                .toList();
        cluster.restart(nodes.stream().map(Node::name).toArray(String[]::new));
        List<Node> replicas =
                nodes.stream().filter(node -> node.role().equals("replica")).toList();
        cluster.awaitReady(replicas);
        url = replicas.get(0).url();
    }

    /** From then on, the old events are read from their copies. A migration seals its segments, and a short history that began in one has sealed none. */
    private void awaitSegments(LocalCluster cluster, String gauge) throws IOException, InterruptedException {
        for (Node node : cluster.nodes().serving()) {
            if (node.role().equals("replica") && CELLS.contains(node.cell())) {
                HttpRequest metrics = HttpRequest.newBuilder(URI.create(node.url() + "/metrics"))
                        .build();
                assertThat(Poll.until(Duration.ofMinutes(1), () -> {
                            String text = http.sendAsync(metrics, HttpResponse.BodyHandlers.ofString())
                                    .join()
                                    .body();
                            return text.contains("history_unmigrated_events 0.0") && !text.contains(gauge + " 0.0");
                        }))
                        .as("%s has its history in segments", node.name())
                        .isTrue();
            }
        }
    }

    private void eventsReadTheSame() throws IOException {
        for (String cell : CELLS) {
            JsonNode now =
                    call("GET", "/v1/events?limit=10000&cell=" + cell, "").get("events");
            List<JsonNode> before = stored("events-" + cell);
            for (int i = 0; i < before.size(); i++) {
                assertKept(before.get(i), now.path(i), cell + "'s event " + (i + 1));
            }
        }
    }

    /** The stored folders have the sums of their own release, which are made again. */
    private void usageCountsEveryAdmission() {
        for (String cell : CELLS) {
            Map<String, Long> admitted = new HashMap<>();
            for (JsonNode event :
                    call("GET", "/v1/events?limit=10000&cell=" + cell, "").get("events")) {
                if (event.get("type").asText().equals("admit")) {
                    admitted.merge(event.at("/query/tenant").asText(), 1L, Long::sum);
                }
            }
            Map<String, Long> reported = new HashMap<>();
            JsonNode usage = call("GET", "/v1/usage?cell=" + cell, "");
            for (String list : List.of("rows", "undated")) {
                usage.path(list)
                        .forEach(row -> reported.merge(
                                row.get("tenant").asText(), row.get("admitted").asLong(), Long::sum));
            }
            reported.values().removeIf(count -> count == 0);
            assertThat(reported).as("%s's usage", cell).isNotEmpty().isEqualTo(admitted);
        }
    }

    /** Sends each query again, so that one that has changed its meaning shows as a conflict. */
    private void recordsReadTheSame() throws IOException {
        List<JsonNode> queries = stored("queries");
        List<JsonNode> records = stored("records");
        for (int i = 0; i < queries.size(); i++) {
            String id = queries.get(i).get("id").asText();
            assertKept(
                    records.get(i),
                    call("PUT", "/v1/queries/" + id, queries.get(i).toString()),
                    id);
            if (records.get(i).path("may_run").asBoolean()) {
                held.add(queries.get(i));
            }
        }
        assertThat(held).hasSizeGreaterThanOrEqualTo(18);
    }

    /** Until the owners have answered after their start, a renewal may promise less than the whole lease. */
    private void heldLeasesRenew() throws IOException, InterruptedException {
        boolean fenced = !call("GET", "/v1/topology", "").path("fenced_cells").isEmpty();
        for (JsonNode query : held) {
            // The fenced cell owned etl's quota, so its earlier leases rest on standing shares.
            boolean onShare = fenced
                    && query.get("tenant").asText().equals("etl")
                    && query.get("id").asText().startsWith("saved");
            // Under a budget of core-hours, a holder is sure only of the credit past what it has paid.
            boolean metered = query.get("tenant").asText().equals("nightly");
            double mostS = onShare
                    ? 60
                    : metered ? CoreHours.CREDIT_MS / 1e3 : query.get("lease_s").asDouble();
            assertThat(Poll.until(Duration.ofSeconds(30), () -> renewedForS(query) > 0.99 * mostS))
                    .as("%s", query)
                    .isTrue();
        }
    }

    private double renewedForS(JsonNode query) {
        JsonNode renewed = call("POST", "/v1/queries/" + query.get("id").asText() + "/renew", "");
        assertThat(renewed.path("may_run").asBoolean()).as("%s", renewed).isTrue();
        return renewed.at("/lease/remaining_s").asDouble();
    }

    /** All that the stored leases leave can be had, and no cell can have more. */
    private void nothingIsOverbooked(List<String> sites) {
        int ofQuota =
                cores(held.stream().filter(query -> query.get("tenant").asText().equals("etl")));
        List<JsonNode> added = new ArrayList<>(fill("etl", "eu2", QUOTA_CORES - ofQuota));
        for (String site : sites) {
            int used = cores(Stream.concat(held.stream(), added.stream())
                    .filter(query -> query.at("/compute_sites/0").asText().equals(site)));
            added.addAll(fill(FAVOURED, site, SITE_CORES - used));
        }
        added.forEach(this::complete);
    }

    /** Those that fit may wait, since a loan that comes late rightly gets a query refused. */
    private List<JsonNode> fill(String tenant, String site, int freeCores) {
        assertThat(freeCores).as("free for %s at %s", tenant, site).isNotNegative();
        List<JsonNode> admitted = Stream.generate(() -> query(HOMES.get(0), tenant, site, SMALL_CORES, 3))
                .limit(freeCores / SMALL_CORES)
                .toList();
        admitted.forEach(query -> assertThat(admits(query)).as("%s fits", query).isTrue());
        for (String home : HOMES) {
            JsonNode more = query(home, tenant, site, SMALL_CORES, 0);
            assertThat(admits(more)).as("%s overbooks", more).isFalse();
        }
        return admitted;
    }

    private void allCapacityReturns(List<String> sites) {
        for (String home : HOMES) {
            List<JsonNode> whole = new ArrayList<>(List.of(query(home, "etl", "eu1", QUOTA_CORES, 30)));
            sites.forEach(site -> whole.add(query(home, FAVOURED, site, SITE_CORES, 30)));
            for (JsonNode query : whole) {
                assertThat(admits(query)).as("%s", query).isTrue();
                complete(query);
            }
        }
    }

    private JsonNode query(String home, String tenant, String site, int cores, int waitS) {
        return parse("""
                {"id": "new%d@%s", "tenant": "%s", "duration_s": 600, "value": 1e9, "lease_s": 600, "max_wait_s": %d,
                 "compute_sites": ["%s"], "inputs": [{"sites": ["%s"], "gb": 0, "cores": %d}]}
                """.formatted(submitted++, home, tenant, waitS, site, site, cores));
    }

    private boolean admits(JsonNode query) {
        return call("PUT", "/v1/queries/" + query.get("id").asText(), query.toString())
                .path("may_run")
                .asBoolean();
    }

    /** A replaced query keeps its room until its holder says that it has stopped. */
    private void completeReplaced() {
        held.stream()
                .filter(query -> query.has("replaces"))
                .forEach(query ->
                        call("POST", "/v1/queries/" + query.get("replaces").asText() + "/complete", ""));
    }

    /** A query whose holder has a name frees its room only under that name. */
    private void complete(JsonNode query) {
        JsonNode holder = query.path("labels").get(Holder.LABEL);
        String body = holder == null ? "" : "{\"holder\": " + holder + "}";
        call("POST", "/v1/queries/" + query.get("id").asText() + "/complete", body);
    }

    private static int cores(Stream<JsonNode> queries) {
        return queries.mapToInt(query -> query.at("/inputs/0/cores").asInt()).sum();
    }

    /** Answers may gain fields, and a lease's time goes on. All else must be as it was. */
    private static void assertKept(JsonNode before, JsonNode now, String path) {
        if (before.isObject()) {
            before.properties().stream()
                    .filter(field -> !field.getKey().equals("remaining_s"))
                    .forEach(field ->
                            assertKept(field.getValue(), now.path(field.getKey()), path + "." + field.getKey()));
        } else if (before.isArray()) {
            assertThat(now.size()).as(path).isEqualTo(before.size());
            for (int i = 0; i < before.size(); i++) {
                assertKept(before.get(i), now.path(i), path + "[" + i + "]");
            }
        } else if (before.isNumber()) {
            assertThat(now.numberValue()).as(path).isNotNull();
            assertThat(now.doubleValue()).as(path).isEqualTo(before.doubleValue());
        } else {
            assertThat(now.toString()).as(path).isEqualTo(before.toString());
        }
    }

    private List<JsonNode> stored(String name) throws IOException {
        List<String> lines = Files.readAllLines(folder.resolve("answers/" + name + ".jsonl"));
        assertThat(lines).isNotEmpty();
        return lines.stream().map(StoredClustersIT::parse).toList();
    }

    /** Repeats the call while its outcome is unknown, as a client does. */
    private JsonNode call(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response;
        int tries = 0;
        do {
            response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join();
        } while (List.of(202, 429, 503).contains(response.statusCode()) && ++tries < 10);
        assertThat(response.statusCode())
                .as("%s %s: %s", method, path, response.body())
                .isEqualTo(200);
        return parse(response.body());
    }

    private static JsonNode parse(String json) {
        return Json.parseReply(json.getBytes(UTF_8), JsonNode.class);
    }
}
