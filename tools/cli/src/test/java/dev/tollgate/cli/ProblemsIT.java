package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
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
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator at the site a is told while things fail. The tests share one cluster, and run in order. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProblemsIT {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static String url;

    @BeforeAll
    static void up() throws Exception {
        List<Site> sites = Stream.of("a", "b", "c", "d", "e", "f")
                .map(name -> new Site(name, name.compareTo("d") < 0 ? "west" : "east", 10, 10))
                .toList();
        List<Link> links = Stream.of("ab", "bc", "ac", "de", "ef", "df", "cd")
                .map(ends -> new Link(ends.substring(0, 1), ends.substring(1), 10, 0.02, 10))
                .toList();
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                Options.of(new Topology(sites, links)).withReplicas(3).withWorkers(0));
        url = cluster.nodes().node("a-agent-1").url();
    }

    @AfterAll
    static void down() throws Exception {
        cluster.close();
    }

    /** A busy machine may draw warnings from Tollgate itself. Those of the JVM and of libraries have no such time. */
    @Test
    @Order(0)
    void nodesStartWithNothingInTheirLogsButTheirOwnLines() throws Exception {
        for (String node : List.of("west-replica-1", "a-agent-1")) {
            assertThat(Files.readAllLines(cluster.log(node)))
                    .anyMatch(line -> line.contains("listens at"))
                    .noneMatch(
                            line -> line.startsWith("WARNING") || line.startsWith("INFO:") || line.startsWith("SLF4J"));
        }
    }

    @Test
    @Order(1)
    void aCutLinkAndADeadFollowerAreEachNamed() throws Exception {
        JsonNode sound = awaitView(view -> view.path("problems").isEmpty());
        String follower =
                named(sound.get("cells"), "west").get("leader").asText().endsWith("3")
                        ? "west-replica-2"
                        : "west-replica-3";
        cluster.kill(follower);
        Launch.onCluster(folder, "wan", "cut-link", "a>c").expect(0);
        awaitProblems("link_unreachable a>c", "replica_silent " + follower);
        assertThat(tollgate("status").expect(0))
                .contains("The link a>c is cut", follower + " does not answer", "2 of 3");
        Poll.await(Duration.ofSeconds(60), () -> get("/v1/activity").toString().contains("a>c"));

        cluster.restart(follower);
        cluster.wan().heal();
        awaitProblems();
    }

    @Test
    @Order(2)
    void acrossACutFiguresHaveTheirAgeAndLoansAreStillThere() throws Exception {
        admit("own@d", "d", 75);
        admit("from-west@a", "d", 20);
        admit("from-east@d", "b", 30);
        awaitView(view -> named(view.get("resources"), "d").get("reserved").asLong() == 95_000);
        // That view asks both cells, but a quote goes by what this one has heard.
        Poll.await(
                Duration.ofSeconds(60),
                () -> quote("d", 50).at("/blocked_by/0/free").asLong() == 5_000);
        Launch.onCluster(folder, "wan", "cut", "d", "e", "f").expect(0);

        JsonNode view = awaitView(
                now -> !named(now.get("cells"), "east").get("reachable").asBoolean());
        JsonNode across = named(view.get("resources"), "d");
        assertThat(across.get("reserved").asLong()).isEqualTo(95_000);
        assertThat(across.get("figures").asText()).isEqualTo("old");
        assertThat(across.get("age_s").asDouble()).isGreaterThan(1);
        assertThat(named(view.get("resources"), "b").get("stranded").asLong()).isGreaterThanOrEqualTo(30_000);
        assertThat(view.get("loans").findValuesAsText("borrower")).contains("west", "east");
        assertThat(tollgate("status").expect(1))
                .contains("The cell east does not answer", "that west lent to east")
                .containsPattern("The loan lapses in \\d+ s")
                .containsPattern("d +95% .* as of \\d+ s ago")
                .containsPattern("b .* cores stranded");
    }

    @Test
    @Order(3)
    void aLeaderThatNeverHeardTheOwnerSaysThatItDoesNotKnow() throws Exception {
        cluster.kill(
                named(get("/v1/capacity").get("cells"), "west").get("leader").asText());
        awaitView(view -> named(view.get("cells"), "west").get("reachable").asBoolean());
        assertThat(named(get("/v1/capacity").get("resources"), "d")
                        .get("figures")
                        .asText())
                .isEqualTo("unknown");
        assertThat(tollgate("status").expect(1)).containsPattern("d +\\? +\\? .* unknown");
    }

    @Test
    @Order(4)
    void afterwardsItIsAllOnRecordThoughTheLeaderThatSawItIsDead() throws Exception {
        assertThat(submit("too-late@a", "e", 1, 0).path("reason").asText()).isEqualTo("unreachable");
        assertThat(tollgate("queries").expect(1))
                .contains("from-west@a", "The cell east did not answer")
                .doesNotContain("own@d");
        cluster.wan().heal();
        awaitView(view -> view.get("problems").size() == 1);
        Poll.await(
                Duration.ofSeconds(60),
                () -> get("/v1/activity")
                        .get("incidents")
                        .valueStream()
                        .allMatch(incident -> incident.has("end")
                                || incident.get("kind").asText().equals("replica_silent")));
        assertThat(tollgate("activity").expect(0))
                .containsPattern("\\d s +The link a>c is cut\\. +west")
                .containsPattern("\\d s +The cell east does not answer\\. +west")
                .containsPattern("\\d s +The cell west changed its leader")
                .containsPattern("default +3 +125 .* 1 unreachable");
        assertThat(tollgate("queries", "refused", "--site", "e", "--reason", "unreachable")
                        .expect(0))
                .contains("too-late@a");
    }

    private static void admit(String id, String site, int cores) throws Exception {
        JsonNode record = submit(id, site, cores, 60);
        assertThat(record.path("decision").asText()).as("%s", record).isEqualTo("admit");
    }

    private static JsonNode submit(String id, String site, int cores, int waitS) throws Exception {
        return call(HttpRequest.newBuilder(URI.create(url + "/v1/queries/" + id + "?timeout_s=90"))
                .PUT(query(site, cores, waitS)));
    }

    private static JsonNode quote(String site, int cores) throws IOException, InterruptedException {
        return call(HttpRequest.newBuilder(URI.create(url + "/v1/quote")).POST(query(site, cores, 0)));
    }

    private static HttpRequest.BodyPublisher query(String site, int cores, int waitS) {
        String query = """
                {"duration_s": 600, "lease_s": 600, "value": 1e9, "max_wait_s": %3$d,
                 "inputs": [{"sites": ["%1$s"], "allowed_sites": ["%1$s"], "gb": 0, "cores": %2$d}]}""";
        return HttpRequest.BodyPublishers.ofString(query.formatted(site, cores, waitS));
    }

    private static void awaitProblems(String... expected) throws Exception {
        awaitView(view -> view.path("problems")
                .valueStream()
                .map(problem -> problem.get("kind").asText() + " "
                        + problem.get("subject").asText())
                .sorted()
                .toList()
                .equals(Stream.of(expected).sorted().toList()));
    }

    private static JsonNode awaitView(Predicate<JsonNode> wanted) throws Exception {
        JsonNode[] last = {null};
        boolean came = Poll.until(Duration.ofSeconds(60), () -> {
            last[0] = get("/v1/capacity");
            return wanted.test(last[0]);
        });
        assertThat(came).as("%s", last[0]).isTrue();
        return last[0];
    }

    private static JsonNode named(JsonNode list, String name) {
        return list.valueStream()
                .filter(one -> one.get("name").asText().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static Launch tollgate(Object... words) throws IOException {
        return Launch.tollgate(
                folder, Stream.concat(Stream.of(words), Stream.of("--url", url)).toArray());
    }

    private static JsonNode get(String path) throws IOException, InterruptedException {
        return call(HttpRequest.newBuilder(URI.create(url + path)));
    }

    private static JsonNode call(HttpRequest.Builder request) throws IOException, InterruptedException {
        return Json.STRICT.readTree(
                HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
    }
}
