package dev.tollgate.testbed.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.model.Placement;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.worker.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WorkerPoolTest {
    @Test
    @Timeout(120)
    void aWorkerThatStandsForNoServerIsGivenNothingToCompute() throws Exception {
        try (EventLoops loops = new EventLoops()) {
            List<ClusterFile.Node> workers = new ArrayList<>();
            for (long millicores : List.of(1000L, 0L)) {
                int port = Ports.free();
                new Mesh<Note>(
                                loops,
                                null,
                                Note.class,
                                (call, from) -> from.send(new Note.Heartbeat(0, millicores, 1L, true)))
                        .listen(Address.parse("127.0.0.1:" + port));
                workers.add(new ClusterFile.Node(
                        "has" + millicores, "worker", "a", "c", 1, "http://127.0.0.1:" + (port - 1), ""));
            }
            BlockingQueue<Consumer<WorkerPool>> heard = new LinkedBlockingQueue<>();
            WorkerPool pool = new WorkerPool(
                    workers,
                    new Mesh<Note>(
                            loops,
                            null,
                            Note.class,
                            (note, from) -> heard.add(to -> to.hear((Note.Heartbeat) note, from, rejoined -> {}))));
            pool.greet();
            while (pool.usableCount() < 2) {
                heard.take().accept(pool);
            }

            pool.freestAt("a").bookedMillicores += 2000;

            assertThat(pool.freestAt("a").name).isEqualTo("has1000");

            Placement.Part part = new Placement.Part(0, 1, "a", List.of("a"), List.of("a"));
            Placement onSpare = new Placement(
                    List.of(part), new Placement.Reserved(Map.of(), Map.of()), 0, 0, new Placement.Deadline(9, 1, 1));
            WorkAssignment spread = new WorkAssignment(Chain.query(0.5, 1, 1), onSpare, pool, 1);
            spread.deal(part);

            assertThat(spread.hands()).extracting(worker -> worker.name).containsExactly("has1000");
        }
    }
}
