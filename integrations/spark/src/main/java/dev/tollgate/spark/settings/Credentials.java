package dev.tollgate.spark.settings;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Trust;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.io.Serializable;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** The paths of two files that every host has, so that the token itself is in no setting and no task. */
public record Credentials(
        @Nullable String tokenFile, @Nullable String caFile) implements Serializable {
    /** By the files' contents, which change when the authority is replaced or a relay is revoked. Connections are reused only under one factory. */
    private static final Map<Trust, SSLSocketFactory> FACTORIES = new ConcurrentHashMap<>();

    private @Nullable String token() throws IOException {
        return tokenFile == null ? null : Files.readString(Path.of(tokenFile)).strip();
    }

    public ClientOptions clientOptions(List<URI> urls) throws IOException {
        ClientOptions options = ClientOptions.of(urls);
        return (tokenFile == null ? options : options.withTokenFile(Path.of(tokenFile)))
                .withAuthority(caFile == null ? null : Path.of(caFile));
    }

    public void addTo(HttpURLConnection connection) throws IOException {
        String token = token();
        if (connection instanceof HttpsURLConnection secure) {
            if (caFile != null) {
                secure.setSSLSocketFactory(trusting(caFile));
            }
        } else if (token != null
                && !InetAddress.getByName(connection.getURL().getHost()).isLoopbackAddress()) {
            throw new IOException("That would send the token unencrypted. Use https.");
        }
        if (token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
    }

    private static SSLSocketFactory trusting(String file) {
        try {
            return FACTORIES.computeIfAbsent(Trust.read(Path.of(file)), trust -> trusting(file, trust));
        } catch (IOException | InvalidInputException fault) {
            throw unreadable(file, fault);
        }
    }

    private static SSLSocketFactory trusting(String file, Trust trust) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {trust.manager()}, null);
            return context.getSocketFactory();
        } catch (IOException | GeneralSecurityException fault) {
            throw unreadable(file, fault);
        }
    }

    private static PlacementException unreadable(String file, Exception fault) {
        return new PlacementException("Cannot read the authority in " + file + ": " + fault, fault);
    }
}
