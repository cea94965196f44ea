package dev.tollgate.transport;

import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Date;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** The authorities that a node trusts. */
final class Authorities {
    private final KeyStore store;
    private final X509ExtendedTrustManager today;

    Authorities(KeyStore store) throws GeneralSecurityException {
        this.store = store;
        today = judgeOn(null);
    }

    X509Certificate[] certificates() {
        return today.getAcceptedIssuers();
    }

    /** A chain that seems to come from the future shows only that a clock is wrong, so it is judged as of its issue. */
    X509ExtendedTrustManager judgeOf(X509Certificate[] chain) throws CertificateException {
        Instant issued = Arrays.stream(chain)
                .map(link -> link.getNotBefore().toInstant())
                .max(Comparator.naturalOrder())
                .orElseThrow();
        try {
            return issued.isAfter(Instant.now()) ? judgeOn(Date.from(issued)) : today;
        } catch (GeneralSecurityException fault) {
            throw new CertificateException(fault);
        }
    }

    private X509ExtendedTrustManager judgeOn(@Nullable Date date) throws GeneralSecurityException {
        PKIXBuilderParameters parameters = new PKIXBuilderParameters(store, new X509CertSelector());
        parameters.setRevocationEnabled(false);
        parameters.setDate(date);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(new CertPathTrustManagerParameters(parameters));
        return (X509ExtendedTrustManager) trust.getTrustManagers()[0];
    }
}
