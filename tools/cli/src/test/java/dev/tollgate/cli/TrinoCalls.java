package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Trino's client protocol a step at a time, so that a test can stop halfway. */
record TrinoCalls(TrinoRig rig) {
    /** The source of statements that a test sends past the gateway. */
    private static final String SET_UP = "set-up";

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** A query as the coordinator at {@code site} lists it. */
    record Seen(String site, String queryId, String leaseId, String state) {}

    /** {@code site} is empty if the router refused it, and {@code error} if it finished. {@code rows} are JSON. */
    record Result(String site, String rows, String error) {}

    /** To its end, through the gateway. */
    Result run(String sql, String... headers) throws IOException, InterruptedException {
        HttpResponse<String> first = post(sql, headers);
        if (first.statusCode() != 200) {
            return new Result("", "", "HTTP " + first.statusCode() + ": " + first.body());
        }
        Result result = finish("", json(first));
        return new Result(find(json(first)).site(), result.rows, result.error);
    }

    /** To its end, past the gateway, in the session that the router would give it. */
    Result runAt(String site, String sql, String... headers) throws IOException, InterruptedException {
        String[] all = Stream.concat(
                        Stream.of(
                                "X-Trino-Source",
                                SET_UP,
                                "X-Trino-Session",
                                "enable_dynamic_filtering=false,predicate_pushdown_use_table_properties=false,optimize_metadata_queries=false"),
                        Stream.of(headers))
                .toArray(String[]::new);
        return finish(site, json(send("POST", rig.trino(site).resolve("/v1/statement"), sql, all)));
    }

    private Result finish(String site, JsonNode first) throws IOException, InterruptedException {
        ArrayNode rows = MAPPER.createArrayNode();
        JsonNode page = first;
        while (page.has("nextUri")) {
            page = next(page);
            page.path("data").forEach(rows::add);
        }
        return new Result(site, rows.toString(), page.at("/error/message").asText());
    }

    /** Trino starts a query only when its client asks for the next page. */
    HttpResponse<String> post(String sql, String... headers) throws IOException, InterruptedException {
        return send("POST", rig.gateway().resolve("/v1/statement"), sql, headers);
    }

    JsonNode submit(String sql, String... headers) throws IOException, InterruptedException {
        return json(post(sql, headers));
    }

    /** Reads no further than the first rows, so a large query stays running, and idle. */
    JsonNode untilRows(JsonNode first) throws IOException, InterruptedException {
        JsonNode page = first;
        while (!page.has("data") && page.has("nextUri")) {
            page = next(page);
        }
        return page;
    }

    JsonNode untilEnd(JsonNode first) throws IOException, InterruptedException {
        JsonNode page = first;
        while (page.has("nextUri")) {
            page = next(page);
        }
        return page;
    }

    void cancel(JsonNode page) throws IOException, InterruptedException {
        send("DELETE", URI.create(page.get("nextUri").asText()), "");
    }

    Seen find(JsonNode page) throws IOException, InterruptedException {
        return all().stream()
                .filter(query -> query.queryId().equals(page.get("id").asText()))
                .findAny()
                .orElseThrow();
    }

    /** The ID of the transaction that the query began. */
    String startedTransaction(JsonNode page) throws IOException, InterruptedException {
        URI info = rig.trino(find(page).site())
                .resolve("/v1/query/" + page.get("id").asText());
        return json(send("GET", info, "")).get("startedTransactionId").asText();
    }

    /** The analysts' queries. */
    List<Seen> all() throws IOException, InterruptedException {
        List<Seen> all = new ArrayList<>();
        for (String site : List.of("fra", "iad")) {
            for (JsonNode query :
                    json(send("GET", rig.trino(site).resolve("/v1/query"), "", "X-Trino-User", "tollgate"))) {
                if (query.at("/session/source").asText().equals("tollgate-router")
                        || query.at("/session/source").asText().equals(SET_UP)) {
                    continue;
                }
                all.add(new Seen(
                        site,
                        query.get("queryId").asText(),
                        query.at("/session/traceToken").asText(),
                        query.get("state").asText()));
            }
        }
        return all;
    }

    /** {@code action} is add or update. */
    void backend(String action, String entry) throws IOException, InterruptedException {
        URI uri = rig.gateway().resolve("/gateway/backend/modify/" + action);
        json(send("POST", uri, entry, "Content-Type", "application/json"));
    }

    /** The status over each version of HTTP. It uses curl, since Java's client would not write a header as UTF-8. */
    List<String> postNamingGroup(String group) throws IOException, InterruptedException {
        Files.writeString(rig.folder.resolve("headers"), "X-Trino-User: ann\nX-Trino-Routing-Group: " + group + "\n");
        List<String> statuses = new ArrayList<>();
        for (String version : List.of("--http1.1", "--http2-prior-knowledge")) {
            Stream<String> curl = Stream.of(
                    "curl",
                    "-s",
                    version,
                    "-H",
                    "@headers",
                    "-d",
                    "SELECT 1",
                    "-o",
                    "reply",
                    "-w",
                    "%{http_code}",
                    rig.gateway() + "/v1/statement");
            statuses.add(new Launch(rig.folder, curl).expect(0));
        }
        return statuses;
    }

    HttpResponse<String> send(String method, URI uri, String body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .timeout(Duration.ofMinutes(1))
                .header("X-Trino-User", "ann")
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        for (int i = 0; i < headers.length; i += 2) {
            request.setHeader(headers[i], headers[i + 1]);
        }
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** A post that says it was forwarded from HTTPS gets such addresses back. */
    private JsonNode next(JsonNode page) throws IOException, InterruptedException {
        URI uri = URI.create(page.get("nextUri").asText().replace("https:", "http:"));
        return json(send("GET", uri, ""));
    }

    private static JsonNode json(HttpResponse<String> response) throws IOException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return MAPPER.readTree(response.body());
    }
}
