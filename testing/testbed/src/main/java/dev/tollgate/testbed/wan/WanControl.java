package dev.tollgate.testbed.wan;

import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Drives a running emulator. A change is in force when its method returns the cuts that result. */
public final class WanControl {
    private final HttpClient http;
    private final String url;

    record Problem(String detail) {}

    public WanControl(HttpClient http, String url) {
        this.http = http;
        this.url = url;
    }

    /** Adds to the cuts in force. */
    public Cuts cut(Cuts more) throws IOException, InterruptedException {
        return call("PUT", "/cuts/begin", Json.bytes(more), Cuts.class);
    }

    /** Ends only these cuts. */
    public Cuts heal(Cuts ended) throws IOException, InterruptedException {
        return call("PUT", "/cuts/end", Json.bytes(ended), Cuts.class);
    }

    /** Ends every cut. */
    public Cuts heal() throws IOException, InterruptedException {
        return call("DELETE", "/cuts", new byte[0], Cuts.class);
    }

    /** Has it read its file again. */
    public Cuts rewire() throws IOException, InterruptedException {
        return call("PUT", "/wiring", new byte[0], Cuts.class);
    }

    public Cuts cuts() throws IOException, InterruptedException {
        return call("GET", "/cuts", new byte[0], Cuts.class);
    }

    public List<LinkTraffic> traffic() throws IOException, InterruptedException {
        return List.of(call("GET", "/links", new byte[0], LinkTraffic[].class));
    }

    private <T> T call(String method, String path, byte[] body, Class<T> type)
            throws IOException, InterruptedException {
        HttpResponse<byte[]> response = http.send(
                HttpRequest.newBuilder(URI.create(url + path))
                        .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                        .timeout(Duration.ofSeconds(30))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new InvalidInputException(
                    "", Json.parseReply(response.body(), Problem.class).detail());
        }
        return Json.parseReply(response.body(), type);
    }
}
