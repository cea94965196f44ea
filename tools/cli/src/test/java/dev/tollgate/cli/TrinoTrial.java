package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.cli.TrinoCalls.Seen;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The router behind the real gateway, with two real Trino servers. Only the profile {@code trino} runs it. */
@Timeout(300)
class TrinoTrial {
    /** 6 of a site's 8 cores, with its table at fra. */
    private static final String LARGE = "SELECT * FROM tpch.sf100.lineitem";

    private static final String AT_FRA = "SELECT count(*) FROM tpch.tiny.nation";
    private static final String AT_IAD = "SELECT count(*) FROM tpch.sf1.nation JOIN tpch.sf1.region USING (regionkey)";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static TrinoRig rig;
    private static TrinoCalls trino;
    private static BlockingClient tollgate;

    @BeforeAll
    static void start() throws Exception {
        rig = new TrinoRig(folder);
        rig.tenants =
                "tenants: [{name: brief, max_run_s: %d}, {name: bounded, max_run_s: %d}, {name: batch, preemptible: true}]\n"
                        .formatted(TrinoRig.LEASE_S - 1, TrinoRig.LEASE_S);
        rig.start();
        trino = new TrinoCalls(rig);
        List<URI> urls = rig.cluster.nodes().serving().stream()
                .map(node -> URI.create(node.url()))
                .toList();
        tollgate = TollgateClient.connect(ClientOptions.of(urls)).blocking();
        trino.backend("add", rig.backend("fra"));
        trino.backend("add", rig.backend("iad"));
        awaitRuns(AT_FRA);
        awaitRuns(AT_IAD);
    }

    @AfterAll
    static void stop() throws Exception {
        rig.close();
        if (tollgate != null) {
            tollgate.close();
        }
    }

    @AfterEach
    void everyQueryWasAdmittedAtItsSiteAndNothingIsLeftReserved() throws Exception {
        for (Seen query : trino.all()) {
            assertThat(admission(query).decision().placement().parts())
                    .allMatch(part -> part.site().equals(query.site()));
        }
        awaitNothingReserved();
    }

    @Test
    void anAdmittedQueryRunsAndIsReleasedWithWhatItUsed() throws Exception {
        assertThat(rig.analyst("SHOW CATALOGS; SELECT 6 * 7; " + AT_FRA).expect(0))
                .contains("tpch", "\"42\"", "\"25\"");

        Seen query = trino.find(trino.untilEnd(trino.submit("SELECT max(comment) FROM tpch.tiny.lineitem")));
        awaitLease(query, Lease.State.COMPLETED);
        assertThat(query.site()).isEqualTo("fra");
        assertThat(admission(query).query().tenant()).isEqualTo("ann");
        assertThat(event(Event.Release.class, query).actual().coreS()).isPositive();
    }

    @Test
    void aFullSiteSpillsToTheOtherAndThenTheAnalystReadsARefusal() throws Exception {
        JsonNode first = trino.untilRows(trino.submit(LARGE));
        JsonNode second = trino.untilRows(trino.submit(LARGE));
        assertThat(trino.find(first).site()).isEqualTo("fra");
        assertThat(trino.find(second).site()).isEqualTo("iad");
        assertThat(admission(trino.find(second))
                        .decision()
                        .placement()
                        .reserved()
                        .kbps())
                .containsOnlyKeys("fra>iad");

        int before = trino.all().size();
        String refusal = rig.analyst(LARGE).expect(1);
        assertThat(refusal).contains("Tollgate did not admit the query.", "no_capacity", "tollgate explain trino-");
        assertRefused(trino.post(LARGE, "X-Trino-Routing-Group", "fra"), "no_capacity");
        assertThat(trino.all()).hasSize(before);
        trino.cancel(first);
        trino.cancel(second);
    }

