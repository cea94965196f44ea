package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.server.routing.Packet;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig.Peer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, of which one starts on a file whose addresses now belong to other nodes. */
@Timeout(180)
class StrayMessagesTest {
    /** Gossip comes ten times a second, so this many show that the sender has kept trying. */
    private static final int MANY = 40;

    @TempDir
    Path folder;

    @Test
    void gossipForAnotherCellDoesNotStopACell() throws Exception {
        try (Nodes nodes = new Nodes(folder, Nodes.THREE_CELLS)) {
            nodes.replica("eu", "fra", "eu").replica("us", "iad", "us").replica("ap", "sin", "ap");
            nodes.start(nodes.deciding(), "eu", "us", "ap");
            Calls us = new Calls(nodes.url("us"));
            await(() -> us.post("/v1/queries/q@iad/cancel", "").status() == 200);
            await(() -> us.post("/v1/queries/q@sin/cancel", "").status() == 200);
            // An amendment is answered once every cell has it, so eu has heard from both by then.
            await(() -> isAtEveryCell(us.put("/v1/topology", edited(us))));

            nodes.declare(at(nodes.peer("ap"), nodes.peer("us"))).writeConfig("eu");

            await(() -> dropped(us, "node") >= MANY || !answers(us, "q@iad"));
            assertThat(us.get("/v1/queries/q@iad").at("/reason")).isEqualTo("cancelled");
        }
    }

    @Test
    void aTwinThatWasFoundedOnTheSameTopologyDoesNotStopACell() throws Exception {
        assertTwinIsIgnored(Nodes.TWO_CELLS.withClusterId("prod"), Nodes.TWO_CELLS.withClusterId("twin"));
    }

    @Test
    void upgradedTwinsGetIdsOfTheirOwnAndKeepThemOverARestart() throws Exception {
        ClusterConfig old = Nodes.TWO_CELLS.foundedAt(FeatureLevel.TWO);
        assertTwinIsIgnored(old, old);
    }

    @Test
    void theGossipOfACopyWithTheSameIdIsDropped() throws Exception {
        ClusterConfig founding = Nodes.TWO_CELLS.withClusterId("prod");
        try (Nodes prod = twoCells("prod", founding);
                Nodes copy = new Nodes(Files.createDirectory(folder.resolve("copy")), founding)) {
            Calls us = new Calls(prod.url("us"));
            await(() -> us.post("/v1/queries/q@iad/cancel", "").status() == 200);
            await(() -> us.post("/v1/queries/q@fra/cancel", "").status() == 200);

            // Its gossip reaches prod's other cell, as a copy's does until that cell's answer stops it.
            try (EventLoops loops = new EventLoops()) {
                Mesh<Packet> toProd = new Mesh<>(loops, null, Packet.class, (packet, from) -> {});
                copy.replica("eu", "fra", "eu").replica("us", "iad", "us");
                new Mesh<>(
                                loops,
                                null,
                                Packet.class,
                                (packet, from) ->
                                        toProd.to(prod.peer("us").mesh()).send(packet))
                        .listen(Address.parse(copy.peer("us").mesh()));
                copy.start(copy.deciding(), "eu");

                await(() -> dropped(us, "generation") >= MANY || !answers(us, "q@fra"));
            }

            assertThat(us.get("/v1/queries/q@iad").at("/reason")).isEqualTo("cancelled");
            assertThat(us.get("/v1/queries/q@fra").at("/reason")).isEqualTo("cancelled");
        }
    }

    private void assertTwinIsIgnored(ClusterConfig founding, ClusterConfig twinsFounding) throws Exception {
        try (Nodes prod = twoCells("prod", founding);
                Nodes twin = twoCells("twin", twinsFounding)) {
            Calls us = new Calls(prod.url("us"));
            assertThat(awaitClusterId(prod)).isNotEqualTo(awaitClusterId(twin));
            await(() -> us.post("/v1/queries/q@iad/cancel", "").status() == 200);
            await(() -> new Calls(twin.url("eu"))
                            .put("/v1/queries/other@iad", query(""))
                            .status()
                    == 200);

            twin.stop("eu");
            twin.declare(at(twin.peer("us"), prod.peer("us"))).start(twin.deciding(), "eu");

            await(() -> dropped(us, "cluster") >= MANY || !answers(us, "q@iad"));
            assertThat(us.get("/v1/queries/q@iad").at("/reason")).isEqualTo("cancelled");
        }
    }

    private Nodes twoCells(String name, ClusterConfig founding) throws Exception {
        Nodes nodes = new Nodes(Files.createDirectory(folder.resolve(name)), founding);
        nodes.replica("eu", "fra", "eu").replica("us", "iad", "us").start(nodes.deciding(), "eu", "us");
        return nodes;
    }

    private static String awaitClusterId(Nodes nodes) throws Exception {
        Calls us = new Calls(nodes.url("us"));
        await(() -> !us.get("/v1/topology").at("/cluster_id").isEmpty());
        return us.get("/v1/topology").at("/cluster_id");
    }

    private static String edited(Calls node) {
        return node.get("/v1/topology").json().get("topology").toString().replace("\"servers\":10", "\"servers\":11");
    }

    private static boolean isAtEveryCell(Calls.Reply amended) {
        return amended.status() == 200 && amended.json().path("lacking_cells").isEmpty();
    }

    private static Peer at(Peer node, Peer holder) {
        return new Peer(node.name(), node.role(), node.site(), node.cell(), holder.mesh(), node.raft(), null);
    }

    private static boolean answers(Calls node, String id) {
        return node.get("/v1/queries/" + id + "?timeout_s=5").status() == 200;
    }

    private static double dropped(Calls node, String reason) {
        return Pattern.compile("dropped_messages_total\\{reason=\"" + reason + "\"} (\\S+)")
                .matcher(node.get("/metrics").text())
                .results()
                .mapToDouble(line -> Double.parseDouble(line.group(1)))
                .sum();
    }
}
