package dev.tollgate.client;

import dev.tollgate.formats.Revocations;
import dev.tollgate.model.InvalidInputException;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** HTTP to the nodes, with the token, the trusted authority and its revocations. It follows their files, so all can be replaced. */
final class HttpTransport implements Transport {
    private static final int CONNECT_TIMEOUT_MS = 10_000;
    private static final long REREAD_MS = 1000;

    private final Vertx vertx;
    private final ClientOptions options;
    private final HttpClientAgent http;
    private volatile @Nullable String token;
    private volatile @Nullable PemTrustOptions trust;
    private volatile @Nullable Revocations revoked;
    private boolean rereading;

    HttpTransport(Vertx vertx, ClientOptions options) {
        this.vertx = vertx;
        this.options = options;
        token = options.token();
        if (options.authority() != null) {
            readTrust(options.authority());
            readRevocations(options.authority());
        }
        http = vertx.createHttpClient(new HttpClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MS));
        if (options.authority() != null || options.tokenFile() != null) {
            vertx.setPeriodic(REREAD_MS, timer -> reread());
        }
    }

    @Override
    public Future<Connection> connect(URI node) {
        boolean tls = node.getScheme().equals("https");
        HttpConnectOptions target = new HttpConnectOptions()
                .setSsl(tls)
                .setHost(node.getHost())
                .setPort(node.getPort() >= 0 ? node.getPort() : tls ? 443 : 80);
        PemTrustOptions trusted = trust;
        if (tls && trusted != null) {
            target.setSslOptions(
                    new ClientSSLOptions().setTrustOptions(trusted).setHostnameVerificationAlgorithm("HTTPS"));
        }
        return http.connect(target).map(opened -> new Opened(node, opened));
    }

    /** Off the loop, so that a slow disk delays no renewal. A file that is being replaced leaves the last in force. */
    private void reread() {
        if (rereading) {
            return;
        }
        rereading = true;
        Path tokenFile = options.tokenFile();
        Path authority = options.authority();
        Future.join(
                        // A pipe can be read only once.
                        vertx.executeBlocking(
                                () -> tokenFile != null && Files.isRegularFile(tokenFile) && readToken(tokenFile),
                                false),
                        vertx.executeBlocking(
                                () -> authority != null && Files.isRegularFile(authority) && readTrust(authority),
                                false),
                        vertx.executeBlocking(() -> authority != null && readRevocations(authority), false))
                .onComplete(done -> rereading = false);
    }

    private boolean readToken(Path file) throws IOException {
        String fresh = options.withTokenFile(file).token();
        if (fresh != null) {
            token = fresh;
        }
        return fresh != null;
    }

    private boolean readTrust(Path authority) {
        try {
            PemTrustOptions fresh = new PemTrustOptions().addCertValue(Buffer.buffer(Files.readAllBytes(authority)));
            PemTrustOptions last = trust;
            if (last != null && last.getCertValues().equals(fresh.getCertValues())) {
                return false;
            }
            fresh.loadKeyStore(vertx);
            trust = fresh;
            return true;
        } catch (Exception unusable) {
            throw new InvalidInputException(
                    "ca", authority + " cannot be read as PEM certificates: " + unusable.getMessage());
        }
    }

    private boolean readRevocations(Path authority) {
        Path file = authority.resolveSibling(Revocations.FILE);
        try {
            Revocations fresh = Revocations.read(file);
            boolean changed = !fresh.equals(revoked);
            if (changed) {
                revoked = fresh;
            }
            return changed;
        } catch (IOException unreadable) {
            throw new InvalidInputException("ca", file + " cannot be read: " + unreadable.getMessage());
        }
    }

    private final class Opened implements Connection {
        private final String basePath;
        private final HttpClientConnection connection;
        private @Nullable Revocations passed;

        Opened(URI node, HttpClientConnection connection) {
            basePath = node.getRawPath().replaceFirst("/$", "");
            this.connection = connection;
            // Failures reach whoever uses the connection through its request.
            connection.exceptionHandler(fault -> {});
        }

        @Override
        public Future<Response> send(HttpRequest request) {
            try {
                checkNotRevoked();
            } catch (CertificateException | SSLPeerUnverifiedException distrusted) {
                connection.close();
                return Future.failedFuture(distrusted);
            }
            RequestOptions head = new RequestOptions()
                    .setMethod(HttpMethod.valueOf(request.method()))
                    .setURI(basePath + request.path())
                    .putHeader("Content-Type", "application/json")
                    .putHeader("Accept", STREAMED + ", application/json");
            String bearer = token;
            if (bearer != null) {
                head.putHeader("Authorization", "Bearer " + bearer);
            }
            // Failures arrive through the response.
            return connection
                    .request(head)
                    .compose(open -> open.exceptionHandler(fault -> {}).send(Buffer.buffer(request.body())))
                    .map(Received::new);
        }

        /** A handshake's check would miss connections that are open already, and sessions that are resumed. */
        @SuppressWarnings("ReferenceEquality") // The list is replaced only when it changes.
        private void checkNotRevoked() throws CertificateException, SSLPeerUnverifiedException {
            Revocations latest = revoked;
            if (latest != null && latest != passed && connection.isSsl()) {
                latest.check((X509Certificate) connection.peerCertificates().get(0));
                passed = latest;
            }
        }

        @Override
        public void onClosed(Runnable listener) {
            connection.closeHandler(gone -> listener.run());
        }

        @Override
        public void close() {
            connection.close();
        }
    }

    private record Received(HttpClientResponse response) implements Response {
        @Override
        public int status() {
            return response.statusCode();
        }

        @Override
        public @Nullable String header(String name) {
            return response.getHeader(name);
        }

        @Override
        public Future<byte[]> body() {
            return response.body().map(Buffer::getBytes);
        }

        @Override
        public Future<?> stream(Consumer<byte[]> pieces) {
            return response.handler(piece -> pieces.accept(piece.getBytes())).end();
        }
    }
}
