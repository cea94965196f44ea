package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's view of the topology, in front of scripted leaders of three cells. */
@Timeout(120)
class TopologyTest {
    private static final ClusterConfig FIRST = Nodes.THREE_CELLS;
    private static final ClusterConfig OF_LAST_RELEASE = FIRST.foundedAt(FeatureLevel.LAST_RELEASE);
    private static final Topology WITH_AMS = new Topology(
            Stream.concat(FIRST.topology().sites().stream(), Stream.of(new Site("ams", "eu", 1, 8)))
                    .toList(),
            FIRST.topology().links());
    private static final ClusterConfig SECOND = FIRST.amend(WITH_AMS);
    private static final ClusterConfig RESTORED_WITHOUT_AP = new Amendment(Nodes.TWO_CELLS, List.of()).renumber(1, 0);

    private final ScriptedReplica eu = new ScriptedReplica("eu");
    private final ScriptedReplica us = new ScriptedReplica("us");
    private final ScriptedReplica ap = new ScriptedReplica("ap");
    private Path folder;
    private Nodes nodes;
    private Calls agent;

    @BeforeEach
    void declare(@TempDir Path temporary) {
        folder = temporary;
        List.of(eu, us, ap).forEach(leader -> goBy(leader, FIRST));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aChangeIsAcknowledgedOnlyOnceEveryCellThatAnswersHasIt() throws Exception {
        start(FIRST, eu, us);
        eu.answers = request -> {
            if (request instanceof Request.Amend) {
                goBy(eu, SECOND);
            }
            return synced(request instanceof Request.Amend ? SECOND : FIRST);
        };
        Calls.Reply early = agent.put("/v1/topology?base_version=1&timeout_s=1", Json.text(WITH_AMS));
        assertThat(early.status() == 503
                        || early.json().path("lacking_cells").toString().contains("us"))
                .as(early.text())
                .isTrue();
        goBy(us, SECOND);
        assertThat(answered(() -> agent.put("/v1/topology?base_version=1", Json.text(WITH_AMS)))
                        .json()
                        .get("lacking_cells")
                        .toString())
                .contains("ap");
    }

    @Test
    void aCellIsFencedThoughTheFirstOtherOneIsLostToo() throws Exception {
        start(FIRST, ap);
        assertThat(agent.post("/v1/cells/us/fence?timeout_s=60", "").status()).isEqualTo(400);
        await(() -> agent.post("/v1/cells/eu/fence?seen=any&timeout_s=60", "").status() == 200);
    }

    @Test
    void noCellIsFencedWhileAnotherThatMayHearItIsSilent() throws Exception {
        start(FIRST, us);
        us.holds = Request.Fence.class::isInstance;
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(agent.post("/v1/cells/eu/fence?timeout_s=30", "").at("/detail"))
                    .contains("may still hear it: ap");
        }
        assertThat(us.held).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/topology", "/v1/cells/us"})
    void aChangeThatStatesNoVersionIsRefusedSinceItMayBeALateCopy(String path) throws Exception {
        start(FIRST, eu, us, ap);
        eu.holds = request -> request instanceof Request.Amend || request instanceof Request.Assign;
        String body = path.equals("/v1/topology") ? Json.text(WITH_AMS) : "{\"sites\": [\"fra\"]}";

        Calls.Reply reply = agent.put(path + "?timeout_s=1", body);

        assertThat(reply.status()).isEqualTo(428);
        assertThat(reply.at("/field")).isEqualTo("base_version");
        assertThat(reply.at("/detail")).contains("Add ?base_version=N");
        assertThat(eu.held).isEmpty();
    }

    @Test
    void aLateCopyOfAChangeIsRefusedThoughItsConnectionHasNotClosedYet() throws Exception {
        start(FIRST, eu, us, ap);
        eu.holds = Request.Amend.class::isInstance;
        ClusterConfig third = SECOND.amend(WITH_AMS.withAdmissionUsd(5.0));
        List.of(eu, us, ap).forEach(leader -> goBy(leader, third));

        assertThat(answered(() -> agent.put("/v1/topology?base_version=1", Json.text(WITH_AMS)))
                        .status())
                .isEqualTo(409);
        assertThat(eu.held).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"preemptible", "can_slow"})
    void aFieldThatAnOldLeaderWouldSkipReachesNoLeaderUntilTheLevelHasRisen(String field) throws Exception {
        startAtTheLastRelease();
        String tooNew = "{\"" + field + "\": true," + query("").substring(1);

        assertThat(answered(() -> agent.put("/v1/queries/q@iad", tooNew)).at("/field"))
                .isEqualTo(field);
        assertThat(answered(() -> agent.post("/v1/quote", tooNew)).at("/field")).isEqualTo(field);

        ClusterConfig raised = new Amendment(OF_LAST_RELEASE, List.of()).raise(FeatureLevel.LATEST);
        eu.answers = request -> request instanceof Request.Sync ? synced(raised) : null;
        assertThat(answered(() -> agent.put("/v1/queries/q@iad", tooNew)).at("/decision"))
                .isEqualTo("admit");
    }

