package dev.tollgate.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.ClientClock;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Submits a batch of queries, completes those that were admitted, and starts again. It only skims the replies, and
 * keeps them for the audit, so that the cores go to the cluster.
 */
final class RoundClient {
    /** A query, and its JSON from the end of its ID's key on. */
    record Template(Query query, String site, byte[] rest) {
        static Template of(Query query) {
            String site = "@" + QueryId.siteOf(query.id());
            String json = Json.text(query.withId("x" + site));
            return new Template(
                    query, site, json.substring("{\"id\":\"x".length()).getBytes(StandardCharsets.UTF_8));
        }
    }

    /** One call, and the numbers of its queries. */
    record Call(Exchange.Op op, int[] numbers, long sentUs, long answeredUs, int decided, int admitted, Path reply) {}

    private record Skimmed(List<Glance> results) {}

    private record Glance(int status, Verdict body) {}

    private record Verdict(@Nullable String decision) {}

    private record Whole(List<Result> results) {}

    private record Result(int status, JsonNode body) {}

    private final HttpClient http;
    private final RequestOptions request;
    private final List<Template> templates;
    private final String idPrefix;
    private final Path folder;
    private final List<Call> calls = new ArrayList<>();
    private int next;

    /** {@code first} is the template to start from. */
    RoundClient(
            HttpClient http,
            RequestOptions request,
            List<Template> templates,
            int first,
            String idPrefix,
            Path folder) {
        this.http = http;
        this.request = request;
        this.templates = templates;
        this.idPrefix = idPrefix;
        this.folder = folder;
        next = first;
    }

    List<Call> calls() {
        return calls;
    }

    void runUntil(long endUs, int batch) throws IOException {
        while (ClientClock.micros() < endUs) {
            int[] admitted =
                    call(Exchange.Op.SUBMIT, IntStream.range(next, next + batch).toArray());
            next += batch;
            if (admitted.length > 0) {
                call(Exchange.Op.COMPLETE, admitted);
            }
        }
    }

    /** Gives the audit all that was sent and got. */
    void testify(Consumer<Exchange> recorder) throws IOException {
        for (Call call : calls) {
            List<Result> results = Json.parseReply(Files.readAllBytes(call.reply), Whole.class).results;
            for (int place = 0; place < call.numbers.length; place++) {
                int number = call.numbers[place];
                Result result = results.get(place);
                recorder.accept(new Exchange(
                        call.op,
                        idOf(number),
                        call.op == Exchange.Op.SUBMIT ? template(number).query.withId(idOf(number)) : null,
                        request.getHost() + ":" + request.getPort(),
                        call.sentUs,
                        call.answeredUs,
                        result.status,
                        result.status == 200 ? Json.TOLERANT.treeToValue(result.body, QueryRecord.class) : null));
            }
        }
    }

    /** Returns the numbers of those that are admitted. */
    private int[] call(Exchange.Op op, int[] numbers) throws IOException {
        Buffer body = bodyOf(op, numbers);
        long sentUs = ClientClock.micros();
        byte[] reply = http.request(request)
                .compose(open -> open.send(body).compose(RoundClient::bodyOf))
                .await()
                .getBytes();
        long answeredUs = ClientClock.micros();
        List<Glance> results = Json.parseReply(reply, Skimmed.class).results;
        int[] admitted = IntStream.range(0, numbers.length)
                .filter(place -> "admit".equals(results.get(place).body.decision))
                .map(place -> numbers[place])
                .toArray();
        int decided =
                (int) results.stream().filter(result -> result.status == 200).count();
        Path kept = Files.write(folder.resolve(idPrefix + calls.size()), reply);
        calls.add(new Call(op, numbers, sentUs, answeredUs, decided, admitted.length, kept));
        return admitted;
    }

    private static Future<Buffer> bodyOf(HttpClientResponse response) {
        return response.body()
                .compose(body -> response.statusCode() == 200
                        ? Future.succeededFuture(body)
                        : Future.failedFuture(new IOException("A batch got " + response.statusCode() + ": " + body)));
    }

    private Buffer bodyOf(Exchange.Op op, int[] numbers) {
        Buffer body = Buffer.buffer(512 * numbers.length).appendString("{\"ops\":[");
        for (int place = 0; place < numbers.length; place++) {
            body.appendString(place == 0 ? "{" : ",{");
            if (op == Exchange.Op.SUBMIT) {
                body.appendString("\"op\":\"submit\",\"query\":{\"id\":\"" + idPrefix + numbers[place])
                        .appendBytes(template(numbers[place]).rest)
                        .appendString("}");
            } else {
                body.appendString("\"op\":\"complete\",\"id\":\"" + idOf(numbers[place]) + "\"}");
            }
        }
        return body.appendString("]}");
    }

    private String idOf(int number) {
        return idPrefix + number + template(number).site;
    }

    private Template template(int number) {
        return templates.get(number % templates.size());
    }
}
