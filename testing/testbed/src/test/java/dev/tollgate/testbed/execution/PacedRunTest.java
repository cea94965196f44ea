package dev.tollgate.testbed.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.model.Placement;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.worker.Note;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The orders that a driver gives for a query that reserves nothing. The workers only answer greetings. */
@Timeout(60)
class PacedRunTest {
    private static final double SPEED = 0.5;
    private static final Placement ON_SPARE = new Placement(
            List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of("a"))),
            new Placement.Reserved(Map.of(), Map.of()),
            0,
            0,
            new Placement.Deadline(1000, 1, 100));

    private record Order(long toMillicores, Note note) {}

    private final BlockingQueue<Order> orders = new LinkedBlockingQueue<>();
    private final List<ClusterFile.Node> workers = new ArrayList<>();
    private EventLoops loops = new EventLoops();

    @AfterEach
    void stop() {
        loops.close();
    }

    @Test
    void aWorkerOfTheLastReleaseIsGivenNoWorkThatItWouldRunAtFullSpeed() throws Exception {
        listen(addWorker(), 10_000, null);
        try (Driver driver = driver()) {
            assertThat(run(driver, 4))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContaining("upgrade the workers");
        }
        assertThat(orders).noneMatch(order -> order.note instanceof Note.Start || order.note instanceof Note.Pace);
    }

    @Test
    void aWorkerThatRejoinsIsToldTheSpeedAgain() throws Exception {
        int port = addWorker();
        listen(port, 10_000, true);
        try (Driver driver = driver()) {
            var unused = run(driver, 4);
            next(Note.Pace.class);

            loops.close();
            loops = new EventLoops();
            listen(port, 10_000, true);

            next(Note.Rejoin.class);
            assertThat(((Note.Pace) next(Note.Pace.class).note).speed()).isEqualTo(SPEED);
        }
    }

    @Test
    void aWorkerThatStandsForNoServerGetsNoPartHoweverSmall() throws Exception {
        listen(addWorker(), 10_000, true);
        listen(addWorker(), 0, true);
        try (Driver driver = driver()) {
            for (int query = 0; query < 40; query++) {
                var unused = run(driver, query % 2 == 0 ? 0.01 : 4);

                assertThat(next(Note.Start.class).toMillicores).isPositive();
            }
        }
    }

    private int addWorker() {
        int port = Ports.free();
        workers.add(new ClusterFile.Node("w" + port, "worker", "a", "", 0, "http://127.0.0.1:" + (port - 1), ""));
        return port;
    }

    private void listen(int port, long millicores, Boolean keepsPace) throws IOException {
        new Mesh<Note>(loops, null, Note.class, (note, from) -> {
                    if (note instanceof Note.Hello) {
                        from.send(new Note.Heartbeat(0, millicores, 1L, keepsPace));
                    } else {
                        orders.add(new Order(millicores, note));
                    }
                })
                .listen(Address.parse("127.0.0.1:" + port));
    }

    private Driver driver() throws IOException {
        return new Driver(new Floor(workers, 1000, null, null), 0);
    }

    private static CompletableFuture<?> run(Driver driver, double cores) {
        return driver.run(
                Chain.query(cores, 100, 100),
                new Grant(ON_SPARE, 0, () -> Duration.ofMinutes(1), () -> null, speed -> speed.accept(SPEED)));
    }

    private Order next(Class<? extends Note> type) throws InterruptedException {
        Order order = orders.take();
        while (!type.isInstance(order.note)) {
            order = orders.take();
        }
        return order;
    }
}
