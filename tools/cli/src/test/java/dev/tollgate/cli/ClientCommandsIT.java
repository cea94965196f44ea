package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands run, submit, explain, status and cancel, as processes against a real cluster. */
@Timeout(300)
class ClientCommandsIT {
    private static final String AGENT = "c-agent-1";
    /** Both the shell and its child ignore SIGTERM. The child keeps touching a file for as long as it lives. */
    private static final String STUBBORN =
            "trap '' TERM; (while :; do touch \"$TOLLGATE_QUERY_ID.alive\"; sleep 0.1; done) & echo started; wait";

    /** Only a lease that must be renewed or run out within its test is short. */
    private static final int SHORT_LEASE_S = 20;

    private static final int LONG_LEASE_S = 600;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static String url;
    private static BlockingClient client;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false));
        url = cluster.nodes().node(AGENT).url();
        client = TollgateClient.connect(ClientOptions.of(url)).blocking();
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void runHandsOverThePlacementKeepsTheLeaseAndPassesTheStatusOn() throws Exception {
        Path query = query("kept@a", 1, SHORT_LEASE_S);
        String script =
                "echo \"at $TOLLGATE_SITES $TOLLGATE_PLACEMENT\"; cat \"$TOLLGATE_PLACEMENT_FILE\"; sleep %d; exit 3"
                        .formatted(SHORT_LEASE_S + 1);
        assertThat(tollgate("run", query, "--", "sh", "-c", script).expect(3))
                .contains("at a {\"parts\"", "}\n{\"parts\"");
        assertThat(state("kept@a")).isEqualTo(Lease.State.COMPLETED);
        assertThat(tollgate("run", query, "--", "echo", "ran twice").expect(75))
                .contains("--new-id")
                .doesNotContain("ran twice");
    }

    @Test
    void ofTwoRunsWithOneIdOnlyTheFirstRunsAndTheSecondLeavesItAlone() throws Exception {
        Path query = query("twice@a", 1);
        Launch first = tollgate("run", query, "--", "sh", "-c", "echo started; until [ -e go ]; do sleep 0.1; done");
        try {
            first.awaitOutput("started");
            assertThat(tollgate("run", query, "--", "echo", "ran twice").expect(75))
                    .contains("held by another submitter")
                    .doesNotContain("ran twice");
            assertThat(tollgate("submit", query).expect(0)).contains("twice@a was admitted");
            assertThat(state("twice@a")).isEqualTo(Lease.State.HELD);
        } finally {
            Files.createFile(folder.resolve("go"));
        }
        first.expect(0);
        assertThat(state("twice@a")).isEqualTo(Lease.State.COMPLETED);
        assertThat(tollgate("run", query("twice@a", 2), "--", "true").expect(2)).contains("different query");
    }

    @Test
    void ofTwoReservationsWithOneIdOnlyTheFirstMayRunOrEndIt() {
        Query query = Query.of("reserved@a", 60, List.of(Input.of(List.of("a"), 0, 1)))
                .withLeaseS(LONG_LEASE_S)
                .withMaxWaitS(120);
        try (Reservation first = client.reserve(query)) {
            try (Reservation second = client.reserve(query)) {
                assertThat(second.mayRun()).isFalse();
                second.cancel().join();
            }
            assertThat(first.mayRun()).isTrue();
            assertThat(state(query.id())).isEqualTo(Lease.State.HELD);
        }
    }

    @Test
    void theCommandOfAKilledRunIsStopped() throws Exception {
        Launch run = startStubborn("killed@a", SHORT_LEASE_S);
        List<ProcessHandle> family = run.process.descendants().toList();
        try {
            run.process.destroyForcibly();
            Poll.await(Duration.ofMinutes(2), () -> state("killed@a") == Lease.State.EXPIRED);
            assertThat(family).allMatch(ProcessFamily::hasEnded);
            assertChildIsGone("killed@a");
        } finally {
            family.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void runTellsTheCommandWhatIsDown() throws Exception {
        Path query = Files.writeString(
                folder.resolve("down.yaml"),
                "{id: down@a, duration_s: 60, lease_s: 20, max_wait_s: 120, compute_sites: [b], inputs: [{sites: [b], gb: 1, cores: 1}]}");
        Launch run = tollgate(
                "run",
                query,
                "--",
                "sh",
                "-c",
                "echo started; until grep -qx b \"$TOLLGATE_DOWN_FILE\"; do sleep 0.1; done");
        run.awaitOutput("started");
        cluster.pause("b-agent-1");
        try {
            assertThat(run.expect(0)).contains("Down in the placement: b");
        } finally {
            cluster.resume("b-agent-1");
        }
        Query atB = Query.of("probe@a", 1, List.of(Input.of(List.of("b"), 1, 1)));
        Poll.await(Duration.ofSeconds(30), () -> client.quote(atB) instanceof Decision.Admission);
    }

    @Test
    void aCancellationStopsTheCommandAndItsChildren() throws Exception {
        Launch run = startStubborn("cancelled@a", SHORT_LEASE_S);
        assertThat(tollgate("cancel", "cancelled@a").expect(0)).contains("ended: cancelled");
        assertThat(run.expect(137)).contains("The lease has ended: cancelled. Stopping");
        assertChildIsGone("cancelled@a");
    }

    @Test
    void aCancelledQueryWithNoLabelKeepsItsRoomUntilItsHolderHasHeard() throws Exception {
        Input atC = new Input("", List.of("c"), 0, 60, 0, false, null, List.of("c"));
        Query all = Query.of("plain@c", 60, List.of(atC)).withLeaseS(LONG_LEASE_S);
        assertThat(client.submit(all.withMaxWaitS(120)).mayRun()).isTrue();

        assertThat(tollgate("cancel", "plain@c").expect(0)).contains("ended: cancelled");

        assertThat(client.submit(all.withId("early@c")).mayRun()).isFalse();
        client.complete("plain@c", null);
        assertThat(client.submit(all.withId("next@c").withMaxWaitS(120)).mayRun())
                .isTrue();
        client.cancel("next@c");
    }

    @Test
    void aLeaseThatCannotBeRenewedStopsTheCommand() throws Exception {
        Launch run = startStubborn("cut@a", SHORT_LEASE_S);
        cluster.pause(AGENT);
        try {
            run.awaitOutput("Stopping the command");
        } finally {
            cluster.resume(AGENT);
        }
        run.expect(137);
        assertChildIsGone("cut@a");
    }

    @Test
    void sigtermStopsTheCommandAndReleases() throws Exception {
        Launch run = startStubborn("signalled@a", LONG_LEASE_S);
        run.process.destroy();
        run.expect(143);
        assertThat(state("signalled@a")).isEqualTo(Lease.State.CANCELLED);
        assertChildIsGone("signalled@a");
    }

    @Test
    void aRejectionIsExplainedWithWhatWouldChangeIt() throws Exception {
        Path query = query("big@a", 150);
        assertThat(tollgate("run", query, "--", "echo", "it ran").expect(75))
                .contains("never_fits")
                .doesNotContain("it ran");
        assertThat(tollgate("explain", query).expect(0))
                .contains("big@a was rejected as never_fits")
                .containsPattern("no compute_sites +admitted at")
                .containsPattern("1/2 of the cores +admitted at a");
        assertThat(tollgate("explain", query("big@a", 1)).expect(0))
                .contains("belongs to a different query", "would be admitted at a", "red\\u001b[31m")
                .doesNotContain("\033");
    }

    @Test
    void submitAndStatusAgree() throws Exception {
        String printed =
                tollgate("submit", "--json", "--new-id", query("sent@b", 1)).expect(0);
        JsonNode record = Json.STRICT.readTree(printed.substring(printed.indexOf('{')));
        String id = record.get("id").asText();
        assertThat(id).matches("sent\\..+@b");
        assertThat(tollgate("status", id, "other").expect(1)).contains(id + " was admitted at a", "other is not known");
        assertThat(tollgate("status").expect(0)).contains("1 of 1 cells answer", "100 cores", "a>b");
    }

    @Test
    void lookingAtAnAbandonedWaiterDoesNotAdmitIt() throws Exception {
        Query whole = Json.STRICT.readValue("""
                {"id": "whole@c", "duration_s": 60, "lease_s": 600, "compute_sites": ["c"],
                 "inputs": [{"sites": ["c"], "gb": 0, "cores": 100}]}
                """, Query.class);
        assertThat(client.submit(whole).held()).isTrue();
        try (TollgateClient caller = TollgateClient.connect(ClientOptions.of(url))) {
            Query gone = whole.withId("gone+1@c").withMaxWaitS(600);
            assertThatThrownBy(() -> BlockingClient.await(
                            caller.request("PUT", "/v1/queries/gone%2B1@c?timeout_s=2", gone, JsonNode.class)))
                    .isInstanceOfSatisfying(
                            TollgateException.class,
                            pending -> assertThat(pending.status()).isEqualTo(202));
        }
        // By the end of this wait, the leader has given up on that caller.
        assertThat(client.submit(whole.withId("later@c").withMaxWaitS(6)).held())
                .isFalse();
        client.cancel("whole@c");
        assertThat(tollgate("explain", "gone+1@c").expect(1)).contains("is waiting");
        assertThat(tollgate("status", "gone+1@c").expect(0)).contains("is waiting");
        Poll.await(Duration.ofSeconds(30), () -> client.get("gone+1@c").record() != null);
        assertThat(state("gone+1@c")).isEqualTo(Lease.State.HELD);
        client.cancel("gone+1@c");
    }

    private static Launch startStubborn(String id, int leaseS) throws Exception {
        Launch run = tollgate("run", query(id, 1, leaseS), "--", "sh", "-c", STUBBORN);
        run.awaitOutput("started");
        Poll.await(Duration.ofSeconds(30), () -> Files.exists(folder.resolve(id + ".alive")));
        return run;
    }

    private static void assertChildIsGone(String id) throws Exception {
        Path alive = folder.resolve(id + ".alive");
        Files.delete(alive);
        Thread.sleep(500);
        assertThat(alive).doesNotExist();
    }

    private static Lease.State state(String id) {
        return client.get(id).record().lease().state();
    }

    private static Path query(String id, int cores) throws IOException {
        return query(id, cores, LONG_LEASE_S);
    }

    private static Path query(String id, int cores, int leaseS) throws IOException {
        return Files.writeString(folder.resolve(id + ".yaml"), """
                id: %s
                duration_s: 60
                lease_s: %d
                max_wait_s: 120
                compute_sites: [a]
                inputs: [{name: "red\\e[31m", sites: [a], gb: 1, cores: %d}]
                """.formatted(id, leaseS, cores));
    }

    private static Launch tollgate(String command, Object... arguments) throws IOException {
        return Launch.tollgate(
                folder,
                Stream.concat(Stream.of(command, "--url", url, "--patience", 120), Stream.of(arguments))
                        .toArray());
    }
}