    @Test
    void aPreemptibleQueryIsKilledForAReservationAndTheAnalystReadsWhy() throws Exception {
        JsonNode batch = trino.untilRows(trino.submit(LARGE, "X-Trino-Client-Tags", "tollgate-preemptible"));
        Seen seen = trino.find(batch);
        assertThat(admission(seen).decision().placement().rigid()).isTrue();

        JsonNode urgent = trino.untilRows(trino.submit(LARGE));

        assertThat(trino.find(urgent).site()).isEqualTo(seen.site());
        await("the kill", () -> trino.find(batch).state().equals("FAILED"));
        assertThat(trino.untilEnd(batch).at("/error/message").asText()).contains("preempted", "taken back");
        awaitLease(seen, Lease.State.CANCELLED);
        trino.cancel(urgent);
    }

    @Test
    void aStatementAboutATableGoesToItsAllowedSite() throws Exception {
        for (String sql :
                List.of("SHOW STATS FOR tpch.sf1.nation", "DESCRIBE tpch.sf1.nation", "SHOW TABLES FROM tpch.sf1")) {
            assertThat(trino.find(trino.untilEnd(trino.submit(sql))).site())
                    .as(sql)
                    .isEqualTo("iad");
        }
    }

    @Test
    void aLikeStatementAsksForWhatTheFirstUsed() throws Exception {
        String sql = "SELECT max(comment) FROM tpch.sf100.nation WHERE nationkey > ";
        Seen first = trino.find(trino.untilEnd(trino.submit(sql + 1)));
        awaitLease(first, Lease.State.COMPLETED);
        Seen second = trino.find(trino.untilEnd(trino.submit(sql + 2)));
        assertThat(admission(first).query().cores()).isEqualTo(6);
        assertThat(admission(second).query().cores()).isLessThan(3);
    }

    @Test
    void aTransactionStaysAtOneCluster() throws Exception {
        // The second statement would be cheapest at iad.
        assertThat(rig.analyst("START TRANSACTION; SELECT count(*) FROM tpch.sf300.nation; COMMIT")
                        .expect(0))
                .contains("\"25\"");
    }

    @Test
    void postsThatNeverStartLeaveRoomForOthers() throws Exception {
        for (int i = 0; i < 3; i++) {
            trino.submit(LARGE);
            assertThat(tollgate.capacity().resources())
                    .filteredOn(each -> each.reserved() == 6000)
                    .hasSizeLessThan(2);
        }
        JsonNode page = trino.untilRows(trino.submit(LARGE));
        assertThat(trino.find(page).state()).isEqualTo("RUNNING");
        trino.cancel(page);
    }

    /** They are of a transaction, so those that are turned away do not reach Trino. */
    @Test
    void postsThatWaitDoNotUseUpTheGateway() throws Exception {
        List<Callable<Integer>> posts = IntStream.range(0, 250)
                .<Callable<Integer>>mapToObj(each -> () -> trino.post(
                                LARGE + " LIMIT " + each,
                                "X-Trino-Transaction-Id",
                                UUID.randomUUID().toString())
                        .statusCode())
                .toList();
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Integer> status : threads.invokeAll(posts)) {
                assertThat(status.get()).isIn(200, 400);
            }
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void aBadPasswordGetsTrinosChallengeAndNoAdmission() throws Exception {
        String wrong = "Basic " + Base64.getEncoder().encodeToString("bob:wrong".getBytes(StandardCharsets.UTF_8));
        for (String sql : List.of(LARGE, "START TRANSACTION")) {
            assertThat(trino.post(sql, "X-Trino-User", "bob", "Authorization", wrong)
                            .statusCode())
                    .isEqualTo(401);
        }
        assertThat(tollgate.events("all", 0))
                .noneMatch(event -> event instanceof Event.Admit admit
                        && admit.query().tenant().equals("bob"));
    }

    @Test
    void aRouterWithAnotherAuthorityReleasesWhatNeverStarted() throws Exception {
        trino.submit(LARGE);
        rig.router.process.destroyForcibly().waitFor();
        Path authority = folder.resolve("tls/authority.pem");
        Files.writeString(authority, Files.readString(authority).repeat(2));
        rig.startRouter();
        awaitNothingReserved();
    }

