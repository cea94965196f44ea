package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.ops;
import static dev.tollgate.server.Calls.query;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ports.Ports;
import dev.tollgate.testing.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** HTTP as proxies and unusual clients speak it. */
@Timeout(60)
class WireTest {
    private static final Path NGINX = Path.of("/usr/sbin/nginx");

    private final ScriptedReplica leader = new ScriptedReplica("eu");
    private Nodes nodes;
    private Calls node;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        nodes = new Nodes(folder).replica("eu", "fra", "eu");
        nodes.start(leader, "eu");
        node = new Calls(nodes.url("eu"));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void theTargetAndTheHostAreReadAsTheRfcSays() throws Exception {
        assertThat(statusOf("GET " + node.url() + "/v1/queries/q@fra?timeout_s=5 HTTP/1.1", "Host: other.test"))
                .isEqualTo(200);
        assertThat(statusOf("GET HTTP://localhost HTTP/1.1", "Host: localhost")).isEqualTo(200);
        assertThat(statusOf("GET http://other.test/ HTTP/1.1", "Host: localhost"))
                .isEqualTo(403);
        assertThat(statusOf("GET http://user@localhost/ HTTP/1.1", "Host: localhost"))
                .isEqualTo(400);
        assertThat(statusOf("GET / HTTP/1.1")).isEqualTo(400);
        assertThat(statusOf("GET / HTTP/1.1", "Host: localhost", "Host: localhost"))
                .isEqualTo(400);
        assertThat(statusOf("GET / HTTP/1.1", "Host: local host")).isEqualTo(400);
        assertThat(statusOf("GET / HTTP/1.1", "Host: %")).isEqualTo(400);
        assertThat(statusOf("GET / HTTP/1.0")).isEqualTo(200);
    }

    @Test
    void whatWouldBeIgnoredIsRefused() {
        for (String path : List.of("/v1/queries/q@fra/renew", "/v1/queries/q@fra/cancel", "/v1/cells/us/fence")) {
            assertThat(node.post(path, "{\"lease_s\": 600}").status()).as(path).isEqualTo(400);
        }
        assertThat(node.get("/v1/queries/q@fra?timeout=5").at("/field")).isEqualTo("timeout");
        assertThat(node.get("/v1/events?cell=eu&after=1&after=2").at("/field")).isEqualTo("after");
        assertThat(leader.requests).hasValue(0);
        assertThat(node.post("/v1/queries/q@fra/renew", " {}\n").status()).isEqualTo(200);
    }

    @Test
    void anIdOfDotsIsNotMadeButAStoredOneStillAnswers() throws Exception {
        nodes.replica("us", "iad", "us");
        ScriptedReplica other = new ScriptedReplica("us");
        nodes.start(other, "us");
        Calls both = new Calls(nodes.url("us"));
        for (String id : List.of(".", "..")) {
            for (ScriptedReplica home : List.of(leader, other)) {
                home.answers = request -> request instanceof Request.Get ? new Answer.Unknown(id) : null;
            }
            assertThat(both.batch(op("submit", id), op("cancel", id), op("get", id))
                            .statuses())
                    .containsExactly(400, 400, 404);
            leader.answers = other.answers = request -> null;
            assertThat(both.batch(op("submit", id), op("cancel", id)).statuses())
                    .containsOnly(200);
        }
        assertThat(node.put("/v1/queries/..@fra", query("")).status()).isEqualTo(200);
    }

    @Test
    void livenessNeedsNoCell() {
        leader.leader = null;
        assertThat(node.get("/live").at("/status")).isEqualTo("alive");
        assertThat(leader.requests).hasValue(0);
    }

    @Test
    void behindADefaultNginxAQuickResultDoesNotWaitForASlowOne(@TempDir Path folder) throws Exception {
        Programs.require(Files.isExecutable(NGINX), "nginx");
        String address = Ports.freeAddress();
        Files.writeString(folder.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; events {}
                http {
                  access_log off; client_body_temp_path t; proxy_temp_path t;
                  fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
                  server { listen %s; location / { proxy_pass %s; } }
                }""".formatted(address, node.url()));
        Process nginx =
                new ProcessBuilder(NGINX.toString(), "-p", folder.toString(), "-c", "nginx.conf", "-e", "log").start();
        try {
            Calls proxy = new Calls("http://" + address).with("Accept", "application/x-ndjson");
            Nodes.await(() -> proxy.send("GET", "/", "")
                    .handle((reply, fault) -> fault == null)
                    .get());
            leader.holds = request -> request instanceof Request.Submit;
            String batch = ops(Stream.of(op("submit", "slow@fra"), op("renew", "quick@fra")));
            Iterator<String> lines = proxy.client()
                    .send(
                            proxy.request("POST", "/v1/batch?timeout_s=300", BodyPublishers.ofString(batch)),
                            BodyHandlers.ofLines())
                    .body()
                    .iterator();
            assertThat(lines.next()).startsWith("{\"index\":1,\"status\":200");
            leader.held.take().reply().accept(ScriptedReplica.admission("slow@fra"));
            assertThat(lines.next()).startsWith("{\"index\":0,\"status\":200");
            assertThat(lines.hasNext()).isFalse();
        } finally {
            nginx.destroyForcibly().waitFor();
        }
    }

    @Test
    void aStreamEndsOverHttp10AndWhatCannotBeParsedGetsDetails() throws Exception {
        leader.holds = Request.Submit.class::isInstance;
        String batch = ops(Stream.of(op("submit", "slow@fra"), op("renew", "quick@fra")));
        try (Socket socket = send(
                "POST /v1/batch?timeout_s=60 HTTP/1.0\r\nConnection: keep-alive\r\nAccept: application/x-ndjson\r\nContent-Length: "
                        + batch.length() + "\r\n\r\n" + batch)) {
            assertThat(socket.getInputStream().read()).isPositive();
            leader.held.take().reply().accept(ScriptedReplica.admission("slow@fra"));
            assertThat(socket.getInputStream().readAllBytes()).asString().contains("\"index\":0", "\"index\":1");
        }
        try (Socket socket = send("GET /live HTTP/1.1\r\nContent-Length: x\r\n\r\n")) {
            assertThat(socket.getInputStream().readAllBytes()).asString().contains(" 400 ", "problem+json");
        }
    }

    private Socket send(String request) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(node.url()).getPort());
        socket.setSoTimeout(50_000);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private int statusOf(String... head) throws Exception {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(node.url()).getPort())) {
            socket.getOutputStream().write((String.join("\r\n", head) + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), 9, 3, StandardCharsets.UTF_8));
        }
    }
}
