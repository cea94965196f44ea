package dev.tollgate.transport;

import dev.tollgate.formats.Revocations;
import io.vertx.core.Vertx;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.TCPSSLOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** A node's certificate and the authorities that it trusts. Connections follow the files, open ones too. */
public final class Tls implements AutoCloseable {
    /** One version of the files. */
    record Material(PrivateKey key, X509Certificate[] chain, Authorities authorities, Revocations revoked) {}

    private static final long CHECK_DATE_MS = 500;
    private static final int HANDSHAKES_PER_CORE = 200;

    private final TlsFiles files;
    private final Watched<Material> watch;
    private final X509ExtendedKeyManager keyManager;
    private final CurrentTrust trustManager;
    private final OpenConnections connections = new OpenConnections(this);
    private volatile Collection<NodeConfig.Peer> dialledBack = List.of();

    public Tls(NodeConfig.Security security) throws IOException {
        files = new TlsFiles(security);
        keyManager = new CurrentKey(files::inForce, Integer.MAX_VALUE, Monotonic::millis);
        trustManager = new CurrentTrust(files::inForce);
        watch = new Watched<>(files.paths(), () -> files.read(connections::closeUnwelcome));
    }

    /** From now on, only these may call with a certificate. Until the first call, any certificate of the authorities may. */
    public void expectCallers(Collection<NodeConfig.Peer> peers) {
        expect(caller -> NodeCertificates.checkIsOneOf(caller, peers));
    }

    /** The same, and also those whose certificates bear one of these names, at any host. */
    public void expectCallers(Collection<NodeConfig.Peer> peers, Pattern names) {
        expect(caller -> {
            if (!names.matcher(NodeCertificates.name(caller)).matches()) {
                NodeCertificates.checkIsOneOf(caller, peers);
            }
        });
    }

    /** The same, for a port that dials each caller back: that checks the host of a certificate with no node's name. */
    public void expectCallersByName(Collection<NodeConfig.Peer> peers) {
        dialledBack = peers;
        expect(caller -> {
            if (NodeCertificates.bearsANodesName(caller)) {
                NodeCertificates.checkIsOneOf(caller, peers);
            }
        });
    }

    /** For a call at such a port that is not dialled back. It throws unless the certificate names a peer's host. */
    public void checkHostOf(X509Certificate caller) throws CertificateException {
        NodeCertificates.checkIsOneOf(caller, dialledBack);
    }

    private void expect(CurrentTrust.Callers callers) {
        trustManager.expect(callers);
        connections.closeUnwelcome();
    }

    /** For connections that {@link #secure} does not make. */
    public OpenConnections connections() {
        return connections;
    }

    /** Throws if an open connection must end. */
    void check(OpenConnections.Ends ends) throws CertificateException {
        Material now = files.inForce();
        // Clients read no list of revocations, so the node ends their connections as soon as it can offer them better.
        if (!ends.ours().equals(now.chain()[0])) {
            now.revoked().check(ends.ours());
        }
        if (ends.theirs().isEmpty()) {
            return;
        }
        X509Certificate[] chain = ends.theirs().toArray(X509Certificate[]::new);
        if (ends.kind() == OpenConnections.Kind.ACCEPTED) {
            trustManager.checkWelcome(chain[0]);
        } else {
            now.revoked().check(chain[0]);
        }
        if (ends.kind() != OpenConnections.Kind.REPLACEABLE) {
            checkChain(now.authorities(), chain);
        }
    }

    /** Tells, each time it is asked, whether a trusted authority vouches for the chain. It verifies once for each version of the files. */
    BooleanSupplier trustIn(X509Certificate[] chain) {
        AtomicReference<Authorities> asked = new AtomicReference<>();
        return () -> {
            Authorities now = files.inForce().authorities();
            try {
                if (!now.equals(asked.get())) {
                    checkChain(now, chain);
                    asked.set(now);
                }
                return true;
            } catch (CertificateException untrusted) {
                return false;
            }
        };
    }

    /** The version of the files that is in force. */
    Material material() {
        return files.inForce();
    }

    /** Every node's certificate is also a client's, so this serves for both ends. */
    static void checkChain(Authorities authorities, X509Certificate[] chain) throws CertificateException {
        authorities
                .judgeOf(chain)
                .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
    }

    /** A node by whose date its own certificate has expired would refuse its peers' too, and take them for dead. */
    public void failOnceExpired(Vertx vertx, CompletableFuture<?> running) {
        vertx.setPeriodic(CHECK_DATE_MS, timer -> {
            try {
                checkDate(material().chain()[0]);
            } catch (IOException expired) {
                running.completeExceptionally(expired);
            }
        });
    }

    static void checkDate(X509Certificate own) throws IOException {
        Instant expiry = own.getNotAfter().toInstant();
        if (Instant.now().isAfter(expiry)) {
            throw new IOException("This machine's date is " + Instant.now() + ", and the node's certificate expired at "
                    + expiry + ". Correct the date, or renew the certificate.");
        }
    }

    public X509ExtendedKeyManager keyManager() {
        return keyManager;
    }

    public X509ExtendedTrustManager trustManager() {
        return trustManager;
    }

    public Instant expiry() {
        return files.inForce().chain()[0].getNotAfter().toInstant();
    }

    /** Whether the files hold a change that was refused. */
    public boolean stale() {
        return watch.stale();
    }

    /** Turns TLS on in a server's or a client's options. */
    public void secure(TCPSSLOptions options) {
        secure(options, OpenConnections.Kind.DIALLED);
    }

    void secure(TCPSSLOptions options, OpenConnections.Kind ifDialled) {
        options.setSsl(true)
                .setSslEngineOptions(new ListingEngineOptions(connections, ifDialled))
                .setEnabledSecureTransportProtocols(Set.of("TLSv1.3", "TLSv1.2"))
                .setKeyCertOptions(KeyCertOptions.wrap(keyManager))
                .setTrustOptions(TrustOptions.wrap(trustManager));
    }

    /** The same, for a server that anyone may dial: past a rate, handshakes are refused before anything is signed. */
    public void secureForClients(TCPSSLOptions options) {
        secure(options);
        int perSecond = HANDSHAKES_PER_CORE * Runtime.getRuntime().availableProcessors();
        options.setKeyCertOptions(KeyCertOptions.wrap(new CurrentKey(files::inForce, perSecond, Monotonic::millis)));
    }

    @Override
    public void close() {
        watch.close();
    }
}
