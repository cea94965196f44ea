package dev.tollgate.server;

import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Work that cannot slow, over HTTP. The site fra has 100 cores, and its cell has one replica. */
@Timeout(120)
class RigidWorkApiTest {
    private static final String JOB = "/v1/queries/job@fra";

    @Test
    void aJobChangesItsNodeWithNoLeaderAndItsRecordAndEventsTellOfItsEnd(@TempDir Path folder) throws Exception {
        try (Nodes nodes = new Nodes(folder)
                .agent("fra-a", "fra")
                .agent("iad-a", "iad")
                .replica("eu-1", "fra", "eu")
                .replica("us-1", "iad", "us")) {
            nodes.start(nodes.deciding(), "fra-a", "iad-a", "eu-1", "us-1");
            Calls first = new Calls(nodes.url("us-1"));
            Calls second = new Calls(nodes.url("iad-a"));
            await(() -> first.post("/v1/quote", Calls.query("ready@fra"))
                    .at("/decision")
                    .equals("admit"));
            assertThat(first.put(JOB, query("\"preemptible\": true, \"can_slow\": false"))
                            .at("/decision"))
                    .isEqualTo("admit");
            // A new agent outlasts its cell's silence by only 3 s, until it has heard that cell steadily for 1.5 s.
            await(() -> runs(first)
                    && first.get(JOB).json().at("/lease/remaining_s").asDouble(300) < 297);

            nodes.stop("eu-1");
            await(() -> runs(first) && runs(second));

            nodes.start(nodes.deciding(), "eu-1");
            await(() -> runs(second) && second.get(JOB).status() == 200);
            assertThat(second.put("/v1/queries/urgent@fra", query("\"value\": 1e6"))
                            .at("/decision"))
                    .isEqualTo("admit");
            await(() -> second.post(JOB + "/speed", "").at("/stop/reason").equals("reclaimed"));
            second.post(JOB + "/cancel", "");

            await(() -> first.get(JOB).at("/lease/preempted/at").equals("fra"));
            assertThat(first.get(JOB).at("/lease/state")).isEqualTo("cancelled");
            await(() -> first.get("/v1/events?cell=eu").text().contains("\"type\":\"spare\""));
        }
    }

    private static boolean runs(Calls node) {
        return node.post(JOB + "/speed", "").json().path("speed").asDouble() == 1;
    }

    private static String query(String fields) {
        return "{" + fields
                + ", \"duration_s\": 100, \"lease_s\": 300, \"max_wait_s\": 20, \"compute_sites\": [\"fra\"],"
                + " \"inputs\": [{\"sites\": [\"fra\"], \"gb\": 0, \"cores\": 60}]}";
    }
}
