package dev.tollgate.server;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls one node as curl would, and holds every reply against the OpenAPI file. */
record Calls(HttpClient client, String url, List<String> headers) {
    record Reply(int status, HttpHeaders headers, String text) {
        JsonNode json() {
            return Json.parse(text.getBytes(StandardCharsets.UTF_8), JsonNode.class);
        }

        String at(String pointer) {
            return json().at(pointer).asText();
        }

        String header(String name) {
            return headers.firstValue(name).orElse("");
        }

        /** Of a batch's results. */
        List<Integer> statuses() {
            return json().get("results")
                    .valueStream()
                    .map(result -> result.get("status").asInt())
                    .toList();
        }
    }

    private static final HttpClient PLAIN = HttpClient.newHttpClient();

    Calls(String url) {
        this(PLAIN, url, List.of());
    }

    /** A query of four cores at fra, with an ID unless that is empty. */
    static String query(String id) {
        return "{" + (id.isEmpty() ? "" : "\"id\": \"" + id + "\", ")
                + "\"duration_s\": 60, \"inputs\": [{\"sites\": [\"fra\"], \"gb\": 1, \"cores\": 4}]}";
    }

    static String op(String kind, String id) {
        return "{\"op\": \"" + kind + "\", "
                + (kind.equals("submit") ? "\"query\": " + query(id) : "\"id\": \"" + id + "\"") + "}";
    }

    static String ops(Stream<String> ops) {
        return ops.collect(Collectors.joining(", ", "{\"ops\": [", "]}"));
    }

    Calls with(String header, String value) {
        return new Calls(
                client,
                url,
                Stream.concat(headers.stream(), Stream.of(header, value)).toList());
    }

    Reply get(String path) {
        return send("GET", path, "").join();
    }

    Reply put(String path, String body) {
        return send("PUT", path, body).join();
    }

    Reply post(String path, String body) {
        return send("POST", path, body).join();
    }

    /** It states what a GET has just given, as the command does. */
    Reply fence(String cell) {
        String path = "/v1/cells/" + cell + "/fence";
        Reply basis = get(path);
        return basis.status() == 200 ? post(path + "?seen=" + basis.at("/seen"), "") : basis;
    }

    Reply batch(String... ops) {
        return post("/v1/batch", ops(Stream.of(ops)));
    }

    CompletableFuture<Reply> send(String method, String path, String body) {
        return send(method, path, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
    }

    CompletableFuture<Reply> send(String method, String path, BodyPublisher body) {
        return client.sendAsync(request(method, path, body), BodyHandlers.ofString())
                .thenApply(response -> {
                    Reply reply = new Reply(response.statusCode(), response.headers(), response.body());
                    Contract.OPENAPI.check(method, response.uri().getPath(), reply);
                    return reply;
                });
    }

    HttpRequest request(String method, String path, BodyPublisher body) {
        return HttpRequest.newBuilder(URI.create(url + path))
                .method(method, body)
                .headers(with("Content-Type", "application/x-www-form-urlencoded")
                        .headers
                        .toArray(String[]::new))
                .build();
    }
}
