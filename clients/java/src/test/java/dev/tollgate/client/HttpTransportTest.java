package dev.tollgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.JksOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real sockets, and no dispatcher, so that a slow answer changes nothing. */
@Timeout(300)
class HttpTransportTest {
    private static final HttpRequest GET = HttpRequest.get("/v1/queries/q");

    @TempDir
    Path folder;

    private VertxLoop loop;
    private HttpTransport transport;

    @AfterEach
    void stop() {
        if (loop != null) {
            loop.close();
        }
    }

    @Test
    void aBatchIsStreamed() {
        try (HttpNode node = new HttpNode()) {
            start(ClientOptions.of(List.of(node.url())));
            byte[] ops = "{\"ops\":[{\"op\":\"get\",\"id\":\"a\"},{\"op\":\"get\",\"id\":\"b\"}]}".getBytes(UTF_8);
            assertThat(send(node.url(), new HttpRequest("POST", "/v1/batch", ops))
                            .lines())
                    .hasSize(2);
        }
    }

    @Test
    void theTokenFollowsItsFile() throws Exception {
        Path file = Files.writeString(folder.resolve("token"), "old\n");
        try (HttpNode node = new HttpNode()) {
            start(ClientOptions.of(List.of(node.url())).withTokenFile(file));
            send(node.url(), GET);
            assertThat(node.authorization).isEqualTo("Bearer old");
            Files.delete(file);
            Files.writeString(file, "new\n");
            while (!node.authorization.equals("Bearer new")) {
                assertThat(node.authorization).isEqualTo("Bearer old");
                Thread.sleep(100);
                send(node.url(), GET);
            }
        }
    }

    @Test
    void theAuthorityFollowsItsFileAndHostNamesAreStillChecked() throws Exception {
        try (HttpNode old = secured("old", "127.0.0.1");
                HttpNode next = secured("next", "127.0.0.1");
                HttpNode misnamed = secured("misnamed", "127.0.0.2")) {
            Path file = Files.writeString(folder.resolve("ca.pem"), certificate("old") + certificate("misnamed"));
            start(ClientOptions.of(List.of(old.url())).withAuthority(file));
            assertThat(send(old.url(), GET)).contains("admit");
            assertThat(isDistrusted(next)).isTrue();
            Files.writeString(file, certificate("old") + certificate("next") + certificate("misnamed"));
            while (isDistrusted(next)) {
                Thread.sleep(100);
            }
            assertThat(isDistrusted(misnamed)).isTrue();
        }
    }

    @Test
    void aRevokedNodeGetsNoTokenEvenOverAnOpenConnection() throws Exception {
        try (HttpNode node = secured("gone", "127.0.0.1")) {
            Path authority = folder.resolve("gone.pem");
            start(ClientOptions.of(List.of(node.url())).withAuthority(authority).withToken("secret"));
            Transport.Connection open = onLoop(() -> transport.connect(node.url()));
            assertThat(onLoop(() -> open.send(GET).compose(Transport.Response::body)))
                    .isNotEmpty();
            revoke(authority);
            while (!isDistrusted(node)) {
                Thread.sleep(100);
            }
            node.authorization = "";
            assertThatThrownBy(() -> onLoop(() -> open.send(GET))).hasMessageContaining("revoked");
            assertThat(isDistrusted(node)).isTrue();
            assertThat(node.authorization).isEmpty();
        }
    }

    @Test
    void aTrustManagerRefusesARevokedServer() throws Exception {
        secured("gone", "127.0.0.1").close();
        Path authority = folder.resolve("gone.pem");
        X509TrustManager before = Trust.read(authority).manager();
        before.checkServerTrusted(before.getAcceptedIssuers(), "UNKNOWN");
        revoke(authority);
        X509TrustManager after = Trust.read(authority).manager();
        assertThatThrownBy(() -> after.checkServerTrusted(before.getAcceptedIssuers(), "UNKNOWN"))
                .hasMessageContaining("revoked");
    }

    @Test
    void aBrokenListOfRevocationsIsNotTakenForAnEmptyOne() throws Exception {
        secured("gone", "127.0.0.1").close();
        Files.writeString(folder.resolve(Revocations.FILE), "{\"sha256\": [\"short\"]}");
        ClientOptions options = ClientOptions.of("https://127.0.0.1:1").withAuthority(folder.resolve("gone.pem"));
        assertThatThrownBy(() -> TollgateClient.connect(options).close()).hasMessageContaining("sha256");
    }

    private void revoke(Path certificate) throws Exception {
        Path list = folder.resolve(Revocations.FILE);
        Documents.write(list, Revocations.read(list).with(certificate, Instant.now()));
    }

    private <T> T onLoop(Supplier<Future<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> step.get().onComplete(result::complete, result::completeExceptionally));
        return result.join();
    }

    private boolean isDistrusted(HttpNode node) {
        try {
            send(node.url(), GET);
            return false;
        } catch (CompletionException failed) {
            NodeState state = new NodeState(node.url(), loop, transport);
            assertThat(state.failed(failed.getCause())).contains("Check the CA file");
            return state.untrusted();
        }
    }

    private void start(ClientOptions options) {
        loop = VertxLoop.start(started -> {
            transport = new HttpTransport(started.context().owner(), options);
            return started;
        });
    }

    private String send(URI node, HttpRequest request) {
        CompletableFuture<String> body = new CompletableFuture<>();
        StringBuilder text = new StringBuilder();
        loop.execute(() -> transport
                .connect(node)
                .compose(connection -> connection
                        .send(request)
                        .compose(response -> response.stream(piece -> text.append(new String(piece, UTF_8))))
                        .andThen(done -> connection.close()))
                .onComplete(done -> body.complete(text.toString()), body::completeExceptionally));
        return body.join();
    }

    private HttpNode secured(String name, String address) throws Exception {
        keytool(name, "-genkeypair", "-keyalg", "EC", "-dname", "CN=" + name, "-ext", "san=ip:" + address);
        keytool(name, "-exportcert", "-rfc", "-file", name + ".pem");
        return new HttpNode(new HttpServerOptions()
                .setSsl(true)
                .setKeyCertOptions(new JksOptions()
                        .setPath(folder.resolve(name + ".p12").toString())
                        .setPassword("secret")));
    }

    private String certificate(String name) throws IOException {
        return Files.readString(folder.resolve(name + ".pem"));
    }

    private void keytool(String name, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                name + ".p12",
                "-storepass",
                "secret"));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
