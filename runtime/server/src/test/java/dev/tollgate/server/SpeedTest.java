package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.spare.sites.CellReservations;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The {@code speed} call, over real sockets. The replica is scripted, and a query needs four cores at fra. */
@Timeout(60)
class SpeedTest {
    private static final String PATH = "/v1/queries/q@fra/speed";
    private static final Placement AT_A_QUARTER = new Placement(
            List.of(new Placement.Part(0, 1, "fra", List.of("fra"), List.of("fra"))),
            new Placement.Reserved(Map.of("fra", 1000L), Map.of()),
            0,
            0.25,
            new Placement.Deadline(240, 1, 60));

    private final ScriptedReplica replica = new ScriptedReplica("eu");
    private Nodes nodes;
    private Calls eu;
    private long stamp;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        nodes = new Nodes(folder).agent("one", "fra").agent("two", "fra").replica("eu", "fra", "eu");
        nodes.start(replica, "one", "two", "eu");
        eu = new Calls(nodes.url("eu"));
        holdLease(Lease.State.HELD);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aSiteSharesWhatIsNotReservedAndGoesOnWithOneAgent() throws Exception {
        assertThat(eu.post(PATH, "").at("/speed")).isEqualTo("0.25");
        awaitWhileProbing(98_000, () -> eu.post(PATH, "").at("/cores/fra").equals("3.0"));
        Calls two = new Calls(nodes.url("two"));
        awaitWhileProbing(
                98_000,
                () -> eu.batch(op("speed", "q@fra")).at("/results/0/body/speed").equals("0.75")
                        && two.get(PATH).at("/speed").equals("0.75"));
        nodes.stop("one");
        awaitWhileProbing(
                99_000,
                () -> eu.post(PATH, "").at("/speed").equals("0.5")
                        && two.get("/metrics").text().contains("tollgate_spare_in_use{resource=\"fra\"} 1000.0"));
    }

    @Test
    void aNodeThatPassedTheAdmissionOnReadsNothingAndKnowsWhenTheLeaseEnds() {
        replica.holds = request -> request instanceof Request.Get || request instanceof Request.ReadQuery;
        eu.put("/v1/queries/q@fra", query(""));
        assertThat(eu.post(PATH, "").at("/floor")).isEqualTo("0.25");
        assertThat(replica.held).isEmpty();
        replica.holds = request -> false;
        holdLease(Lease.State.COMPLETED);
        eu.post("/v1/queries/q@fra/complete", "");
        assertThat(eu.post(PATH, "").status()).isEqualTo(409);
        assertThat(eu.get(PATH).at("/lease/state")).isEqualTo("completed");
    }

    private void holdLease(Lease.State state) {
        Query query = Json.parse(query("q@fra").getBytes(StandardCharsets.UTF_8), Query.class);
        QueryRecord record = new QueryRecord(
                new Decision.Admission("q@fra", AT_A_QUARTER, 0, 1),
                new Lease(state, state == Lease.State.HELD ? 600 : 0));
        replica.answers =
                request -> request instanceof Request.ReadQuery ? new Answer.Asked(query) : new Answer.Recorded(record);
    }

    private void awaitWhileProbing(long reserved, Callable<Boolean> condition) throws Exception {
        CellReservations.Owner owner = new CellReservations.Owner(1, Map.of("fra", 100_000L), Map.of());
        await(() -> {
            CellReservations report = new CellReservations(0, 1, ++stamp, Map.of("fra", reserved), owner);
            replica.network.sendToSite("fra", new Message.Probe("eu", 1, stamp, List.of(), report));
            return condition.call();
        });
    }
}
