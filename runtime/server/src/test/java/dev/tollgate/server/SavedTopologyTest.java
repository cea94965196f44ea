package dev.tollgate.server;

import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.server.Calls.Reply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two operators have read version 1 of the topology, and the first has put a budget in force since. */
@Timeout(120)
class SavedTopologyTest {
    private Nodes nodes;
    private Calls eu;
    private ObjectNode first;
    private ObjectNode second;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        nodes = new Nodes(folder).replica("eu", "fra", "eu").replica("us", "iad", "us");
        nodes.start(nodes.deciding(), "eu", "us");
        eu = new Calls(nodes.url("eu"));
        await(() -> eu.get("/v1/topology").at("/latest").equals("true"));
        first = saved();
        second = saved().put("admission_usd", 7);
        first.withArray("tenants").addObject().put("name", "etl").put("max_daily_usd", 50);
        await(() -> eu.put("/v1/topology", first.toString()).status() == 200);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aStaleTopologyIsRefusedAndUndoesNothing() {
        Reply refused = eu.put("/v1/topology", second.toString());

        assertThat(refused.status()).isEqualTo(409);
        assertThat(refused.at("/field")).isEqualTo("version");
        assertThat(refused.at("/detail")).contains("is 1, but version 2 is in force");
        assertThat(eu.put("/v1/topology", second.put("version", "new").toString())
                        .at("/field"))
                .isEqualTo("version");
        assertThat(saved().at("/tenants/0/name").asText()).isEqualTo("etl");
    }

    @Test
    void aStaleTopologyThatComesWithACellIsRefused() {
        Reply refused = eu.put("/v1/cells/us", "{\"sites\": [\"iad\"], \"topology\": " + second + "}");

        assertThat(refused.at("/detail")).contains("is 1, but version 2 is in force");
        assertThat(saved().at("/tenants/0/name").asText()).isEqualTo("etl");
    }

    @Test
    void aRepeatAFreshCopyAndAStatedBaseVersionAreTaken() {
        assertThat(eu.put("/v1/topology", first.toString()).at("/version")).isEqualTo("2");
        assertThat(eu.put("/v1/topology", saved().put("admission_usd", 3).toString())
                        .at("/version"))
                .isEqualTo("3");
        assertThat(eu.put("/v1/topology?base_version=3", second.toString()).at("/version"))
                .isEqualTo("4");
    }

    @Test
    void theMetricThatTheAlertsGoByTellsADrainingSiteFromARetiredOne() throws Exception {
        for (String state : List.of("retired", "draining")) {
            ObjectNode edited = saved();
            ((ObjectNode) edited.at("/sites/0")).put("state", state);
            await(() -> eu.put("/v1/topology", edited.toString()).status() == 200);

            String line = "tollgate_resource_configured{cell=\"eu\",resource=\"fra\"} ";
            await(() -> {
                String metrics = eu.get("/metrics").text();
                assertThat(metrics).doesNotContain(line + (state.equals("retired") ? "1" : "0"));
                return metrics.contains(line);
            });
        }
    }

    private ObjectNode saved() {
        return (ObjectNode) eu.get("/v1/topology").json().get("topology");
    }
}
