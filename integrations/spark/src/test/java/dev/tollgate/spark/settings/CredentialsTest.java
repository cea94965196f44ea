package dev.tollgate.spark.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @Test
    void aConnectionTrustsWhatTheAuthoritysFileHoldsNow(@TempDir Path folder) throws Exception {
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init((KeyStore) null);
        var authorities = ((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers();
        Path file = Files.write(folder.resolve("authority"), authorities[0].getEncoded());
        SSLSocketFactory first = factoryFor(file);
        assertThat(factoryFor(file)).isSameAs(first);
        Files.write(file, authorities[1].getEncoded());
        assertThat(factoryFor(file)).isNotSameAs(first);
    }

    /** It never connects. */
    private static SSLSocketFactory factoryFor(Path authority) throws IOException {
        var connection =
                (HttpsURLConnection) URI.create("https://127.0.0.1").toURL().openConnection();
        new Credentials(null, authority.toString()).addTo(connection);
        return connection.getSSLSocketFactory();
    }
}
