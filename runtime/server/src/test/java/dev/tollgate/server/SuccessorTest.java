package dev.tollgate.server;

import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;

import dev.tollgate.formats.Json;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, of which the first cell's is lost and fenced. */
@Timeout(180)
class SuccessorTest {
    @Test
    void itsSuccessorGoesOnChangingTheTopologyWhileOtherCellsAreDown(@TempDir Path folder) throws Exception {
        try (Nodes nodes = new Nodes(folder, Nodes.THREE_CELLS)) {
            nodes.replica("eu", "fra", "eu")
                    .replica("us", "iad", "us")
                    .replica("ap", "sin", "ap")
                    .agent("sin", "sin");
            nodes.start(nodes.deciding(), "eu", "us", "ap", "sin");
            Calls us = new Calls(nodes.url("us"));
            Calls ap = new Calls(nodes.url("ap"));
            String query = query("")
                    .replace("fra", "sin")
                    .replace("60,", "60, \"lease_s\": 600, \"max_wait_s\": 100, \"compute_sites\": [\"sin\"],");
            await(() -> ap.put("/v1/queries/q@sin", query).at("/decision").equals("admit"));
            await(() -> change(us, "/v1/cells/us", "{\"sites\": [\"sin\"]}").status() == 200);

            await(() -> ap.get("/metrics")
                    .text()
                    .contains("tollgate_resource_reserved{cell=\"ap\",resource=\"sin\"} 4000"));

            nodes.stop("eu");
            await(() -> us.fence("eu").status() == 200);
            String adding = "{\"create\": true, \"sites\": [\"fra\"]}";
            await(() -> change(us, "/v1/cells/eu-2", adding).status() == 200);
            await(() -> change(us, "/v1/cells/eu-2", adding).status() == 200);

            nodes.stop("ap");
            nodes.stop("us");
            nodes.start(nodes.deciding(), "us");
            String edited = Json.text(Nodes.THREE_CELLS.topology().withAdmissionUsd(5.0));
            await(() -> change(us, "/v1/topology", edited).status() == 200);
        }
    }

    private static Calls.Reply change(Calls node, String path, String body) {
        return node.put(path + "?base_version=" + node.get("/v1/topology").at("/version"), body);
    }
}
