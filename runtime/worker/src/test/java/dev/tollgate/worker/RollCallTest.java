package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RollCallTest {
    private final EventLoops loops = new EventLoops();
    private final BlockingQueue<Note> heartbeats = new LinkedBlockingQueue<>();
    private final Mesh<Note> mesh = new Mesh<>(loops, null, Note.class, (note, from) -> heartbeats.add(note));

    @Test
    @Timeout(60)
    void aWorkerAnswersOnlyTheRollCallThatNamesIt(@TempDir Path folder) throws Exception {
        ClusterConfig founding = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 8)), List.of()))
                .withClusterId("prod");
        var listen = new NodeConfig.Listen(Ports.freeAddress(), Ports.freeAddress(), null, Ports.freeAddress());
        Path file = folder.resolve("worker.json");
        Documents.write(
                file, new NodeConfig("w", NodeConfig.Role.WORKER, "a", null, null, listen, founding, List.of(), null));
        Worker worker = Worker.start(file);
        try (worker;
                loops) {
            Connection<Note> toWorker = mesh.to(listen.mesh());

            toWorker.send(new Note.RollCall(1, Recipient.atSite("twin", "w", "a"), null));
            toWorker.send(new Note.RollCall(2, Recipient.atSite("prod", "w", "b"), null));
            toWorker.send(new Note.RollCall(3, Recipient.atSite("prod", "w", "a"), null));

            assertThat(((Note.Heartbeat) heartbeats.take()).millicores()).isEqualTo(3);
        }
    }
}
