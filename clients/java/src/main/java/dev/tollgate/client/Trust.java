package dev.tollgate.client;

import dev.tollgate.formats.Revocations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Which servers may be sent a token: those that an authority has signed, unless the list beside its file revokes them. */
public record Trust(String authorityPem, Revocations revoked) {
    public static Trust read(Path authority) throws IOException {
        return new Trust(
                Files.readString(authority, StandardCharsets.ISO_8859_1),
                Revocations.read(authority.resolveSibling(Revocations.FILE)));
    }

    /** The JDK adds its check of the host's name to such a manager. */
    public X509TrustManager manager() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        var pem = new ByteArrayInputStream(authorityPem.getBytes(StandardCharsets.ISO_8859_1));
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
            store.setCertificateEntry("authority" + store.size(), each);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return new Manager((X509TrustManager) factory.getTrustManagers()[0], revoked);
    }

    private record Manager(X509TrustManager authorities, Revocations revoked) implements X509TrustManager {
        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            authorities.checkServerTrusted(chain, authType);
            revoked.check(chain[0]);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("A client has no callers.");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return authorities.getAcceptedIssuers();
        }
    }
}
