package dev.tollgate.transport;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Leaves every check to the latest authorities and revocations. A caller must also be one of the expected peers. */
final class CurrentTrust extends X509ExtendedTrustManager {
    /** Throws for a caller that is not expected. */
    interface Callers {
        void check(X509Certificate caller) throws CertificateException;
    }

    private final Supplier<Tls.Material> latest;
    private volatile Callers callers = caller -> {};

    CurrentTrust(Supplier<Tls.Material> latest) {
        this.latest = latest;
    }

    void expect(Callers expected) {
        callers = expected;
    }

    /** All that is asked of a caller, but for its chain. */
    void checkWelcome(X509Certificate caller) throws CertificateException {
        latest.get().revoked().check(caller);
        callers.check(caller);
    }

    private X509ExtendedTrustManager judgeOfCaller(X509Certificate[] chain) throws CertificateException {
        checkWelcome(chain[0]);
        return latest.get().authorities().judgeOf(chain);
    }

    private X509ExtendedTrustManager judgeOfServer(X509Certificate[] chain) throws CertificateException {
        latest.get().revoked().check(chain[0]);
        return latest.get().authorities().judgeOf(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        judgeOfCaller(chain).checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        judgeOfCaller(chain).checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        judgeOfCaller(chain).checkClientTrusted(chain, authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        judgeOfServer(chain).checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        judgeOfServer(chain).checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        judgeOfServer(chain).checkServerTrusted(chain, authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return latest.get().authorities().certificates();
    }
}
