package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import dev.tollgate.testing.RandomRecords;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node does with each kind of address. The test writes the packets, and the replica is scripted. */
@Timeout(60)
class AddressingTest {
    private static final long GENERATION = 7;
    private static final ClusterConfig PROD = Nodes.TWO_CELLS.withClusterId("prod");
    private static final Recipient EU = Recipient.replica("prod", "eu", "eu", GENERATION);

    private final ScriptedReplica leader = new ScriptedReplica("eu");
    private final EventLoops loops = new EventLoops();
    private final BlockingQueue<Packet> answers = new LinkedBlockingQueue<>();
    private final Mesh<Packet> mesh = new Mesh<>(loops, null, Packet.class, (packet, from) -> answers.add(packet));

    @TempDir
    Path folder;

    private Nodes nodes;

    @AfterEach
    void stop() {
        nodes.close();
        loops.close();
    }

    @Test
    void aPacketForAnotherClusterNodeOrGenerationIsDroppedCountedAndBounced() throws Exception {
        start(PROD);
        List<Recipient> others = List.of(
                Recipient.replica("twin", "eu", "eu", GENERATION),
                Recipient.replica("prod", "us", "us", GENERATION),
                Recipient.atSite("prod", "eu", "fra"),
                Recipient.replica("prod", "eu", "eu", GENERATION + 1));

        for (Recipient other : others) {
            send(other, echo(1));
            send(other, new Envelope.Ask(0, 1, new Request.Renew("q@fra"), null, null, FeatureLevel.LATEST));
            assertThat(List.of(answers.take(), answers.take()))
                    .containsOnly(
                            new Packet(Recipient.caller(other.cluster(), "test"), "eu", new Envelope.Bounced(other)));
        }
        send(EU, echo(2));

        assertThat(new Envelope.Tell(leader.messages.take())).isEqualTo(echo(2));
        assertThat(leader.requests).hasValue(0);
        assertThat(metrics())
                .contains(
                        dropped("cluster", 2), dropped("node", 4), dropped("generation", 2), dropped("unaddressed", 0));
    }

    @Test
    void anUnaddressedMessageIsDroppedEvenBeforeTheLevelRises() throws Exception {
        start(Nodes.TWO_CELLS.foundedAt(FeatureLevel.TWO));

        sendBare(echo(2));
        send(EU, echo(3));

        assertThat(new Envelope.Tell(leader.messages.take())).isEqualTo(echo(3));
        assertThat(metrics()).contains(dropped("unaddressed", 1));
    }

