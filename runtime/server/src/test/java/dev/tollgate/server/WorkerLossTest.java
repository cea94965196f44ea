package dev.tollgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Role;
import dev.tollgate.worker.Note;
import dev.tollgate.worker.SiteHealth;
import io.vertx.core.Context;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WorkerLossTest {
    private static final Optional<SiteHealth.Count> WHOLE = Optional.of(SiteHealth.Count.WHOLE);

    @Test
    @Timeout(30)
    void aWorkerThatHasClosedItsConnectionIsNotCountedWhileTheLoopIsHeldUp() throws Exception {
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        try (EventLoops agent = new EventLoops()) {
            SiteHealth health = new SiteHealth(agent, null, () -> null);
            try (EventLoops worker = new EventLoops()) {
                String address = Ports.freeAddress();
                new Mesh<Note>(
                                worker,
                                null,
                                Note.class,
                                (call, from) -> from.send(new Note.Heartbeat(0, 0, null, true)))
                        .listen(Address.parse(address));
                NodeConfig.Peer peer = new NodeConfig.Peer("w", Role.WORKER, "a", "c", address, null, null);
                NodeConfig.Listen unused = new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:1", null);
                health.follow(new NodeConfig(
                        "agent", Role.AGENT, "a", "c", null, unused, Nodes.TWO_CELLS, List.of(peer), null));
                while (!health.count().equals(WHOLE)) {
                    Thread.sleep(10);
                }
                Set<Context> loops = Stream.generate(agent::next).limit(100).collect(Collectors.toSet());
                CountDownLatch held = new CountDownLatch(loops.size());
                loops.forEach(loop -> loop.runOnContext(ignored -> {
                    held.countDown();
                    goOn.join();
                }));
                held.await();
            }
            Optional<SiteHealth.Count> counted = health.count();
            goOn.complete(true);
            assertThat(counted).isNotEqualTo(WHOLE);
        }
    }
}