    @Test
    void aNewCellComesWithNoLimitThatAnOldLeaderWouldSkip() throws Exception {
        startAtTheLastRelease();
        String body = "{\"create\": true, \"sites\": [\"ams\"], \"topology\": %s}"
                .formatted(Json.text(new Topology(
                        WITH_AMS.sites(),
                        WITH_AMS.links(),
                        List.of(new TenantLimit("t", 5.0, null, null)
                                .toBuilder().maxRunning(2).build()))));

        assertThat(answered(() -> agent.put("/v1/cells/me?base_version=1", body))
                        .at("/field"))
                .isEqualTo("tenants[0].max_running");
    }

    @Test
    void noCellIsFencedThatAThirdHearsUnknownToTheFirst() throws Exception {
        long[] none = {};
        CellReport hearsUs = new CellReport(
                2,
                "ap",
                null,
                0,
                0,
                List.of(),
                none,
                none,
                none,
                new double[0],
                new boolean[0],
                List.of(),
                none,
                none,
                none,
                List.of(new CellReport.Contact(1, false, true, 0)),
                List.of(),
                0L,
                0,
                0,
                List.of(),
                null,
                none);
        ap.answers = request -> request instanceof Request.Report ? new Answer.Reported(hearsUs) : synced(FIRST);
        start(FIRST, eu, ap);
        await(() -> {
            Calls.Reply reply = agent.post("/v1/cells/us/fence", "");
            assertThat(reply.status()).isNotEqualTo(200);
            return reply.text().contains("is still answering ap");
        });
    }

    @Test
    void aMistakeInASavedTopologyIsNotBlamedOnItsVersion() throws Exception {
        start(FIRST);
        String saved = """
                {"version": 1, "sites": [{"name": "a", "region": "r", "servers": 1, "cores_per_server": 8}],
                 "links": [{"a": "a", "b": "typo", "gbps": 1, "usd_per_gb": 0, "rtt_ms": 1}]}""";
        assertThat(agent.put("/v1/topology", saved).at("/field")).isEqualTo("links[0].b");
    }

    @Test
    void aMoveThatIsBuiltOnAnotherVersionGets409() throws Exception {
        start(FIRST, eu, us, ap);
        var otherwise = eu.answers;
        eu.answers = request -> request instanceof Request.Assign
                ? new Answer.Invalid("base_version", "is 7, but version 1 is in force. Edit that one.")
                : otherwise.apply(request);
        Calls.Reply reply = answered(() -> agent.put("/v1/cells/us?base_version=7", "{\"sites\": [\"fra\"]}"));
        assertThat(reply.at("/field")).isEqualTo("base_version");
        assertThat(reply.status()).isEqualTo(409);
    }

    @Test
    void nothingMovesToACellThatIsDown() throws Exception {
        start(FIRST, eu, us);
        eu.holds = Request.Assign.class::isInstance;
        assertThat(agent.put("/v1/cells/ap?base_version=1&timeout_s=60", "{\"sites\": [\"fra\"]}")
                        .at("/detail"))
                .contains("These do not", "ap");
        assertThat(eu.held).isEmpty();
    }

