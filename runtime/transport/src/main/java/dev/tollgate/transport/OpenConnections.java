package dev.tollgate.transport;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS judges a certificate once, at a full handshake, and a connection may then last for months. So every open connection
 * is listed here, and judged again whenever the revocations, the authorities or the peers change.
 */
public final class OpenConnections {
    private static final Logger LOG = LoggerFactory.getLogger(OpenConnections.class);

    /** How a connection came about, which decides what is asked of its other end. */
    enum Kind {
        ACCEPTED,
        DIALLED,

        /** By a mesh, which opens a successor before it closes a connection of a removed authority. */
        REPLACEABLE
    }

    /**
     * The certificates that a connection began with.
     *
     * @param theirs empty for a client that shows none
     */
    record Ends(Kind kind, X509Certificate ours, List<X509Certificate> theirs) {}

    private record Open(Ends ends, Runnable close) {}

    private final Tls tls;
    private final Map<SSLEngine, Open> open = new ConcurrentHashMap<>();
    private volatile long closedAtMs = Long.MIN_VALUE;

    OpenConnections(Tls tls) {
        this.tls = tls;
    }

    /**
     * Call it as a handshake succeeds, and {@link #remove} once the connection has closed. {@code close} may run on any
     * thread. It runs at once if the connection is unwelcome already, as one that resumes a session may be.
     */
    public void add(SSLEngine engine, Runnable close) {
        add(engine, Kind.DIALLED, close);
    }

    void add(SSLEngine engine, Kind ifDialled, Runnable close) {
        Kind kind = engine.getUseClientMode() ? ifDialled : Kind.ACCEPTED;
        Ends ends = new Ends(kind, tls.material().chain()[0], chainOfPeer(engine));
        // It is listed before it is judged, so that no change can fall between the two.
        open.put(engine, new Open(ends, close));
        if (!isWelcome(ends)) {
            close(engine);
        }
    }

    public void remove(SSLEngine engine) {
        open.remove(engine);
    }

    /** It is {@link Long#MAX_VALUE} if no connection has ever been unwelcome. */
    public long millisSinceItClosedOne() {
        long atMs = closedAtMs;
        return atMs == Long.MIN_VALUE ? Long.MAX_VALUE : Monotonic.millis() - atMs;
    }

    /** Thousands may share their ends, and each verdict verifies a signature. */
    void closeUnwelcome() {
        Map<Ends, Boolean> verdicts = new HashMap<>();
        open.forEach((engine, connection) -> {
            if (!verdicts.computeIfAbsent(connection.ends, this::isWelcome)) {
                close(engine);
            }
        });
    }

    private void close(SSLEngine engine) {
        Open connection = open.remove(engine);
        if (connection != null) {
            closedAtMs = Monotonic.millis();
            connection.close.run();
        }
    }

    private boolean isWelcome(Ends ends) {
        try {
            tls.check(ends);
            return true;
        } catch (CertificateException unwelcome) {
            LOG.info("Closing a connection: {}", unwelcome.getMessage());
            return false;
        }
    }

    private static List<X509Certificate> chainOfPeer(SSLEngine engine) {
        try {
            return Arrays.stream(engine.getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (SSLPeerUnverifiedException anonymous) {
            return List.of();
        }
    }
}