    @Test
    void otherRequestsPassWithNoAdmission() throws Exception {
        assertThat(trino.send("GET", rig.gateway().resolve("/v1/info"), "").body())
                .contains("\"476\"");
    }

    @Test
    void aPreparedStatementIsPlacedByItsTables() throws Exception {
        String prepared = "p=" + URLEncoder.encode(AT_IAD, StandardCharsets.UTF_8);
        JsonNode page = trino.untilEnd(trino.submit("EXECUTE p", "X-Trino-Prepared-Statement", prepared));
        assertThat(admission(trino.find(page)).query().inputs()).hasSize(2);
        assertRefused(trino.post("EXECUTE p"), "prepared statement");
    }

    @Test
    void whatCannotBePlacedIsRefused() throws Exception {
        assertRefused(trino.post("SELECT * FROM tpch.sf10.orders"), "where tpch.sf10.orders is kept");
        assertRefused(trino.post("UPDATE tpch.sf10.orders SET comment = ''"), "where tpch.sf10.orders is kept");
        assertRefused(
                trino.post(
                        "WITH orders AS (SELECT * FROM orders) TABLE orders",
                        "X-Trino-Catalog",
                        "tpch",
                        "X-Trino-Schema",
                        "sf10"),
                "where tpch.sf10.orders is kept");
        assertRefused(trino.post("SELEC 1"), "mismatched input");
        assertRefused(trino.post(LARGE + " ".repeat(1_000_000)), "too long");
        assertRefused(trino.post(LARGE, "Content-Type", "text/plain; charset=ISO-8859-1"), "not UTF-8");
        assertRefused(trino.post(AT_FRA, "x-trino-trace-token", "mine"), "X-Trino-Trace-Token");
    }

    @Test
    void aLostEventStillReleasesTheQuery() throws Exception {
        Seen query = trino.find(trino.untilEnd(trino.submit(AT_IAD)));
        awaitLease(query, Lease.State.COMPLETED);
        assertThat(query.site()).isEqualTo("iad");
        assertThat(event(Event.Release.class, query).actual()).isNull();
    }

    @Test
    void aQueryThatNeverStartsIsReleasedAndCannotRunLater() throws Exception {
        JsonNode posted = trino.submit(LARGE);
        assertThat(tollgate.capacity().resources()).anyMatch(each -> each.reserved() == 6000);
        awaitNothingReserved();

        // The rig's start timeout is below Trino's client timeout, so this start comes too late.
        JsonNode page = trino.untilRows(posted);
        awaitKilled(page);
        awaitLease(trino.find(page), Lease.State.CANCELLED);
    }

    @Test
    void aClusterThatHidesAUsersQueriesGetsNoneOfThem() throws Exception {
        Path rules = folder.resolve("fra/etc/rules.json");
        String sound = Files.readString(rules);
        try {
            String hiding = "{\"user\": \"tollgate\", \"queryOwner\": \"ann|carl\", \"allow\": []}, ";
            Files.writeString(rules, sound.replace("\"queries\": [", "\"queries\": [" + hiding));
            await(
                    "the new rules",
                    () -> trino.all().stream().noneMatch(query -> query.site().equals("fra")));
            assertThat(siteOf(AT_FRA, "X-Trino-User", "carl")).isEqualTo("iad");
        } finally {
            Files.writeString(rules, sound);
        }
        await(
                "the old rules",
                () -> trino.all().stream().anyMatch(query -> query.site().equals("fra")));
    }

    @Test
    void aStatementThatCouldOutliveItsLeaseIsRefused() throws Exception {
        assertRefused(trino.post(AT_FRA, "X-Trino-Session", "query_max_run_time=1h"), "could outlive its lease");
    }

    @Test
    void aTenantsMaxRunMustCoverTrinosLimitToo() throws Exception {
        assertRefused(trino.post(AT_IAD, "X-Trino-User", "brief"), "max_run_s");
        assertThat(trino.run(AT_IAD, "X-Trino-User", "bounded").rows()).isEqualTo("[[25]]");
    }

