package dev.tollgate.testbed.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Placement;
import dev.tollgate.model.TraceLine;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.load.ExecutionReport;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Listen;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import dev.tollgate.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real workers in this process, with a link from a to b that can be made to lie. */
@Timeout(120)
class DriverTest {
    private static final List<String> SITES = List.of("a", "b", "c");

    private final int base = Ports.freeRange(9);
    private final Tamperer link = new Tamperer(port(0, 2));
    private final List<Worker> workers = new ArrayList<>();
    private Driver driver;

    DriverTest() throws IOException {}

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (int i = 0; i < SITES.size(); i++) {
            String site = SITES.get(i);
            Documents.write(folder.resolve(site + ".json"), config(i));
            workers.add(Worker.start(folder.resolve(site + ".json")));
            nodes.add(new ClusterFile.Node(site, "worker", site, "", 0, "http://" + address(i, 0), ""));
        }
        Chain.callRoll(config(2), null);
        driver = new Driver(new Floor(nodes, 1000, null, null), 0);
    }

    @AfterEach
    void stop() throws IOException {
        driver.close();
        workers.forEach(Worker::close);
        link.close();
    }

    @Test
    void everyByteArrivesAndNoSoonerThanTheReservedRateAllows() {
        long startNanos = System.nanoTime();
        run(Chain.query(4, 1, 0.1)).join();
        assertThat(System.nanoTime() - startNanos).isGreaterThan(990_000_000);
        ExecutionReport report = driver.figures();
        assertThat(report.bytesMoved()).isEqualTo(Chain.BYTES);
        assertThat(report.streamsChecked()).isEqualTo(2);
        assertThat(link.bytes.get()).isBetween(1_000_000L, 1_000_200L);
        assertThat(report.passed()).isTrue();
    }

    @Test
    void aChangedALostAndARepeatedByteAreEachCaught() {
        assertCaught("a stream lost bytes", all -> List.of(Arrays.copyOf(all, all.length - 1)));
        assertThat(driver.figures().passed()).isTrue();
        assertCaught("a stream arrived changed", all -> {
            all[500_000] ^= 1;
            return List.of(all);
        });
        assertCaught("bytes arrived twice", all -> List.of(Arrays.copyOf(all, all.length + 1)));
        assertCaught("bytes arrived twice", all -> List.of(all, all));
        assertThat(driver.figures().wrongStreams()).isEqualTo(3);
        assertThat(driver.figures().passed()).isFalse();
    }

    @Test
    void queriesThatWantTwiceTheCoresRunLate() {
        CompletableFuture.allOf(run(Chain.query(10, 0.1, 2)), run(Chain.query(10, 0.1, 2)))
                .join();
        assertThat(driver.figures().late()).isEqualTo(2);
        assertThat(driver.figures().slowdown().p50()).isGreaterThan(1.7);
    }

    @Test
    void workAndBytesGoNoFasterThanTheSpeedThatIsGiven() throws Exception {
        Placement onSpare = new Placement(
                Chain.PLACEMENT.parts(),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                0,
                new Placement.Deadline(1000, 1, 0.3));
        AtomicReference<DoubleConsumer> speed = new AtomicReference<>();
        CompletableFuture<?> work = driver.run(
                Chain.query(4, 0.3, 0.3), new Grant(onSpare, 0, () -> Duration.ofMinutes(1), () -> null, speed::set));
        Thread.sleep(700);
        assertThat(work).isNotDone();
        assertThat(link.bytes.get()).as("headers only").isLessThan(1000);
        long startNanos = System.nanoTime();
        speed.get().accept(0.25);
        work.join();
        assertThat(System.nanoTime() - startNanos).isGreaterThan(1_190_000_000);
        assertThat(driver.figures().bytesMoved()).isEqualTo(Chain.BYTES);
        assertThat(driver.figures().onTime())
                .as("slow, but within its deadline")
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1, 1100", "0.2, 0.4, 2200000"})
    void withADeadlineDataFlowsAtThePlannedRatesForAsLongAsTheQueryRuns(double durationS, double runsS, long bytes) {
        Placement timed = Chain.PLACEMENT.withDeadline(new Placement.Deadline(2000, 1, runsS));
        driver.run(Chain.query(4, durationS, runsS), Grant.atFullSpeed(timed, () -> Duration.ofMinutes(1)))
                .join();
        assertThat(driver.figures().bytesMoved()).isEqualTo(bytes);
    }

    @Test
    void aWorkerStopsByItselfWhenRenewalsStop() throws Exception {
        long lastRenewalNanos = System.nanoTime() + 3_000_000_000L;
        CompletableFuture<?> work = run(
                Chain.query(1, 100, 100),
                () -> Duration.ofSeconds(2).minusNanos(Math.max(0, System.nanoTime() - lastRenewalNanos)));
        assertThat(work).failsWithin(Duration.ofSeconds(30)).withThrowableThat().withMessageContaining("not renewed");
        assertThat(System.nanoTime()).as("renewals kept it going").isGreaterThan(lastRenewalNanos);
        assertStreamStops();
    }

    @Test
    void workStopsWhenTheDriverDies() throws Exception {
        var unused = run(Chain.query(1, 200, 200), () -> Duration.ofHours(1));
        Poll.await(Duration.ofSeconds(30), () -> link.bytes.get() > 0);
        driver.close();
        assertStreamStops();
    }

    @Test
    void aLostWorkerFailsItsQueries() throws Exception {
        CompletableFuture<?> work = run(Chain.query(1, 200, 200));
        Poll.await(Duration.ofSeconds(30), () -> link.bytes.get() > 0);
        workers.get(2).close();
        assertThat(work).failsWithin(Duration.ofSeconds(30));
        assertStreamStops();
        assertThat(driver.figures().onTimePercent()).isZero();
    }

    private void assertStreamStops() throws Exception {
        assertThat(Poll.until(Duration.ofSeconds(30), () -> link.streamsEnded.get() == 1))
                .isTrue();
        assertThat(link.bytes.get()).isLessThan(500_000);
    }

    private void assertCaught(String cause, Function<byte[], List<byte[]>> fault) {
        link.fault = fault;
        assertThat(run(Chain.query(1, 0.2, 60)))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining(cause);
    }

    private CompletableFuture<?> run(TraceLine line) {
        return run(line, () -> Duration.ofSeconds(30));
    }

    private CompletableFuture<?> run(TraceLine line, Supplier<Duration> lease) {
        return driver.run(line, Grant.atFullSpeed(Chain.PLACEMENT, lease));
    }

    private NodeConfig config(int index) {
        List<Peer> peers = IntStream.range(0, SITES.size())
                .mapToObj(i -> new Peer(
                        SITES.get(i),
                        Role.WORKER,
                        SITES.get(i),
                        null,
                        address(i, 1),
                        null,
                        null,
                        index == 1 && i == 0 ? link.address() : address(i, 2)))
                .toList();
        Listen listen = new Listen(address(index, 0), address(index, 1), null, address(index, 2));
        String site = SITES.get(index);
        return new NodeConfig(
                site, Role.WORKER, site, null, null, listen, ClusterConfig.found(Chain.TOPOLOGY), peers, null);
    }

    private String address(int worker, int offset) {
        return "127.0.0.1:" + port(worker, offset);
    }

    private int port(int worker, int offset) {
        return base + 3 * worker + offset;
    }
}