    @Test
    void whatANodeFromBeforeTheLastReleaseAsksOrGossipsIsDropped() throws Exception {
        start(Nodes.TWO_CELLS.foundedAt(FeatureLevel.THREE));
        Recipient eu = Recipient.replica(null, "eu", "eu", GENERATION);

        send(eu, new Envelope.Ask(0, 1, new Request.Renew("q@fra"), null, null, FeatureLevel.THREE));
        send(eu, new Envelope.WhoLeads("test", FeatureLevel.THREE, null, null, 1, false));
        send(eu, new Envelope.Tell(new Message.Gossip(1, 1, 1, 1, null, List.of(), null, null, new double[0], null)));
        send(eu, echo(3));

        assertThat(new Envelope.Tell(leader.messages.take())).isEqualTo(echo(3));
        assertThat(metrics()).contains(dropped("old_release", 3));
        assertThat(answers).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu", "agent"})
    void aNodeDoesNotStartBesideAReplicaFromBeforeTheLastRelease(String node) throws Exception {
        nodes = new Nodes(folder, Nodes.TWO_CELLS.foundedAt(FeatureLevel.THREE))
                .replica("eu", "fra", "eu")
                .replica("us", "iad", "us")
                .agent("agent", "fra");
        Envelope report = new Envelope.WhoLeads("us", FeatureLevel.THREE, null, null, 1, false);
        new Mesh<Packet>(
                        loops,
                        null,
                        Packet.class,
                        (packet, from) -> from.send(new Packet(Recipient.caller(null, node), "us", report)))
                .listen(Address.parse(nodes.peer("us").mesh()));

        assertThatThrownBy(() -> nodes.start(nodes.deciding(), node))
                .hasMessageContainingAll("us runs a release from before 0.5.0", "Stop every replica and agent");
        assertThat(folder.resolve(node)).doesNotExist();
    }

    @Test
    void onlyItsOwnClustersMemoryOfAnotherGenerationIsHeldAgainstACell() throws Exception {
        start(PROD);

        send(Recipient.replica("twin", "eu", "eu", GENERATION + 1), seen(1));
        send(Recipient.replica(null, "eu", "eu", GENERATION + 1), seen(2));
        Recipient asRemembered = Recipient.replica("prod", "eu", "eu", GENERATION + 1);
        new Mesh<>(loops, null, Packet.class, (call, from) -> {
                    if (call.envelope() instanceof Envelope.Bounced) {
                        return;
                    }
                    from.send(new Packet(Recipient.replica("twin", "eu", "eu", GENERATION + 1), "agent", seen(1)));
                    from.send(new Packet(Recipient.replica(null, "eu", "eu", GENERATION + 1), "agent", seen(2)));
                    from.send(new Packet(asRemembered, "agent", seen(4)));
                })
                .listen(Address.parse(nodes.peer("agent").mesh()));

        // A copy of the cluster would send the same, so only what is said at the agent's own address counts.
        await(() -> {
            mesh.to(nodes.peer("eu").mesh()).send(new Packet(asRemembered, "agent", seen(3)));
            return leader.witnessed.size() >= 10;
        });
        assertThat(List.copyOf(leader.witnessed)).containsOnly(new Position(1, 4));
    }

    @Test
    void aRequestFromARestoredCopyOfTheClusterIsDeclinedAndNotHeldAgainstTheCell() throws Exception {
        start(PROD);
        Envelope.Commit afterOverride = new Envelope.Commit(0, 100_001, 9, 5, GENERATION);

        send(EU, new Envelope.Ask(0, 1, new Request.Renew("q@fra"), null, afterOverride, FeatureLevel.LATEST));

        assertThat(answers.take().envelope()).isInstanceOf(Envelope.Declined.class);
        assertThat(leader.witnessed).isEmpty();
    }

    @Test
    void aNodeFollowsItsCellIntoTheNewGenerationThatAnOverrideBegins() throws Exception {
        start(PROD);
        nodes.start(leader, "agent");
        Calls agent = new Calls(nodes.url("agent"));
        leader.committed = new Position(3, 50);
        await(() -> agent.put("/v1/queries/before@fra", query("")).status() == 200);

        nodes.stop("eu");
        leader.generation = GENERATION + 1;
        leader.committed = new Position(100_000, 2);
        leader.answers = request -> request instanceof Request.Sync ? new Answer.Synced(1, PROD, List.of()) : null;
        nodes.start(leader, "eu");

        await(() -> agent.put("/v1/queries/after@fra", query("")).status() == 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LAST_RELEASE, FeatureLevel.LATEST})
    void gossipNamesItsSendersLogAndIsPackedOnlyOnceEveryNodeCanReadThat(int level) throws Exception {
        leader.generation = GENERATION;
        leader.committed = new Position(3, 50);
        nodes = new Nodes(folder, PROD.foundedAt(level))
                .replica("eu", "fra", "eu")
                .replica("us", "iad", "us");
        mesh.listen(Address.parse(nodes.peer("us").mesh()));
        nodes.start(leader, "eu");
        Message.Gossip gossip = new RandomRecords(1).next(Message.Gossip.class, 0, 2L, 3L, 4L, null);

        Packet sent;
        do {
            leader.network.sendToCell(1, gossip);
            sent = answers.take();
        } while (!(sent.envelope() instanceof Envelope.Tell));

        assertThat(sent.header().log()).isEqualTo(new Envelope.Commit(0, 3, 50, 0, GENERATION));
        assertThat(sent.packed()).isEqualTo(level == FeatureLevel.LATEST);
    }

    @Test
    void anAnswerIsPackedOnlyOnceEveryNodeCanReadThat() throws Exception {
        start(PROD.foundedAt(FeatureLevel.LAST_RELEASE));
        Envelope renewal = new Envelope.Ask(0, 1, new Request.Renew("q@fra"), null, null, FeatureLevel.LAST_RELEASE);

        send(EU, renewal);
        assertThat(answers.take().packed()).isFalse();

        leader.config = PROD;
        send(EU, renewal);
        assertThat(answers.take().packed()).isTrue();
    }

    @Test
    void anHeirsCorrectionsOfDatesDoNotComeWithALostCellsEvents() throws Exception {
        start(PROD);
        leader.corrections = List.of(new DateCorrection(2, 6, -7));
        leader.answers = request -> new Answer.Synced(1, PROD, List.of());

        assertThat(pageOf(null)).contains("date_corrections");
        assertThat(pageOf(ArchivedCell.of("lost", 1, 0, 9))).doesNotContain("date_corrections");
    }

    private String pageOf(ArchivedCell restored) throws InterruptedException {
        Envelope.EventRange range = new Envelope.EventRange(0, 10, null, restored);
        send(EU, new Envelope.Ask(0, 1, new Request.Sync(), range, null, FeatureLevel.LATEST));
        return new String(((Envelope.Reply) answers.take().envelope()).page(), UTF_8);
    }

    private void start(ClusterConfig founding) throws IOException {
        leader.generation = GENERATION;
        nodes = new Nodes(folder, founding).replica("eu", "fra", "eu").agent("agent", "fra");
        nodes.start(leader, "eu");
    }

    private void send(Recipient to, Envelope envelope) {
        mesh.to(nodes.peer("eu").mesh()).send(new Packet(to, "test", envelope));
    }

    private void sendBare(Envelope envelope) {
        mesh.to(nodes.peer("eu").mesh()).send(new Packet(null, envelope));
    }

    private static Envelope echo(long nonce) {
        return new Envelope.Tell(new Message.Echo(1, nonce, "fra", "fra", 0));
    }

    private static Envelope seen(long index) {
        Envelope.Commit commit = new Envelope.Commit(0, 1, index, 5, GENERATION + 1);
        return new Envelope.WhoLeads("test", FeatureLevel.LATEST, commit, null, 1, false);
    }

    private String metrics() {
        return new Calls(nodes.url("eu")).get("/metrics").text();
    }

    private static String dropped(String reason, int count) {
        return "tollgate_dropped_messages_total{reason=\"" + reason + "\"} " + count + ".0";
    }
}