    @Test
    void aPreemptibleTenantsQueryNeedsNoTagAndRunsToItsEnd() throws Exception {
        JsonNode page = trino.untilEnd(trino.submit(AT_IAD, "X-Trino-User", "batch"));
        assertThat(page.at("/stats/state").asText()).isEqualTo("FINISHED");
        assertThat(admission(trino.find(page)).decision().placement().rigid()).isTrue();
        awaitLease(trino.find(page), Lease.State.COMPLETED);
    }

    @Test
    void cancellingTheLeaseKillsTheQuery() throws Exception {
        JsonNode page = trino.untilRows(trino.submit(LARGE));
        tollgate.cancel(trino.find(page).leaseId());
        awaitKilled(page);
    }

    @Test
    void aDeadRouterLetsNothingThroughAndTheNextTakesItsLeasesOver() throws Exception {
        JsonNode page = trino.untilRows(trino.submit(LARGE));
        assertThat(trino.postNamingGroup("nowhere")).containsOnly("200");
        rig.router.process.destroyForcibly().waitFor();

        assertThat(trino.post(AT_FRA).statusCode()).isEqualTo(500);
        for (String group : List.of("fra", "adhoc", "tollgate\u2192fra", "tollgate%E2%86%92fra", "tollgate?fra")) {
            assertThat(trino.postNamingGroup(group)).as(group).containsOnly("500");
        }

        rig.startRouter();
        String id = trino.find(page).leaseId();
        Thread.sleep(TrinoRig.LEASE_S * 1000L / 4);
        await("a renewal", () -> tollgate.get(id).record().lease().remainingS() > TrinoRig.LEASE_S * 0.9);
        assertThat(trino.find(page).state()).isEqualTo("RUNNING");
        assertThat(tollgate.get(trino.find(page).leaseId()).record().mayRun()).isTrue();
        trino.cancel(page);
    }

    @Test
    void aClusterThatIsSwitchedOffInTheGatewayGetsNothing() throws Exception {
        trino.backend("update", rig.backend("iad").replace("true", "false"));
        try {
            await("the router", () -> trino.post(AT_IAD).statusCode() == 400);
            assertRefused(trino.post(AT_IAD), "allowed_sites");
        } finally {
            trino.backend("update", rig.backend("iad"));
        }
        awaitRuns(AT_IAD);
    }

    @Test
    void withTollgateDownNothingStartsAndWhatRunsEndsWithinItsLease() throws Exception {
        JsonNode page = trino.untilRows(trino.submit(LARGE));
        int before = trino.all().size();
        rig.cluster.killAll();
        long downNanos = System.nanoTime();
        try {
            assertRefused(trino.post(AT_FRA), "Tollgate cannot be reached");
            await("its end", () -> trino.find(page).state().equals("FAILED"));
            assertThat(Duration.ofNanos(System.nanoTime() - downNanos))
                    .isLessThan(Duration.ofSeconds(TrinoRig.LEASE_S));
            // Trino's limit and the router's kill are both in time, and which comes first depends on the last renewal.
            assertThat(trino.untilEnd(page).at("/error/message").asText())
                    .containsAnyOf("exceeded maximum time limit", "could not be renewed");
            assertThat(trino.all()).hasSize(before);
        } finally {
            rig.cluster.start(progress -> {});
        }
        awaitRuns(AT_FRA);
    }

    @Test
    void theRouterAnswersOnlyCallersWithACertificate() throws Exception {
        List<Object> curl =
                List.of("curl", "-sS", "--cacert", "tls/authority.pem", "-d", "{}", rig.routerUrl() + "/route");
        assertThat(new Launch(folder, curl.stream()).process.waitFor()).isNotZero();
        Stream<Object> certified = Stream.concat(curl.stream(), Stream.of("--cert", "tls/caller.pem"));
        assertThat(new Launch(folder, certified).expect(0)).contains("analyzeRequest");
    }

