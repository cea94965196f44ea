package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.ops;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.formats.Json;
import dev.tollgate.ports.Ports;
import dev.tollgate.server.Calls.Reply;
import dev.tollgate.server.routing.ProbeCounts;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests find the leader, and probes an agent. A scripted leader answers a read with its own name as the ID. */
@Timeout(60)
class RoutingTest {
    private static final String READ = "/v1/queries/q@fra?timeout_s=30";

    private final ScriptedReplica first = new ScriptedReplica("first");
    private final ScriptedReplica second = new ScriptedReplica("first");
    private Nodes nodes;
    private Calls agent;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        nodes = new Nodes(folder).agent("fra", "fra").agent("iad-1", "iad").agent("iad-2", "iad");
        nodes.replica("first", "fra", "eu").replica("second", "iad", "eu");
        nodes.start(second, "fra", "second");
        agent = new Calls(nodes.url("fra"));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aRequestOutlivesTheDeathOfItsLeader() throws Exception {
        first.holds = request -> true;
        nodes.start(first, "first");
        CompletableFuture<Reply> reply = agent.send("GET", READ, "");
        first.held.take();
        nodes.stop("first");
        second.leader = "second";
        assertThat(reply.get().at("/id")).isEqualTo("second");
    }

    @Test
    void aRequestOutlivesAResignation() throws Exception {
        first.holds = request -> true;
        nodes.start(first, "first");
        CompletableFuture<Reply> reply = new Calls(nodes.url("first")).send("GET", READ, "");
        ScriptedReplica.Held held = first.held.take();
        first.leader = null;
        held.reply().accept(new Answer.Unavailable("Deposed."));
        second.leader = "second";
        assertThat(reply.get().at("/id")).isEqualTo("second");
    }

    @Test
    void aStoppingLeaderHandsOverWhileItsNodeStillServes() throws Exception {
        first.holds = request -> true;
        nodes.start(first, "first");
        CompletableFuture<Reply> reply = new Calls(nodes.url("first")).send("GET", READ, "");
        ScriptedReplica.Held held = first.held.take();
        first.onPrepareToStop = () -> {
            first.leader = "second";
            second.leader = "second";
            held.reply().accept(new Answer.Unavailable("Deposed."));
            reply.join();
        };
        nodes.stop("first");
        assertThat(reply.get().at("/id")).isEqualTo("second");
    }

    @Test
    void aSilentLeaderIsLeftBehind() throws Exception {
        int port = Address.parse(nodes.peer("first").mesh()).port();
        try (ServerSocket paused = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Reply> reply = agent.send("GET", READ, "");
            try (var unused = paused.accept()) {
                second.leader = "second";
                assertThat(reply.get().at("/id")).isEqualTo("second");
            }
        }
    }

    @Test
    void withNoLeaderRequestsWaitQuietlyAndThenGet503() throws Exception {
        first.leader = null;
        nodes.start(first, "first");
        String reads = ops(IntStream.range(0, 500).mapToObj(number -> op("get", number + "@fra")));
        Reply reply = agent.post("/v1/batch?timeout_s=0", reads);
        assertThat(reply.statuses()).hasSize(500).containsOnly(503);
        assertThat(reply.at("/results/0/retry_after_s")).isEqualTo("1");
        assertThat(first.requests.get() + second.requests.get()).isLessThanOrEqualTo(500);
    }

    @Test
    void anUnknownSiteIsNotRefusedOnAGuess() {
        assertThat(agent.get("/v1/queries/q@new?timeout_s=0").status()).isEqualTo(503);
    }

    @Test
    void aReplicaThatIsAddedToTheFileIsFound() throws Exception {
        nodes.replica("third", "fra", "eu").start(new ScriptedReplica("third"), "third");
        nodes.writeConfig("fra");
        assertThat(agent.get(READ).at("/id")).isEqualTo("third");
    }

    @Test
    void aWrongAddressCannotGetAnIdDecidedInAnotherCell() throws Exception {
        nodes.replica("us", "iad", "us").start(new ScriptedReplica("us"), "us");
        nodes.declare(
                new Peer("first", Role.REPLICA, "fra", "eu", nodes.peer("us").mesh(), null, null));
        nodes.start(second, "iad-1");
        assertThat(new Calls(nodes.url("iad-1"))
                        .get("/v1/queries/q@fra?timeout_s=0")
                        .status())
                .isEqualTo(503);
    }

    @Test
    void aSiteAndItsLinkAreProvedWhileAnyOfItsAgentsLives() throws Exception {
        nodes.start(second, "iad-1", "iad-2");
        assertThat(provesLink(1)).isTrue();
        nodes.stop("iad-1");
        await(() -> provesLink(2));
        nodes.stop("iad-2");
        assertThat(provesLink(3)).isFalse();
    }

    @Test
    void aCrossingNeverGoesAroundItsLink() throws Exception {
        nodes.start(second, "iad-1");
        Peer direct = nodes.peer("iad-1");
        nodes.declare(new Peer("iad-1", Role.AGENT, "iad", null, direct.mesh(), null, Ports.freeAddress()));
        nodes.stop("fra");
        nodes.start(second, "fra");
        assertThat(provesLink(1)).isFalse();
    }

