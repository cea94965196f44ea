package dev.tollgate.server;

import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import dev.tollgate.worker.Note;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas. The site fra has 100 cores on two workers, of which one never starts. */
@Timeout(120)
class SpareOfLostWorkersTest {
    @Test
    void aLostWorkersCoresAreNeitherReservedNorSharedOut(@TempDir Path folder) throws Exception {
        try (Nodes nodes = new Nodes(folder);
                EventLoops loops = new EventLoops()) {
            nodes.agent("fra", "fra").replica("eu", "fra", "eu").replica("us", "iad", "us");
            nodes.declare(worker("alive")).declare(worker("lost"));
            new Mesh<Note>(loops, null, Note.class, (call, from) -> from.send(new Note.Heartbeat(0, 0, null, true)))
                    .listen(Address.parse(nodes.peer("alive").mesh()));
            nodes.start(nodes.deciding(), "fra", "eu", "us");
            Calls agent = new Calls(nodes.url("fra"));

            await(() -> agent.put("/v1/queries/firm@fra", query(20, "\"value\": 1e6"))
                    .at("/decision")
                    .equals("admit"));
            assertThat(agent.post("/v1/quote", query(40, "\"value\": 1e6")).at("/decision"))
                    .isEqualTo("reject");
            assertThat(agent.put("/v1/queries/batch@fra", query(100, "\"preemptible\": true"))
                            .at("/decision"))
                    .isEqualTo("admit");

            await(() -> {
                double speed = agent.post("/v1/queries/batch@fra/speed", "")
                        .json()
                        .path("speed")
                        .asDouble();
                assertThat(speed).isLessThan(0.301);
                return speed > 0.299;
            });
        }
    }

    private static Peer worker(String name) {
        return new Peer(name, Role.WORKER, "fra", null, Ports.freeAddress(), null, null);
    }

    private static String query(int cores, String fields) {
        return "{" + fields + ", \"duration_s\": 100, \"lease_s\": 300, \"compute_sites\": [\"fra\"],"
                + " \"inputs\": [{\"sites\": [\"fra\"], \"gb\": 0, \"cores\": " + cores + "}]}";
    }
}
