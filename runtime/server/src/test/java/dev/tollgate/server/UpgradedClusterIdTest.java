package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An upgraded cluster's ID is in no configuration file, and the log that gave it one can be lost. */
@Timeout(180)
class UpgradedClusterIdTest {
    private static final ClusterConfig OLD = ClusterConfig.found(
                    Nodes.TOPOLOGY, List.of(new Cell("eu", List.of("fra", "iad"), List.of("fra"))))
            .foundedAt(FeatureLevel.TWO);

    private final EventLoops loops = new EventLoops();
    private final ScriptedReplica replica = new ScriptedReplica("nobody");
    private final Map<String, String> idOfAgent = new ConcurrentHashMap<>();
    private final BlockingQueue<Request.RaiseFeatureLevel> raises = new LinkedBlockingQueue<>();
    private volatile ClusterConfig logged = OLD;

    @TempDir
    Path folder;

    private Nodes nodes;

    @BeforeEach
    void declare() {
        nodes = new Nodes(folder, OLD).replica("eu", "fra", "eu");
        replica.answers = request -> {
            if (request instanceof Request.RaiseFeatureLevel raise) {
                raises.add(raise);
            }
            return new Answer.Synced(1, logged, List.of());
        };
    }

    @AfterEach
    void stop() {
        nodes.close();
        loops.close();
    }

    @Test
    void aCellThatIsOverriddenOnAnEmptyMachineKeepsItsClustersIdAndItsAgents() throws Exception {
        nodes.agent("agent", "fra").start(nodes.deciding(), "eu", "agent");
        String first = awaitId("agent");

        nodes.stop("eu");
        Files.move(folder.resolve("eu"), folder.resolve("lost"));
        Files.delete(folder.resolve("eu.seen.found"));
        nodes.start(nodes.deciding(), "eu");
        OperatorOverride.order(DataFolder.existing(folder.resolve("eu")), Duration.ofSeconds(60));

        assertThat(awaitId("eu")).isEqualTo(first);
        Calls agent = new Calls(nodes.url("agent"));
        await(() -> agent.put("/v1/queries/after@fra", query("")).status() == 200);
    }

    @Test
    void aRaiseTakesAnIdThatANodeHasLearntSinceItsLastReport() throws Exception {
        startAmong("knows", "missed");
        replica.witnessed.take();
        replica.witnessed.take();

        idOfAgent.put("knows", "first");
        replica.leader = "eu";

        assertThat(raises.take().clusterId()).isEqualTo("first");
    }

    @Test
    void aMachineFromATwinDoesNotGiveTheClusterItsId() throws Exception {
        idOfAgent.putAll(Map.of("a", "a-twin", "b", "prod", "c", "prod", "d", "z-twin"));
        replica.leader = "eu";

        startAmong("a", "b", "c", "d");

        assertThat(raises.take().clusterId()).isEqualTo("prod");
    }

    @Test
    void aNodeThatHasSeenARaiseMakesItAgainUnderThatIdIfItIsLost() throws Exception {
        replica.leader = "eu";
        logged = OLD.foundedAt(FeatureLevel.LATEST).withClusterId("first");
        startAmong();
        assertThat(awaitId("eu")).isEqualTo("first");

        logged = OLD;
        await(() -> id("eu").isEmpty());

        assertThat(raises.take().clusterId()).isEqualTo("first");
    }

    @Test
    void aLogThatIsRestoredWhenNoNodeHasTheIdTakesTheSameOneAgain() throws Exception {
        replica.leader = "eu";
        replica.generation = 7;
        replica.holds = request -> request instanceof Request.Sync;
        startAmong();
        String first = raises.take().clusterId();
        nodes.stop("eu");
        Files.deleteIfExists(folder.resolve("eu.seen.found"));
        raises.clear();

        replica.holds = request -> false;
        startAmong();

        assertThat(raises.take().clusterId()).isEqualTo(first);
    }

    @Test
    void aRestartedCellRaisesUnderTheIdThatOnlyAFencedCellHad() throws Exception {
        ClusterConfig two = Nodes.TWO_CELLS.foundedAt(FeatureLevel.TWO);
        nodes = new Nodes(folder, two).replica("eu", "fra", "eu").replica("us", "iad", "us");
        logged = two;
        replica.leader = "eu";
        replica.generation = 7;
        BlockingQueue<Request.RaiseFeatureLevel> laterRaises = new LinkedBlockingQueue<>();
        List<String> fenced = new CopyOnWriteArrayList<>();
        ScriptedReplica survivor = new ScriptedReplica("us");
        survivor.answers = request -> {
            if (request instanceof Request.RaiseFeatureLevel raise) {
                laterRaises.add(raise);
            }
            return new Answer.Synced(1, two, List.copyOf(fenced));
        };
        startAmong();
        nodes.start(survivor, "us");
        String first = raises.take().clusterId();
        await(() -> survivor.network.generationOf("eu") == 7);

        nodes.stop("eu");
        nodes.stop("us");
        nodes.start(survivor, "us");
        fenced.add("eu");

        assertThat(laterRaises.take().clusterId()).isEqualTo(first);
    }

    @Test
    @KnownBug("KN38")
    void anAgentFollowsItsCellBackToTheIdOfARestoredBackup() throws Exception {
        replica.leader = "eu";
        logged = OLD.foundedAt(FeatureLevel.LATEST).withClusterId("after-the-loss");
        nodes.agent("agent", "fra").start(replica, "eu", "agent");
        awaitId("agent");

        nodes.stop("eu");
        Files.deleteIfExists(folder.resolve("eu.seen.found"));
        logged = OLD.foundedAt(FeatureLevel.LATEST).withClusterId("of-the-backup");
        nodes.start(replica, "eu");
        awaitId("eu");

        assertThat(new Calls(nodes.url("agent"))
                        .get("/v1/events?cell=eu&timeout_s=15")
                        .status())
                .as("the answer through the agent")
                .isEqualTo(200);
    }

    /** The agents are the test's, and only answer a replica that calls them. */
    private void startAmong(String... agents) throws IOException {
        for (String name : agents) {
            Envelope report = new Envelope.WhoLeads(
                    name, FeatureLevel.LATEST, new Envelope.Commit(0, 1, 1, 1, 0), null, 1, false);
            new Mesh<Packet>(loops, null, Packet.class, (packet, from) -> {
                        if (packet.envelope() instanceof Envelope.WhoLeads) {
                            from.send(new Packet(Recipient.caller(idOfAgent.get(name), "eu"), name, report));
                        }
                    })
                    .listen(Address.parse(nodes.agent(name, "fra").peer(name).mesh()));
        }
        replica.committed = new Position(1, 1);
        nodes.start(replica, "eu");
    }

    private String awaitId(String node) throws Exception {
        await(() -> !id(node).isEmpty());
        return id(node);
    }

    private String id(String node) {
        return new Calls(nodes.url(node)).get("/v1/topology").at("/cluster_id");
    }
}
