package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Json;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cell that numbers the versions is lost with its last one, and later replaced. Each of three cells has one site. */
class LostVersionIT {
    private static final Duration EVENTUALLY = Duration.ofMinutes(2);
    private static final Topology TOPOLOGY = new Topology(
            Stream.of("na", "eu", "ap")
                    .map(region -> new Site(region + 1, region, 10, 10))
                    .toList(),
            List.of(new Link("na1", "eu1", 10, 0.02, 10), new Link("eu1", "ap1", 10, 0.02, 10)));

    @TempDir
    Path folder = Path.of("");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private LocalCluster cluster;

    @Test
    @Timeout(400)
    void noIdIsDecidedTwiceAndNothingFallsToTheLostCell() throws Exception {
        try (LocalCluster running =
                LocalCluster.up(folder.resolve("cluster"), Options.of(TOPOLOGY).withWan(false))) {
            cluster = running;
            addASiteInALostVersionAndAgain();
            addASiteAndQuotasAfterTheFence();
            rebuild();
        }
    }

    private void addASiteInALostVersionAndAgain() throws Exception {
        cluster.pause(replicasOf("eu", "ap"));
        Thread.sleep(2000); // Until they count as silent, and are sent no new version.
        String lostVersion = apply("na1", withDxb("eu1")).body();
        cluster.kill(replicasOf("na"));
        cluster.resume(replicasOf("eu", "ap"));
        assertThat(Poll.until(EVENTUALLY, () -> fence("eu1", "na") == 200)).isTrue();
        String nextVersion = apply("eu1", withDxb("ap1")).body();

        String first = untilAnswered("na1", "PUT", "/v1/queries/q@dxb", at("ap1", "q@dxb", 90))
                .body();
        String second = untilAnswered("eu1", "PUT", "/v1/queries/q@dxb", at("ap1", "q@dxb", 90))
                .body();
        assertThat(field(second, "decision"))
                .isEqualTo(field(first, "decision"))
                .isNotEmpty();
        assertThat(Stream.of("eu", "ap").filter(cell -> history(cell).contains("q@dxb")))
                .containsExactly("ap");
        assertThat(field(nextVersion, "version")).isNotEqualTo(field(lostVersion, "version"));
    }

    private void addASiteAndQuotasAfterTheFence() throws Exception {
        Topology edited = TwoRegions.withTenants(
                TwoRegions.withSite(withDxb("ap1"), new Site("na2", "na", 1, 8), new Link("na1", "na2", 10, 0.02, 1)),
                Stream.of("a", "b", "c")
                        .map(name -> new TenantLimit(name, 5.0, null, null))
                        .toArray(TenantLimit[]::new));
        assertThat(apply("eu1", edited).statusCode()).isEqualTo(200);
        for (String tenant : List.of("a", "b", "c")) {
            assertThat(decision(at("eu1", tenant + "@na2", 1).withTenant(tenant)))
                    .isEqualTo("admit");
        }
    }

    private void rebuild() throws Exception {
        assertThat(untilAnswered("eu1", "GET", "/v1/capacity", null).body())
                .contains("sites and quotas of the fenced cell na");
        assertThat(Launch.onCluster(folder, "cell", "add", "na-2", "--from", "na", "--leases-end-in", 0)
                        .expect(0))
                .containsPattern("na1>eu1 +na +after 0 s")
                .contains("end it in @na1:3", "na-2 is up.");
        assertThat(field(untilAnswered("eu1", "GET", "/v1/home?site=na1", null).body(), "suffix"))
                .isEqualTo("@na1:3");
        assertThat(decision(at("na1", "whole@na1:3", 100))).isEqualTo("admit");
        assertThat(untilAnswered("na1", "GET", "/v1/queries/old@na1", null).statusCode())
                .isEqualTo(410);
        assertThat(untilAnswered("eu1", "GET", "/v1/capacity", null).body())
                .doesNotContain("of the fenced cell", "/na1");
    }

    private String decision(Query query) throws IOException, InterruptedException {
        return field(
                untilAnswered("eu1", "PUT", "/v1/queries/" + query.id(), query.withMaxWaitS(30))
                        .body(),
                "decision");
    }

    private String history(String cell) {
        try {
            return untilAnswered("eu1", "GET", "/v1/events?cell=" + cell, null).body();
        } catch (IOException | InterruptedException fault) {
            throw new IllegalStateException(fault);
        }
    }

    private static Topology withDxb(String neighbour) {
        return TwoRegions.withSite(TOPOLOGY, new Site("dxb", "me", 1, 8), new Link(neighbour, "dxb", 10, 0.02, 5));
    }

    private static Query at(String site, String id, double cores) {
        Input pinned = new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
        return Query.builder(id, 60, List.of(pinned))
                .value(Query.MAX_VALUE)
                .tenant("t")
                .resultSite(site)
                .leaseS(60)
                .build();
    }

    private static String field(String json, String name) throws IOException {
        return Json.TOLERANT.readTree(json).path(name).asText();
    }

    private String[] replicasOf(String... cells) throws IOException {
        return cluster.nodes().nodes().stream()
                .filter(node -> node.role().equals("replica") && List.of(cells).contains(node.cell()))
                .map(Node::name)
                .toArray(String[]::new);
    }

    private HttpResponse<String> apply(String site, Topology topology) throws IOException, InterruptedException {
        HttpResponse<String> response;
        do {
            String version =
                    field(untilAnswered(site, "GET", "/v1/topology", null).body(), "version");
            response = untilAnswered(site, "PUT", "/v1/topology?base_version=" + version, topology);
        } while (response.statusCode() == 409);
        return response;
    }

    private HttpResponse<String> untilAnswered(String site, String method, String path, Object body)
            throws IOException, InterruptedException {
        HttpResponse<String> response = call(site, method, path, body);
        while (List.of(202, 429, 503).contains(response.statusCode())) {
            Thread.sleep(200);
            response = call(site, method, path, body);
        }
        return response;
    }

    private int fence(String site, String cell) throws IOException, InterruptedException {
        String path = "/v1/cells/" + cell + "/fence";
        HttpResponse<String> basis = call(site, "GET", path, null);
        if (basis.statusCode() != 200) {
            return basis.statusCode();
        }
        String seen =
                Json.parseReply(basis.body().getBytes(UTF_8), FenceBasis.class).seen();
        return call(site, "POST", path + "?seen=" + seen, null).statusCode();
    }

    private HttpResponse<String> call(String site, String method, String path, Object body)
            throws IOException, InterruptedException {
        String url =
                cluster.nodes().node(site + "-agent-1").url() + path + (path.contains("?") ? "&" : "?") + "timeout_s=2";
        return http.send(
                HttpRequest.newBuilder(URI.create(url))
                        .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : Json.text(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