    @Test
    void everyNewsReachesTheSuccessorOfADeadLeader() throws Exception {
        ScriptedReplica sender = new ScriptedReplica("us");
        nodes.replica("us", "iad", "us").start(sender, "us");
        second.leader = "second";
        Message.Gossip gossip =
                Json.parseReply("{\"@type\": \"News\"}".getBytes(StandardCharsets.UTF_8), Message.Gossip.class);
        for (int sent = 0; sent < 3; sent++) {
            sender.network.sendToCell(0, gossip);
            assertThat(nextBesidesStandbyEchoes(Duration.ofSeconds(20))).isInstanceOf(Message.Gossip.class);
        }
    }

    /** Every replica probes each site now and then, in no leader's epoch. Only the echoes of that are passed over. */
    private Message nextBesidesStandbyEchoes(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        Message next;
        do {
            next = second.messages.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        } while (next instanceof Message.Echo echo && echo.epoch() < 0);
        return next;
    }

    @Test
    void aFollowerAndAnAgentAreConnectedBeforeEitherNeedsTheOther() throws Exception {
        assertThat(second.messages.take())
                .isInstanceOfSatisfying(
                        Message.Echo.class, echo -> assertThat(echo.epoch()).isNegative());

        // The echo's connection, and the one for requests.
        await(() -> agent.get("/metrics").text().contains("tollgate_mesh_connections 2"));
    }

    @Test
    void aStoppingNodeAnswersWhatIsOpen() throws Exception {
        first.holds = request -> true;
        nodes.start(first, "first");
        CompletableFuture<Reply> reply = agent.send("GET", READ, "");
        first.held.take();
        nodes.stop("fra");
        assertThat(reply.get().at("/detail")).contains("stopping");
    }

    @Test
    void aProbeOnATourIsPassedFromAgentToAgentAndOnlyTheLastAnswers() throws Exception {
        nodes.start(second, "iad-1");
        assertThat(provesLink(1)).isTrue();
        List<Message.Stop> onward = List.of(new Message.Stop("iad", List.of(), null));
        second.network.sendToSite("fra", new Message.Probe("second", 1, 2, List.of(), null, onward, null, null, null));

        Message.Echo echo;
        do {
            echo = (Message.Echo) nextBesidesStandbyEchoes(Duration.ofSeconds(20));
        } while (echo.nonce() != 2);
        assertThat(echo.to()).isEqualTo("iad");
        assertThat(echo.behind()).extracting(Message.Visit::site).containsExactly("fra");
    }

    @Test
    void aHubProbesItsOwnSiteAndOthersForALeader() throws Exception {
        nodes.start(second, "iad-1");
        assertThat(provesLink(1)).isTrue();
        List<Message.Stop> stops =
                List.of(new Message.Stop("fra", List.of("iad"), null), new Message.Stop("iad", List.of("fra"), null));
        second.network.sendToSite("fra", Message.Probe.of("second", 1, 2, new Message.Survey(stops, 5000)));

        Message.Echo echo;
        do {
            echo = (Message.Echo) nextBesidesStandbyEchoes(Duration.ofSeconds(20));
        } while (echo.nonce() != 2 || echo.findings().isEmpty());
        assertThat(echo.to()).isEqualTo("fra");
        assertThat(echo.findings())
                .extracting(found -> found.visit().site() + found.reached())
                .containsExactly("fra[iad]", "iad[fra]");
        assertThat(second.network.probes().of(ProbeCounts.Way.HUB)).isOne();
    }

    @Test
    void theEndsOfAHubsFansAnswerTheLeaderThatBeganTheRound() throws Exception {
        nodes.start(second, "iad-1");
        assertThat(provesLink(1)).isTrue();
        List<Message.Stop> stops =
                List.of(new Message.Stop("fra", List.of("iad"), null), new Message.Stop("iad", List.of("fra"), null));
        second.network.sendToSite("fra", Message.Probe.of("second", 1, 2, new Message.Survey(stops, 0, true)));

        Message.Echo echo;
        do {
            echo = (Message.Echo) nextBesidesStandbyEchoes(Duration.ofSeconds(20));
        } while (echo.nonce() != 2 || !echo.to().equals("iad"));
        assertThat(echo.findings())
                .extracting(found -> found.visit().site() + found.reached())
                .containsExactly("fra[iad]");
    }

    @Test
    void anEarlyProbesTicketComesBackFromTheSiteAndOverItsLink() throws Exception {
        nodes.start(second, "iad-1");
        assertThat(provesLink(1)).isTrue();
        second.network.sendToSite(
                "fra", new Message.Probe("second", 1, 2, List.of("iad"), null, null, null, null, -7L));

        List<String> answered = new ArrayList<>();
        while (answered.size() < 2) {
            Message.Echo echo = (Message.Echo) nextBesidesStandbyEchoes(Duration.ofSeconds(20));
            if (echo.nonce() == 2) {
                answered.add(echo.to() + " " + echo.ticket());
            }
        }
        assertThat(answered).containsExactlyInAnyOrder("fra -7", "iad -7");
    }

    private boolean provesLink(long nonce) throws InterruptedException {
        second.network.sendToSite("fra", new Message.Probe("second", 1, nonce, List.of("iad")));
        for (Message heard; (heard = second.messages.poll(2, TimeUnit.SECONDS)) != null; ) {
            if (heard instanceof Message.Echo echo
                    && echo.nonce() == nonce
                    && echo.to().equals("iad")) {
                return true;
            }
        }
        return false;
    }
}
