package dev.tollgate.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.ClientClock;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.QueryRecord;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Calls the HTTP interface, by batches or by single requests. Parsing the replies would take as many cores as the
 * cluster has, so it only skims them, and keeps them in a file for the audit.
 */
final class HttpRoundClient implements RoundClient {
    private static final String RESULT = "{\"status\":";
    private static final String DECISION = "\"decision\":\"";
    private static final int FILE_BUFFER_BYTES = 1 << 16;

    /** A node, and the one event loop that calls it. */
    record Line(Context loop, HttpClient http, RequestOptions node) {}

    private record Call(Op op, int[] numbers, long sentUs, long answeredUs, int status, int replyBytes) {}

    private record Results(List<Result> results) {}

    private record Result(int status, JsonNode body) {}

    private final Line line;
    private final RoundQueries queries;
    private final boolean batched;
    private final int window;
    private final RoundTally tally;
    private final Consumer<Exchange> recorder;
    private final Path file;
    private final OutputStream replies;
    private final List<Call> calls = new ArrayList<>();
    private int next;

    HttpRoundClient(
            Line line,
            RoundQueries queries,
            boolean batched,
            int window,
            RoundTally tally,
            Consumer<Exchange> recorder,
            Path file)
            throws IOException {
        this.line = line;
        this.queries = queries;
        this.batched = batched;
        this.window = window;
        this.tally = tally;
        this.recorder = recorder;
        this.file = file;
        replies = new BufferedOutputStream(Files.newOutputStream(file), FILE_BUFFER_BYTES);
    }

    @Override
    public void runUntil(long endUs) throws IOException {
        List<Promise<Void>> loops = Stream.generate(Promise::<Void>promise)
                .limit(batched ? 1 : window)
                .toList();
        line.loop.runOnContext(ignored -> loops.forEach(ended -> round(endUs, ended)));
        try (replies) {
            Future.all(loops.stream().map(Promise::future).toList()).await();
        }
    }

    @Override
    public void testify() throws IOException {
        String node = line.node.getHost() + ":" + line.node.getPort();
        try (InputStream kept = new BufferedInputStream(Files.newInputStream(file), FILE_BUFFER_BYTES)) {
            for (Call call : calls) {
                byte[] reply = kept.readNBytes(call.replyBytes);
                List<Result> results = batched
                        ? Json.parseReply(reply, Results.class).results
                        : List.of(new Result(call.status, Json.parseReply(reply, JsonNode.class)));
                for (int place = 0; place < call.numbers.length; place++) {
                    Result result = results.get(place);
                    recorder.accept(new Exchange(
                            call.op,
                            queries.id(call.numbers[place]),
                            call.op == Op.SUBMIT ? queries.query(call.numbers[place]) : null,
                            node,
                            call.sentUs,
                            call.answeredUs,
                            result.status,
                            result.status == 200 ? Json.TOLERANT.treeToValue(result.body, QueryRecord.class) : null));
                }
            }
        }
    }

    private void round(long endUs, Promise<Void> ended) {
        if (ClientClock.micros() >= endUs) {
            ended.complete();
            return;
        }
        int[] numbers = IntStream.range(next, next + (batched ? window : 1)).toArray();
        next += numbers.length;
        call(Op.SUBMIT, numbers)
                .compose(admitted -> admitted.length == 0 ? Future.succeededFuture() : call(Op.COMPLETE, admitted))
                .onComplete(ignored -> round(endUs, ended), ended::fail);
    }

    /** Gives the numbers of the queries that were admitted. */
    private Future<int[]> call(Op op, int[] numbers) {
        RequestOptions request = new RequestOptions(line.node).setMethod(HttpMethod.POST);
        Buffer body;
        if (batched) {
            request.setURI("/v1/batch");
            body = batchOf(op, numbers);
        } else if (op == Op.SUBMIT) {
            request.setMethod(HttpMethod.PUT).setURI("/v1/queries/" + queries.id(numbers[0]));
            body = queries.appendJson(numbers[0], Buffer.buffer(1024));
        } else {
            request.setURI("/v1/queries/" + queries.id(numbers[0]) + "/complete");
            body = Buffer.buffer(0);
        }
        long sentUs = ClientClock.micros();
        return line.http
                .request(request)
                .compose(open -> open.send(body))
                .compose(response -> response.body()
                        .map(reply -> skim(
                                new Call(
                                        op,
                                        numbers,
                                        sentUs,
                                        ClientClock.micros(),
                                        response.statusCode(),
                                        reply.length()),
                                reply.getBytes())));
    }

    /** A quote inside a JSON string is escaped, so the marks that it looks for cannot come from a message. */
    private int[] skim(Call call, byte[] reply) {
        String text = new String(reply, StandardCharsets.ISO_8859_1);
        if (batched && call.status != 200) {
            throw new UncheckedIOException(new IOException("A batch got " + call.status + ": " + text));
        }
        int[] admitted = new int[call.numbers.length];
        int admissions = 0;
        int decisions = 0;
        int at = 0;
        for (int number : call.numbers) {
            at = batched ? text.indexOf(RESULT, at) + RESULT.length() : 0;
            if (batched ? text.startsWith("200", at) : call.status == 200) {
                decisions++;
                at = text.indexOf(DECISION, at) + DECISION.length();
                if (text.startsWith("admit", at)) {
                    admitted[admissions++] = number;
                }
            }
        }
        if (call.op == Op.SUBMIT) {
            tally.submitted(call.sentUs, call.answeredUs, call.numbers.length, decisions, admissions);
        } else {
            tally.failed.add(call.numbers.length - decisions);
        }
        calls.add(call);
        try {
            replies.write(reply);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
        return Arrays.copyOf(admitted, admissions);
    }

    private Buffer batchOf(Op op, int[] numbers) {
        Buffer body = Buffer.buffer(512 * numbers.length).appendString("{\"ops\":[");
        for (int place = 0; place < numbers.length; place++) {
            body.appendString(place == 0 ? "{" : ",{");
            if (op == Op.SUBMIT) {
                queries.appendJson(numbers[place], body.appendString("\"op\":\"submit\",\"query\":"))
                        .appendString("}");
            } else {
                body.appendString("\"op\":\"complete\",\"id\":\"" + queries.id(numbers[place]) + "\"}");
            }
        }
        return body.appendString("]}");
    }
}
