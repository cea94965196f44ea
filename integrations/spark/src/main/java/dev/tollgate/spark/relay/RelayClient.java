package dev.tollgate.spark.relay;

import dev.tollgate.formats.Json;
import dev.tollgate.spark.plan.Copy;
import dev.tollgate.spark.settings.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One site's relay, or a folder as one query sees it there. */
public record RelayClient(String url, Credentials credentials) implements Serializable {
    /** The name under which every relay exposes its site's scratch folder. */
    public static final String SCRATCH = "spark-scratch";

    static final String RANGE = "Range";
    static final int SILENCE_MS = 30_000;

    private static final int CONNECT_MS = 3000;

    /** A folder of one of the query's inputs, along the admitted route to this relay's site. */
    public RelayClient input(String id, int input, String folder) {
        return at("v1/queries/" + id + "/inputs/" + input + "/files/" + folder);
    }

    /** The scratch folder of a site that worked on that input, along the admitted route to the result site. */
    public RelayClient output(String id, int input, String site) {
        return at("v1/queries/" + id + "/outputs/" + input + "/" + site + "/files/" + SCRATCH);
    }

    /** Where it describes its own site's files to the holder of that query. */
    public RelayClient copies(String id) {
        return at("v1/queries/" + id + "/copies");
    }

    public RelayClient at(String path) {
        String encoded = URLEncoder.encode(path, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%2F", "/");
        return new RelayClient(url.replaceFirst("/?$", "/") + encoded, credentials);
    }

    /** For a file under {@link #copies}. */
    Copy copy() throws IOException {
        Retries retries = new Retries();
        while (true) {
            try (InputStream body = send("GET", Map.of(), SILENCE_MS).getInputStream()) {
                return Json.parseReply(body.readAllBytes(), Copy.class);
            } catch (RelayFault fault) {
                retries.pauseAfter(fault);
            }
        }
    }

    /** With an ETag, it opens only that version. */
    RemoteFile open(@Nullable String etag) throws IOException {
        Retries retries = new Retries();
        while (true) {
            try {
                HttpURLConnection connection =
                        send("HEAD", etag == null ? Map.of() : Map.of("If-Match", etag), SILENCE_MS);
                connection.getInputStream().close();
                return new RemoteFile(this, connection.getContentLengthLong(), connection.getHeaderField("ETag"));
            } catch (RelayFault fault) {
                retries.pauseAfter(fault);
            }
        }
    }

    /** The file appears only once it is whole. */
    public void copyTo(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        Path partial = file.resolveSibling(UUID.randomUUID() + ".partial");
        try (OutputStream bytes = Files.newOutputStream(partial)) {
            new Transfer(this, null, 0, Transfer.FILES_END, bytes::write).finish();
        }
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** The bytes of the query's reads at this relay, by link. */
    public Map<String, Long> traffic(String id) throws IOException {
        return Json.parseReply(at("v1/queries/" + id + "/traffic").get(), Traffic.class)
                .linkBytes();
    }

    record Traffic(Map<String, Long> linkBytes) {}

    private byte[] get() throws IOException {
        try (InputStream body = send("GET", Map.of(), CONNECT_MS).getInputStream()) {
            return body.readAllBytes();
        }
    }

    /** It does not ask for its health: a relay that lacks one folder still serves the others. An older one has no such path. */
    public boolean isAlive() {
        try {
            at("live").get();
            return true;
        } catch (IOException fault) {
            return fault instanceof RelayFault refusal && refusal.isMissing();
        }
    }

    HttpURLConnection send(String method, Map<String, String> headers, int timeoutMs) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setConnectTimeout(CONNECT_MS);
        connection.setReadTimeout(timeoutMs);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(method);
        credentials.addTo(connection);
        headers.forEach(connection::setRequestProperty);
        int status;
        try {
            status = connection.getResponseCode();
        } catch (IOException fault) {
            throw RelayFault.broken("The relay did not answer " + url + ": " + fault.getMessage(), fault);
        }
        if (status == (headers.containsKey(RANGE) ? 206 : 200)) {
            return connection;
        }
        try (InputStream problem = connection.getErrorStream()) {
            String detail = problem == null ? "" : new String(problem.readNBytes(1000), StandardCharsets.UTF_8);
            throw RelayFault.answered(status, url, detail);
        }
    }
}
