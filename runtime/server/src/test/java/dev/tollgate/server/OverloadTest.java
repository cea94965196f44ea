package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.ops;
import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Event;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits, in front of a leader that answers everything but submits. */
@Timeout(60)
class OverloadTest {
    private static final Answer MEGABYTE = new Answer.Invalid("id", "x".repeat(1_000_000));

    private final ScriptedReplica leader = new ScriptedReplica("eu");
    private Nodes nodes;
    private Calls agent;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        leader.holds = Request.Submit.class::isInstance;
        nodes = new Nodes(folder).agent("fra", "fra").replica("eu", "fra", "eu");
        nodes.start(leader, "fra", "eu");
        agent = new Calls(nodes.url("fra"));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void whatIsTooLargeGets413AndTheNodeGoesOn() {
        byte[] large = new byte[(1 << 20) + 1];
        assertThat(agent.send("PUT", "/v1/queries/q", BodyPublishers.ofByteArray(large))
                        .join()
                        .status())
                .isEqualTo(413);
        var chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(large));
        assertThat(agent.send("PUT", "/v1/queries/q", chunked).join().status()).isEqualTo(413);
        assertThat(agent.post(
                                "/v1/batch",
                                ops(Stream.generate(() -> op("get", "q")).limit(10_001)))
                        .status())
                .isEqualTo(413);
        assertThat(agent.batch(op("get", "x".repeat(1 << 20)), op("get", "q@fra"))
                        .statuses())
                .containsExactly(413, 200);
    }

    @Test
    void renewalsGetThroughAFloodOfQueries() throws Exception {
        // On a slow machine some are throttled before the leader can say that they wait, and others take their places.
        for (int sent = 0; leader.held.size() < 50_000; ) {
            int from = sent;
            int to = from + Math.min(5000, 50_000 - leader.held.size());
            String submits = ops(IntStream.range(from, to).mapToObj(number -> patient(op("submit", number + "@fra"))));
            var unused = agent.client().sendAsync(batch(agent, submits), BodyHandlers.discarding());
            await(() -> leader.held.size() + throttled() == to);
            sent = to;
        }
        var refusal = agent.put("/v1/queries/more@fra", patient(query("")));
        assertThat(refusal.status()).isEqualTo(429);
        assertThat(refusal.text()).contains("its share of such operations");
        assertThat(agent.post("/v1/queries/old@fra/renew", "").status()).isEqualTo(200);
        assertThat(agent.batch(patient(op("submit", "more@fra")), op("renew", "old@fra"), op("complete", "old@fra"))
                        .statuses())
                .containsExactly(429, 200, 200);
        leader.holds = request -> false;
        leader.held.forEach(held -> held.reply().accept(ScriptedReplica.admission("q")));
        await(() -> agent.put("/v1/queries/more@fra", patient(query(""))).status() == 200);
    }

    /** One that may not wait for room can still be kept for a silent site. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void queriesAreThrottledUntilTheLeaderSaysThatTheyWait(boolean mayWait) throws Exception {
        leader.saysThatQueriesWait = false;
        String submits = ops(IntStream.range(0, 1000)
                .mapToObj(number -> op("submit", number + "@fra"))
                .map(submit -> mayWait ? patient(submit) : submit));
        var unused = agent.client().sendAsync(batch(agent, submits), BodyHandlers.discarding());
        await(() -> leader.held.size() >= 200);
        leader.holds = request -> false;
        await(() -> agent.put("/v1/queries/more@fra", patient(query(""))).status() == 429);
        assertThat(agent.get("/metrics").text()).containsPattern("shed_requests_total\\{reason=\"cell_behind\"} [1-9]");

        await(() -> {
            leader.held.forEach(held -> leader.network.tellThatItWaits(((Request.Submit) held.request()).asker()));
            return agent.put("/v1/queries/more@fra", patient(query(""))).status() == 200;
        });
    }

    @Test
    void aKnownLeaseIsRenewedAndEndedThroughAFloodOfUnknownIdsOfItsOwner() throws Exception {
        leader.holds =
                request -> request instanceof Request.OfId about && about.id().startsWith("slow");
        leader.answers =
                request -> request instanceof Request.OfId about && about.id().startsWith("stray")
                        ? new Answer.Unknown(about.id())
                        : null;
        assertThat(agent.put("/v1/queries/held@fra", query("")).status()).isEqualTo(200);
        for (String kind : List.of("renew", "cancel")) {
            String strays = ops(IntStream.range(0, 500).mapToObj(number -> op(kind, "stray" + number + "@fra")));
            String slow = ops(IntStream.range(0, 1000).mapToObj(number -> op(kind, "slow" + number + "@fra")));
            await(() -> {
                var unused = agent.client().sendAsync(batch(agent, slow), BodyHandlers.discarding());
                return agent.post("/v1/batch", strays).statuses().contains(429);
            });
        }

        assertThat(agent.batch(op("renew", "held@fra"), op("renew", "held@fra"), op("complete", "held@fra"))
                        .statuses())
                .containsOnly(200);
        assertThat(agent.get("/metrics").text()).containsPattern("reason=\"no_known_lease\"} [1-9]");
    }

    @Test
    void aQueryWhoseCallerHangsUpBeforeThereIsALeaderNeverReachesOne() throws Exception {
        leader.leader = null;
        assertThat(agent.post("/v1/queries/q@fra/renew?timeout_s=0", "").status())
                .isEqualTo(503);
        String body = query("");
        URI node = URI.create(agent.url());
        try (Socket caller = new Socket(node.getHost(), node.getPort())) {
            String head = "PUT /v1/queries/q@fra?timeout_s=300 HTTP/1.1\r\nHost: localhost\r\nContent-Length: ";
            caller.getOutputStream().write((head + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
        }
        await(() -> agent.get("/metrics").text().contains("reason=\"caller_gone\"} 1"));

        leader.leader = "eu";
        assertThat(agent.post("/v1/queries/q@fra/renew", "").status()).isEqualTo(200);
        assertThat(leader.held).isEmpty();
    }

    @Test
    void aStreamedBatchDoesNotWaitForItsSlowestOp() throws Exception {
        Calls streaming = agent.with("Accept", "application/x-ndjson");
        HttpRequest request = batch(streaming, ops(Stream.of(op("submit", "slow@fra"), op("renew", "quick@fra"))));
        Iterator<String> lines =
                agent.client().send(request, BodyHandlers.ofLines()).body().iterator();
        assertThat(lines.next()).startsWith("{\"index\":1,\"status\":200");
        leader.held.take().reply().accept(ScriptedReplica.admission("slow@fra"));
        assertThat(lines.next()).startsWith("{\"index\":0,\"status\":200");
        assertThat(lines.hasNext()).isFalse();
        assertThat(streaming.batch(op("get", "a@fra"), "7").text().lines()).hasSize(2);
    }

    /** The request would stay open for longer than this test may run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLeaderHearsThatAWaitingCallerHasHungUp(boolean inABatch) throws Exception {
        String target = inABatch ? "POST /v1/batch" : "PUT /v1/queries/q@fra";
        String body = patient(inABatch ? ops(Stream.of(op("submit", "q@fra"))) : query(""));
        String head = target + "?timeout_s=300 HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length();
        URI node = URI.create(agent.url());
        Request.Submit open;
        try (Socket caller = new Socket(node.getHost(), node.getPort())) {
            caller.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
            open = (Request.Submit) leader.held.take().request();
        }
        assertThat(open.asker().hungUp()).isFalse();
        Request last = new Request.Submit(
                open.query(), 0, new Request.Asker(open.asker().number(), true));
        await(() -> leader.held.stream().anyMatch(held -> held.request().equals(last)));
    }

    @Test
    void aSmallBatchCannotAskForAHugeAnswer() throws Exception {
        leader.holds = Request.Get.class::isInstance;
        String gets = ops(IntStream.range(0, 50).mapToObj(number -> op("get", number + "@fra")));
        var answer = agent.send("POST", "/v1/batch?timeout_s=50", gets);
        for (int op = 0; op < 50; op++) {
            leader.held.take().reply().accept(MEGABYTE);
        }
        assertThat(answer.get().statuses())
                .containsOnly(400, 429)
                .filteredOn(status -> status == 400)
                .hasSize(33);

        await(() -> {
            var again = agent.send("POST", "/v1/batch", ops(Stream.of(op("get", "q@fra"))));
            await(() -> !leader.held.isEmpty());
            leader.held.remove().reply().accept(MEGABYTE);
            return again.join().statuses().contains(400);
        });
    }

    @Test
    void manyShortResultsAreBoundedTooAndLeaveRoomForRenewals() throws Exception {
        Answer shortOne = new Answer.Invalid("id", "x".repeat(3800));
        leader.answers = request -> request instanceof Request.Get ? shortOne : null;
        String body = ops(Stream.concat(
                Stream.of(op("submit", "slow@fra")),
                IntStream.range(1, 10_000).mapToObj(number -> op("get", number + "@fra"))));
        var answer = agent.client().sendAsync(batch(agent, body), BodyHandlers.ofString());
        await(() -> leader.requests.get() >= 10_000
                && agent.get("/v1/queries/q@fra").status() == 429);
        assertThat(agent.post("/v1/queries/old@fra/renew", "").status()).isEqualTo(200);
        leader.held.take().reply().accept(ScriptedReplica.admission("slow@fra"));
        assertThat(answer.get().body().contains("\"status\":429")).isTrue();
        await(() -> agent.get("/v1/queries/q@fra").status() == 400);
    }

    @Test
    void aPageOfEventsIsFullButNoLargerThanItsLimit() {
        String text = "x".repeat(100_000);
        leader.history = IntStream.rangeClosed(1, 100)
                .<Event>mapToObj(seq -> new Event.Fence(seq, Instant.EPOCH, text))
                .toList();
        leader.answers = request -> new Answer.Synced(100, Nodes.TWO_CELLS, List.of());
        assertThat(agent.get("/v1/events?cell=eu&timeout_s=50").text().length()).isBetween(4_000_000, 4 << 20);
    }

    private long throttled() {
        Matcher count = Pattern.compile("reason=\"cell_behind\"} (\\S+)")
                .matcher(agent.get("/metrics").text());
        assertThat(count.find()).isTrue();
        return (long) Double.parseDouble(count.group(1));
    }

    /** Those that do not wait are throttled after a second with no answer. */
    private static String patient(String submit) {
        return submit.replace("60,", "60, \"max_wait_s\": 600,");
    }

    private static HttpRequest batch(Calls calls, String body) {
        return calls.request("POST", "/v1/batch?timeout_s=50", BodyPublishers.ofString(body));
    }
}
