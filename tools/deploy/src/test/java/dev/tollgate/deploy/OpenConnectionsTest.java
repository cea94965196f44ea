package dev.tollgate.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers and clients as relays, workers and the HTTP front secure theirs. Each node has a folder, and so its own list. */
@Timeout(30)
class OpenConnectionsTest {
    @TempDir
    Path root;

    private final EventLoops loops = new EventLoops();
    private final List<Tls> nodes = new ArrayList<>();
    private final AtomicInteger requests = new AtomicInteger();

    /** Vert.x closes the connections of a client that is garbage. */
    private final List<HttpClient> clients = new ArrayList<>();

    private Authority authority;

    @BeforeEach
    void found() throws Exception {
        authority = Authority.create();
    }

    @AfterEach
    void stop() {
        loops.close();
        nodes.forEach(Tls::close);
    }

    @Test
    void aServerClosesTheConnectionOfARevokedCallerAndNoOther() throws Exception {
        int port = serve(node("a-relay-1"), ClientAuth.REQUIRED);
        CompletableFuture<?> revoked = open(client(node("b-relay-1")), port);
        HttpClient sound = client(node("c-relay-1"));
        CompletableFuture<?> kept = open(sound, port);

        revoke("b-relay-1", "a-relay-1");

        revoked.get();
        assertThat(open(sound, port)).isNotDone();
        assertThat(kept).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(strings = {"node.pem", "node.key", "authority.pem"})
    void aBrokenFileHoldsBackNoRevocation(String broken) throws Exception {
        Tls server = node("a-relay-1");
        int port = serve(server, ClientAuth.REQUIRED);
        CompletableFuture<?> revoked = open(client(node("b-relay-1")), port);
        breakFile(server, "a-relay-1/" + broken);

        revoke("b-relay-1", "a-relay-1");

        revoked.get();
        assertThat(open(client(node("c-relay-1")), port)).isNotDone();
        assertThat(server.stale()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"revoked.json", "authority.pem"})
    void aBrokenFileHoldsBackNoRenewalAndUndoesNoRevocation(String broken) throws Exception {
        Tls server = node("a-relay-1");
        int port = serve(server, ClientAuth.REQUIRED);
        HttpClient caller = client(node("b-relay-1"));
        CompletableFuture<?> revoked = open(caller, port);
        revoke("b-relay-1", "a-relay-1");
        revoked.get();
        breakFile(server, "a-relay-1/" + broken);

        renew(server, "a-relay-1");

        assertThatThrownBy(() -> open(caller, port)).isInstanceOf(Exception.class);
        assertThat(open(client(node("c-relay-1")), port)).isNotDone();
    }

    @Test
    void aBrokenCertificateHoldsBackNoRemovalOfAnAuthority() throws Exception {
        String old = authority.identity().certificate();
        Tls caller = node("b-relay-1");
        authority = Authority.create();
        String both = old + authority.identity().certificate();
        Tls server = node("a-relay-1");
        for (String name : List.of("a-relay-1", "b-relay-1")) {
            Files.writeString(root.resolve(name + "/authority.pem"), both);
        }
        while (Stream.of(server, caller).anyMatch(tls -> tls.trustManager().getAcceptedIssuers().length < 2)) {
            Thread.sleep(20);
        }
        CompletableFuture<?> connection = open(client(caller), serve(server, ClientAuth.REQUIRED));
        breakFile(server, "a-relay-1/node.pem");

        Files.writeString(
                root.resolve("a-relay-1/authority.pem"), authority.identity().certificate());

        connection.get();
    }

    private void breakFile(Tls tls, String file) throws Exception {
        Files.writeString(root.resolve(file), "cut short");
        while (!tls.stale()) {
            Thread.sleep(20);
        }
    }

    @Test
    void aClientClosesItsConnectionToARevokedServerAndReachesItsNewCertificate() throws Exception {
        Tls server = node("a-agent-1");
        int port = serve(server, ClientAuth.NONE);
        HttpClient client = client(node("a-relay-1"));
        CompletableFuture<?> connection = open(client, port);

        revoke("a-agent-1", "a-relay-1");
        connection.get();

        renew(server, "a-agent-1");
        assertThat(open(client, port)).isNotDone();
    }

    @Test
    void aCallerWhoseKeyWasReplacedGetsInAgain() throws Exception {
        int port = serve(node("a-relay-1"), ClientAuth.REQUIRED);
        Tls caller = node("b-relay-1");
        HttpClient client = client(caller);
        CompletableFuture<?> connection = open(client, port);

        revoke("b-relay-1", "a-relay-1");
        connection.get();

        renew(caller, "b-relay-1");
        assertThat(open(client, port)).isNotDone();
    }

    @Test
    void aNodeClosesWhatItsOwnRevokedCertificateBeganButARenewalClosesNothing() throws Exception {
        Tls server = node("a-agent-1");
        int port = serve(server, ClientAuth.NONE);
        HttpClient client = client(node("client"));
        CompletableFuture<?> renewed = open(client, port);
        renew(server, "a-agent-1");
        CompletableFuture<?> revoked = open(client, port);
        assertThat(renewed).isNotDone();

        revoke("a-agent-1", "a-agent-1");
        renew(server, "a-agent-1");

        revoked.get();
        assertThat(open(client, port)).isNotDone();
    }

    @Test
    void aCallerThatIsNoLongerAPeerLosesItsConnection() throws Exception {
        Tls server = node("a-relay-1");
        CompletableFuture<?> connection = open(client(node("b-relay-1")), serve(server, ClientAuth.REQUIRED));
        server.expectCallers(List.of());
        connection.get();
    }

    @Test
    void aRemovedAuthorityLosesItsConnections() throws Exception {
        Tls server = node("a-relay-1");
        CompletableFuture<?> connection = open(client(node("b-relay-1")), serve(server, ClientAuth.REQUIRED));
        authority = Authority.create();
        Files.writeString(
                root.resolve("a-relay-1/authority.pem"), authority.identity().certificate());
        renew(server, "a-relay-1");
        connection.get();
    }

    /** The JDK's client resumes sessions, and no certificate is verified then. */
    @Test
    void aRevokedCallerCannotResumeItsSession() throws Exception {
        int port = serve(node("a-relay-1"), ClientAuth.REQUIRED);
        Tls caller = node("b-relay-1");
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(new KeyManager[] {caller.keyManager()}, new TrustManager[] {caller.trustManager()}, null);
        assertThat(isAnswered(context, port)).isTrue();
        CompletableFuture<?> witness = open(client(caller), port);

        revoke("b-relay-1", "a-relay-1");
        witness.get();

        int before = requests.get();
        assertThat(isAnswered(context, port)).isFalse();
        assertThat(open(client(node("c-relay-1")), port)).isNotDone();
        assertThat(requests).hasValue(before + 1);
    }

    private static boolean isAnswered(SSLContext context, int port) {
        try (Socket socket = context.getSocketFactory().createSocket("127.0.0.1", port)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            return socket.getInputStream().read() >= 0;
        } catch (IOException refused) {
            return false;
        }
    }

    /** It begins each answer, and never ends it. */
    private int serve(Tls tls, ClientAuth auth) {
        HttpServerOptions options = new HttpServerOptions().setClientAuth(auth);
        tls.secure(options);
        return loops.vertx()
                .createHttpServer(options)
                .requestHandler(request -> {
                    requests.incrementAndGet();
                    request.response().setChunked(true).write("begun");
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    private HttpClient client(Tls tls) {
        HttpClientOptions options = new HttpClientOptions();
        tls.secure(options);
        HttpClient client = loops.vertx().createHttpClient(options);
        clients.add(client);
        return client;
    }

    /** Returns once a new connection has been answered. The result completes when that closes. */
    private static CompletableFuture<?> open(HttpClient client, int port) {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        client.request(HttpMethod.GET, port, "127.0.0.1", "/")
                .compose(request -> {
                    request.connection().closeHandler(closed::complete);
                    return request.send();
                })
                .await();
        return closed;
    }

    private Tls node(String name) throws Exception {
        Path folder = Files.createDirectory(root.resolve(name));
        issue(name);
        Tls tls = new Tls(new NodeConfig.Security(
                Files.writeString(
                                folder.resolve("authority.pem"),
                                authority.identity().certificate())
                        .toString(),
                folder.resolve("node.pem").toString(),
                folder.resolve("node.key").toString(),
                "unused"));
        nodes.add(tls);
        return tls;
    }

    private void renew(Tls tls, String name) throws Exception {
        String before = tls.keyManager().chooseEngineServerAlias("EC", null, null);
        issue(name);
        while (before.equals(tls.keyManager().chooseEngineServerAlias("EC", null, null))) {
            Thread.sleep(20);
        }
    }

    private void issue(String name) throws Exception {
        Authority.Identity identity = authority.issue(name, List.of("127.0.0.1"));
        Files.writeString(root.resolve(name + "/node.pem"), identity.certificate());
        Files.writeString(root.resolve(name + "/node.key"), identity.key());
    }

    private void revoke(String name, String at) throws Exception {
        Path list = root.resolve(at).resolve(Revocations.FILE);
        Documents.write(list, Revocations.read(list).with(root.resolve(name + "/node.pem"), Instant.EPOCH));
    }
}
