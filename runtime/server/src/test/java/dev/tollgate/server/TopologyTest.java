package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's view of the topology, in front of scripted leaders of three cells. */
@Timeout(120)
class TopologyTest {
    private static final ClusterConfig FIRST = Nodes.THREE_CELLS;
    private static final Topology WITH_AMS = new Topology(
            Stream.concat(FIRST.topology().sites().stream(), Stream.of(new Site("ams", "eu", 1, 8)))
                    .toList(),
            FIRST.topology().links());
    private static final ClusterConfig SECOND = FIRST.amend(WITH_AMS);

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
        Calls.Reply early = agent.put("/v1/topology?timeout_s=1", Json.text(WITH_AMS));
        assertThat(early.status() == 503
                        || early.json().path("lacking_cells").toString().contains("us"))
                .as(early.text())
                .isTrue();
        goBy(us, SECOND);
        assertThat(answered(() -> agent.put("/v1/topology", Json.text(WITH_AMS)))
                        .json()
                        .get("lacking_cells")
                        .toString())
                .contains("ap");
    }

    @Test
    void aCellIsFencedThoughTheFirstOtherOneIsLostToo() throws Exception {
        start(FIRST, ap);
        await(() -> agent.post("/v1/cells/eu/fence", "").status() == 200);
    }

    @Test
    void nothingMovesToACellThatIsDown() throws Exception {
        start(FIRST, eu, us);
        eu.holds = Request.Assign.class::isInstance;
        assertThat(agent.put("/v1/cells/ap?timeout_s=60", "{\"sites\": [\"fra\"]}")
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
    void refusalsThatAreNoLongerKeptAreNotCalledNone() throws Exception {
        start(FIRST);
        assertThat(agent.get("/v1/queries?state=refused&from=2020-01-01").at("/field"))
                .isEqualTo("from");
        assertThat(agent.get("/v1/queries?state=refused&to=%2B999999999-01-01").at("/field"))
                .isEqualTo("to");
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
