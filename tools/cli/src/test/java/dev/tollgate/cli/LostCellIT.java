package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Folders;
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
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only cell of a running cluster loses every disk. An ID that was refused must not be admitted. */
@Timeout(300)
class LostCellIT {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path folder;

    @Test
    void itServesNeitherFromOldCopiesNorFromEmptyFolders() throws Exception {
        Path dir = folder.resolve("cluster");
        try (LocalCluster cluster = LocalCluster.up(dir, Options.of(Launch.THREE_SITES))) {
            List<Node> replicas = cluster.nodes().serving().subList(0, 3);
            String[] names = replicas.stream().map(Node::name).toArray(String[]::new);
            cluster.pause(names);
            copy(dir.resolve("data"), folder.resolve("copies"));
            cluster.resume(names);
            // Seals would expose these copies, though not snapshots of the volumes. An earlier release's folder,
            // which lacks these, is sealed as found.
            for (String name : names) {
                Files.deleteIfExists(folder.resolve("copies").resolve(name).resolve("founding.json"));
                Files.deleteIfExists(folder.resolve("copies").resolve(name).resolve("seal"));
            }
            Node agent = cluster.nodes().node("a-agent-1");
            assertThat(submit(agent, "first@a").body()).contains("\"admit\"");
            assertThat(submit(agent, "second@a").body()).contains("\"reject\"");

            // Nothing marks these copies. Only the agent knows that the cell has been further along.
            cluster.kill(names);
            copy(folder.resolve("copies"), dir.resolve("data"));
            cluster.restart(names);
            assertStopped(replicas.get(0), "has seen the cell commit");

            // It has stored that, so it still knows once every node has restarted.
            cluster.killAll();
            cluster.restart(cluster.nodes().nodes().stream().map(Node::name).toArray(String[]::new));
            assertStopped(cluster.nodes().node(names[0]), "has seen the cell commit");

            // The folder is set up anew, as by another up.
            cluster.killAll();
            Folders.delete(dir.resolve("data"));
            LocalCluster.prepare(dir, Options.of(Launch.THREE_SITES), Lifetime.ATTACHED);
            cluster.restart(cluster.nodes().nodes().stream().map(Node::name).toArray(String[]::new));
            assertStopped(cluster.nodes().node(names[0]), "no founding ticket");
        }
    }

    private void assertStopped(Node replica, String why) throws IOException, InterruptedException {
        HttpRequest health =
                HttpRequest.newBuilder(URI.create(replica.url() + "/health")).build();
        Poll.await(Duration.ofMinutes(1), () -> {
            HttpResponse<String> response = send(health);
            return response.statusCode() == 200 || response.body().contains(why);
        });
        assertThat(submit(replica, "second@a").statusCode()).isEqualTo(503);
        assertThat(send(health).body()).contains(why);
    }

    /** It takes most of a site. */
    private HttpResponse<String> submit(Node node, String id) throws IOException, InterruptedException {
        String query = """
                {"id": "%s", "duration_s": 600, "lease_s": 600, "value": 1e9,
                 "inputs": [{"sites": ["a"], "gb": 0, "cores": 90, "allowed_sites": ["a"]}]}""".formatted(id);
        return send(HttpRequest.newBuilder(URI.create(node.url() + "/v1/queries/" + id))
                .PUT(HttpRequest.BodyPublishers.ofString(query))
                .build());
    }

    private HttpResponse<String> send(HttpRequest request) throws IOException, InterruptedException {
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private static void copy(Path from, Path to) throws IOException {
        Folders.delete(to);
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