    @Test
    void aVersionThatWasLostInARestoreIsForgotten() throws Exception {
        goBy(eu, SECOND);
        start(FIRST, eu, us);
        await(() -> agent.get("/v1/topology").at("/version").equals("2"));
        goBy(eu, FIRST);
        await(() -> agent.get("/v1/topology").at("/version").equals("1"));
    }

    @Test
    void aCellThatARestoredOneHasForgottenIsFollowedAgainOnceItAnswers() throws Exception {
        goBy(eu, RESTORED_WITHOUT_AP);
        start(FIRST, eu);
        await(() -> agent.get("/v1/topology").json().path("cells").size() == 2);

        nodes.start(ap, "ap");

        await(() -> agent.get("/v1/queries/q@sin").status() == 200);
        await(() -> agent.get("/v1/topology").at("/version").equals("1"));
    }

    @Test
    void aCellThatARestoredOneHasForgottenIsGivenUpOnceItIsSilent() throws Exception {
        start(FIRST, eu, ap);
        await(() -> agent.get("/v1/home?site=sin").at("/cell").equals("ap"));

        nodes.stop("ap");
        goBy(eu, RESTORED_WITHOUT_AP);

        await(() -> agent.get("/v1/topology").json().path("cells").size() == 2);
    }

    @Test
    void aNodeLearnsOfAChangeFromAnyAnswer() throws Exception {
        start(FIRST, us);
        us.inForce = new Envelope.InForce(FIRST.version(), FeatureLevel.LATEST, 1, 3);
        us.answers = request -> request instanceof Request.Sync ? new Answer.Synced(1, FIRST, List.of("eu")) : null;
        us.holds = Request.Sync.class::isInstance;
        assertThat(agent.get("/v1/queries/q@iad?timeout_s=30").status()).isEqualTo(200);
        await(() -> !us.held.isEmpty());
        us.holds = request -> false;
        await(() -> agent.get("/v1/queries/q@fra?timeout_s=0").status() == 410);
    }

    @Test
    void aListCoversACellThatTheNodeHadNotHeardOf() throws Exception {
        ClusterConfig withFourth = new Amendment(FIRST, List.of())
                .assign("me", new Assignment(true, List.of("ams"), List.of(), WITH_AMS, null));
        for (ScriptedReplica leader : List.of(eu, us, ap)) {
            goBy(leader, withFourth);
            leader.answers = request ->
                    request instanceof Request.ListQueries ? new Answer.Listed(List.of(), null) : synced(withFourth);
        }
        start(FIRST, eu, us, ap);
        await(() -> agent.get("/v1/queries?timeout_s=60")
                .json()
                .path("missing_cells")
                .toString()
                .contains("me"));
    }

    @Test
    void aSiteIsNotCalledUnknownOnTheWordOfACellThatIsBehind() throws Exception {
        goBy(eu, SECOND);
        start(FIRST, eu, us);
        us.answers = request -> request instanceof Request.Submit
                ? new Answer.Invalid("inputs[0].sites", "names an unknown site.")
                : synced(FIRST);
        assertThat(answered(() -> agent.put("/v1/queries/q@iad", query("").replace("fra", "typo")))
                        .status())
                .isEqualTo(400);
        assertThat(agent.put("/v1/queries/q@iad?timeout_s=0", query("").replace("fra", "ams"))
                        .status())
                .isEqualTo(503);
    }

    @Test
    void theHomeOfASiteThatNotEveryCellKnowsNamesItsCell() throws Exception {
        goBy(eu, SECOND);
        eu.inForce = new Envelope.InForce(SECOND.version(), FeatureLevel.LATEST, 0, 3);
        start(FIRST, eu, us);
        await(() -> agent.get("/v1/home?site=ams").at("/suffix").equals("@ams:0"));
        goBy(eu, SECOND);
        await(() -> agent.get("/v1/home?site=ams").at("/suffix").equals("@ams"));
    }