    @Test
    void importReadsTrinosOwnEvents() throws Exception {
        String joined = idOf(AT_IAD);
        String failed = idOf("SELECT nothing FROM tpch.sf1.nation");
        await("the events", () -> Stream.of(joined, failed).allMatch(rig.divertedEvents.toString()::contains));
        Files.write(folder.resolve("events.jsonl"), rig.divertedEvents);

        Launch.tollgate(folder, "import", "events.jsonl", "--catalog", "catalog.yaml", "--out", "trace.jsonl")
                .expect(0);

        Map<String, TraceLine> trace = Files.readAllLines(folder.resolve("trace.jsonl")).stream()
                .map(text -> Json.parse(text.getBytes(StandardCharsets.UTF_8), TraceLine.class))
                .collect(Collectors.toMap(line -> line.query().id(), line -> line));
        assertThat(trace).containsKey(joined).doesNotContainKey(failed);
        Query query = trace.get(joined).query();
        assertThat(query.tenant()).isEqualTo("ann");
        assertThat(query.inputs())
                .extracting(Input::name)
                .containsExactlyInAnyOrder("tpch.sf1.nation", "tpch.sf1.region");
        assertThat(query.inputs())
                .as("tpch counts no bytes, so the catalog's size stands")
                .allMatch(input -> input.gb() == 1);
        JsonNode figures = new ObjectMapper()
                .readTree(rig.divertedEvents.stream()
                        .filter(event -> event.contains(joined))
                        .findAny()
                        .orElseThrow())
                .get("statistics");
        assertThat(trace.get(joined).runsS())
                .isCloseTo(figures.get("executionTime").asDouble(), within(0.01));
        assertThat(query.cores() * query.durationS())
                .isCloseTo(figures.get("cpuTime").asDouble(), within(0.001));
    }

    private static String siteOf(String sql, String... headers) throws IOException, InterruptedException {
        JsonNode page = trino.untilEnd(trino.submit(sql, headers));
        assertThat(page.has("error")).as(page.toString()).isFalse();
        return trino.find(page).site();
    }

    private static String idOf(String sql) throws Exception {
        return trino.untilEnd(trino.submit(sql)).get("id").asText();
    }

    private static void assertRefused(HttpResponse<String> response, String why) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
        assertThat(response.body()).contains(why);
    }

    private static void awaitRuns(String sql) throws Exception {
        await(sql, () -> trino.post(sql).statusCode() == 200);
        assertThat(trino.untilEnd(trino.submit(sql)).at("/stats/state").asText())
                .isEqualTo("FINISHED");
    }

    private static void awaitNothingReserved() throws Exception {
        await("all is released", () -> tollgate.capacity().resources().stream().allMatch(each -> each.reserved() == 0));
    }

    private static void awaitKilled(JsonNode page) throws Exception {
        await("the kill", () -> trino.find(page).state().equals("FAILED"));
        assertThat(trino.untilEnd(page).at("/error/message").asText()).contains("Tollgate's lease");
    }

    private static void awaitLease(Seen query, Lease.State state) throws Exception {
        await("the lease's end", () -> !tollgate.get(query.leaseId()).record().mayRun());
        assertThat(tollgate.get(query.leaseId()).record().lease().state()).isEqualTo(state);
    }

    private static void await(String what, Poll.Condition condition) throws Exception {
        assertThat(Poll.until(Duration.ofSeconds(50), condition))
                .as("%s; the router says:%n%s", what, rig.router.output())
                .isTrue();
    }

    private static Event.Admit admission(Seen query) {
        return event(Event.Admit.class, query);
    }

    private static <T extends Event> T event(Class<T> type, Seen query) {
        return tollgate.events("all", 0).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .filter(event ->
                        Json.STRICT.valueToTree(event).path("id").asText().equals(query.leaseId()))
                .findAny()
                .orElseThrow(() -> new AssertionError("No " + type.getSimpleName() + " for " + query));
    }
}
