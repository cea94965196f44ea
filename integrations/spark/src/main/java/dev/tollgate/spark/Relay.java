package dev.tollgate.spark;

import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One site's relay, or a folder as one query sees it there. */
record Relay(String url, Credentials credentials) implements Serializable {
    private static final int CONNECT_MS = 3000;
    private static final int SILENCE_MS = 30_000;

    /** A folder of one of the query's inputs, along the admitted route to this relay's site. */
    Relay input(String id, int input, String folder) {
        return at("v1/queries/" + id + "/inputs/" + input + "/files/" + folder);
    }

    /** The scratch folder of a site that worked on that input, along the admitted route to the result site. */
    Relay output(String id, int input, String site) {
        return at("v1/queries/" + id + "/outputs/" + input + "/" + site + "/files/" + Settings.SCRATCH);
    }

    Relay at(String path) {
        String encoded = URLEncoder.encode(path, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%2F", "/");
        return new Relay(url.replaceFirst("/?$", "/") + encoded, credentials);
    }

    long length() throws IOException {
        HttpURLConnection connection = send("HEAD", null, SILENCE_MS);
        connection.getInputStream().close();
        return connection.getContentLengthLong();
    }

    void read(long position, byte[] into, int offset, int length) throws IOException {
        String range = "bytes=" + position + "-" + (position + length - 1);
        try (InputStream body = send("GET", range, SILENCE_MS).getInputStream()) {
            if (body.readNBytes(into, offset, length) < length) {
                throw new IOException("The relay's answer to " + url + " was cut short.");
            }
        }
    }

    /** The file appears only once it is whole. */
    void copyTo(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        Path partial = file.resolveSibling(UUID.randomUUID() + ".partial");
        HttpURLConnection connection = send("GET", null, SILENCE_MS);
        try (InputStream body = connection.getInputStream()) {
            if (Files.copy(body, partial) < connection.getContentLengthLong()) {
                throw new IOException("The relay's answer to " + url + " was cut short.");
            }
        }
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }

    byte[] get() throws IOException {
        try (InputStream body = send("GET", null, CONNECT_MS).getInputStream()) {
            return body.readAllBytes();
        }
    }

    boolean isAlive() {
        try {
            at("health").get();
            return true;
        } catch (IOException fault) {
            return false;
        }
    }

    private HttpURLConnection send(String method, @Nullable String range, int timeoutMs) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setConnectTimeout(CONNECT_MS);
        connection.setReadTimeout(timeoutMs);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(method);
        credentials.addTo(connection);
        if (range != null) {
            connection.setRequestProperty("Range", range);
        }
        int status;
        try {
            status = connection.getResponseCode();
        } catch (IOException fault) {
            throw new IOException("The relay did not answer " + url + ": " + fault.getMessage(), fault);
        }
        if (status != (range == null ? 200 : 206)) {
            try (InputStream problem = connection.getErrorStream()) {
                String detail = problem == null ? "" : new String(problem.readNBytes(1000), StandardCharsets.UTF_8);
                throw new IOException("The relay answered " + status + " to " + url + ". " + detail);
            }
        }
        return connection;
    }
}