    @Test
    void aCrowdAtHomeSharesItsQuestions() throws Exception {
        start(FIRST, eu, us);
        await(() -> agent.get("/v1/home?site=fra").at("/cell").equals("eu"));
        eu.holds = request -> true;
        Stream.generate(() -> agent.send("GET", "/v1/home?site=fra", ""))
                .limit(50)
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(eu.held).hasSizeLessThan(25);
    }

    @Test
    void aBusyCellIsNotCalledMissing() throws Exception {
        us.answers = request -> new Answer.Overloaded("Busy.");
        start(FIRST, eu, us, ap);
        await(() -> agent.get("/v1/queries").status() == 429);
    }

    @Test
    void noPathOutlastsItsTimeout() throws Exception {
        start(FIRST);
        assertThat(agent.get("/v1/events?cell=new&timeout_s=0").at("/detail")).contains("did not answer in time");
    }

    @Test
    void eventsComeWithTheCorrectionsOfTheirDates() throws Exception {
        us.corrections = List.of(new DateCorrection(2, 6, -7));
        start(FIRST, us);

        assertThat(answered(() -> agent.get("/v1/events?cell=us"))
                        .json()
                        .get("date_corrections")
                        .toString())
                .isEqualTo("[{\"after_seq\":2,\"last_seq\":6,\"by_ms\":-7}]");
    }

    @Test
    void reportsGoByTheCellsDateAndNotTheNodes() throws Exception {
        long dateMs = Instant.parse("2021-03-01T12:00:00Z").toEpochMilli();
        us.answers = request -> request instanceof Request.ListQueries
                ? new Answer.Listed(List.of(), null)
                : new Answer.Synced(1, FIRST, List.of(), dateMs);
        us.holds = Request.ReadActivity.class::isInstance;
        start(FIRST, us);

        assertThat(answered(() -> agent.get("/v1/usage?cell=us&from=2021-03-02T00:00:00Z"))
                        .at("/detail"))
                .contains("is not before 2021-03-01T12:00:00.001Z");
        assertThat(answered(() -> agent.get("/v1/events?cell=us")).at("/now")).isEqualTo("2021-03-01T12:00:00.001Z");
        await(() -> agent.get("/v1/queries?state=refused&from=2021-03-01").status() == 200);
        await(() -> {
            agent.get("/v1/activity");
            return us.held.stream()
                    .anyMatch(asked -> ((Request.ReadActivity) asked.request())
                            .from()
                            .toString()
                            .startsWith("2021-02-28T12"));
        });
    }

    @Test
    void refusalsThatAreNoLongerKeptAreNotCalledNone() throws Exception {
        start(FIRST);
        assertThat(agent.get("/v1/queries?state=refused&from=2020-01-01").at("/field"))
                .isEqualTo("from");
        assertThat(agent.get("/v1/queries?state=refused&to=%2B999999999-01-01").at("/field"))
                .isEqualTo("to");
    }

    private void startAtTheLastRelease() throws IOException {
        List.of(eu, us, ap).forEach(leader -> goBy(leader, OF_LAST_RELEASE));
        start(OF_LAST_RELEASE, eu, us, ap);
    }

    private void start(ClusterConfig founding, ScriptedReplica... leaders) throws IOException {
        nodes = new Nodes(folder, founding)
                .agent("iad", "iad")
                .replica("eu", "fra", "eu")
                .replica("us", "iad", "us")
                .replica("ap", "sin", "ap");
        for (ScriptedReplica leader : leaders) {
            nodes.start(leader, leader.leader);
        }
        nodes.start(us, "iad");
        agent = new Calls(nodes.url("iad"));
    }

    private static Calls.Reply answered(Supplier<Calls.Reply> call) {
        return Stream.generate(call)
                .filter(reply -> reply.status() != 503)
                .findFirst()
                .orElseThrow();
    }

    private static void goBy(ScriptedReplica leader, ClusterConfig config) {
        leader.inForce = new Envelope.InForce(
                config.version(),
                config.featureLevel(),
                0,
                config.topology().sites().size());
        leader.answers = request -> request instanceof Request.OfId ? null : synced(config);
    }

    private static Answer synced(ClusterConfig config) {
        return new Answer.Synced(1, config, List.of());
    }
}
