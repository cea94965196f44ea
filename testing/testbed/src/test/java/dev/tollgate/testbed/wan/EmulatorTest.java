package dev.tollgate.testbed.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.wan.Gate.Kind;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A busy machine only makes things later, so these tests assert how soon something may happen, never how late. */
@Timeout(60)
class EmulatorTest {
    private final Triangle wan = new Triangle();

    EmulatorTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        wan.close();
    }

    @Test
    void routedTrafficTakesTheShortestRouteAndItsDelay() throws IOException {
        Socket socket = wan.connect(Kind.ROUTED);
        assertThat(Triangle.pingMs(socket)).as("with the handshake").isGreaterThanOrEqualTo(40);
        assertThat(Triangle.pingMs(socket)).isGreaterThanOrEqualTo(20);
        assertThat(wan.link("a>b").controlBytes()).isEqualTo(2);
        assertThat(wan.link("c>b").controlBytes()).isEqualTo(2);
        assertThat(wan.link("a>c").controlBytes()).isZero();
    }

    @Test
    void routedTrafficGoesAroundOneCutDirection() throws IOException {
        Socket socket = wan.connect(Kind.ROUTED);
        wan.cut(Cuts.ofLinks("b>c"));
        Triangle.pingMs(socket);
        assertThat(Triangle.pingMs(socket)).isGreaterThanOrEqualTo(30 + 10);
        assertThat(wan.link("a>c").controlBytes()).isEqualTo(2);
        assertThat(wan.link("c>a").controlBytes()).isZero();
    }

    @Test
    void aCutSiteCarriesNothingForOthers() throws IOException {
        wan.cut(Cuts.ofSites("b"));
        assertThat(Triangle.pingMs(wan.connect(Kind.ROUTED))).isGreaterThanOrEqualTo(60);
        assertThat(wan.link("a>b").controlBytes()).isZero();
    }

    @Test
    void sitesCutOffTogetherStillReachEachOther() throws IOException {
        wan.cut(Cuts.ofSites("a", "c"));
        assertThat(Triangle.pingMs(wan.connect(Kind.ROUTED))).isGreaterThanOrEqualTo(60);
        assertThat(wan.emulator.traffic())
                .filteredOn(LinkTraffic::live)
                .extracting(LinkTraffic::name)
                .containsExactly("a>c", "c>a");
    }

    @Test
    void aPinnedConnectionFallsSilentUntilItsLinkHeals() throws IOException {
        Socket socket = wan.connect(Kind.PINNED);
        assertThat(Triangle.pingMs(socket)).isGreaterThanOrEqualTo(60);
        wan.cut(Cuts.ofLinks("a>c"));
        socket.getOutputStream().write(7);
        socket.setSoTimeout(300);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        wan.cut(Cuts.NONE);
        socket.setSoTimeout(0);
        assertThat(socket.getInputStream().read()).isEqualTo(7);
        assertThat(wan.link("a>b").controlBytes()).isZero();
    }

    @Test
    void aStreamArrivesWholeAndInOrderWhileRoutesChange() throws Exception {
        byte[] sent = new byte[40 << 20];
        Random random = new Random(1);
        random.nextBytes(sent);
        CompletableFuture<byte[]> echoed = Triangle.echo(wan.connect(Kind.ROUTED), sent);
        Cuts[] cuts = {Cuts.ofSites("b"), Cuts.ofSites("c"), Cuts.ofLinks("b>a"), Cuts.NONE};
        for (int change = 0; change < 40; change++) {
            wan.cut(cuts[random.nextInt(cuts.length)]);
            Thread.sleep(15);
        }
        wan.cut(Cuts.NONE);
        assertThat(Arrays.mismatch(echoed.get(), sent)).isEqualTo(-1);
        assertThat(Poll.until(Duration.ofSeconds(30), () -> wan.emulator.openConnections() == 0))
                .isTrue();
    }

    @Test
    void bulkConnectionsShareTheScaledRateAndAreCountedApartFromControl() throws Exception {
        long start = System.nanoTime();
        CompletableFuture<byte[]> one = Triangle.echo(wan.connect(Kind.BULK), new byte[500_000]);
        CompletableFuture<byte[]> other = Triangle.echo(wan.connect(Kind.BULK), new byte[500_000]);
        Triangle.pingMs(wan.connect(Kind.PINNED));
        assertThat(one.get().length + other.get().length).isEqualTo(1_000_000);
        assertThat(System.nanoTime() - start).as("1 MB at 1 MB/s").isGreaterThan(1_000_000_000);
        assertThat(wan.link("c>a")).isEqualTo(new LinkTraffic("c>a", true, 1, 1_000_000, 1e6));
        assertThat(wan.link("a>c")).isEqualTo(new LinkTraffic("a>c", true, 1_000_001, 0, 1e6));
    }

    @Test
    void aCallerThatGivesUpDuringACutIsNeverSeen() throws Exception {
        wan.cut(Cuts.ofSites("c"));
        try (Socket socket = wan.connect(Kind.ROUTED)) {
            socket.getOutputStream().write(1);
            assertThat(Poll.until(Duration.ofSeconds(30), () -> wan.emulator.openConnections() == 1))
                    .isTrue();
        }
        assertThat(Poll.until(Duration.ofSeconds(30), () -> wan.emulator.openConnections() == 0))
                .isTrue();
        wan.cut(Cuts.NONE);
        Triangle.pingMs(wan.connect(Kind.ROUTED));
        assertThat(wan.accepted).hasValue(1);
    }

    @Test
    void aRefusedConnectionIsClosed() throws IOException {
        wan.server.close();
        assertThat(wan.connect(Kind.ROUTED).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void anUnknownNameChangesNothing() {
        assertThatThrownBy(() -> wan.cut(Cuts.ofSites("a", "z")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("'z'");
        assertThat(wan.emulator.cuts()).isEqualTo(Cuts.NONE);
    }

    @Test
    void aNewSiteIsWiredInWhileConnectionsCountersAndCutsGoOn() throws IOException {
        Socket old = wan.connect(Kind.PINNED);
        Triangle.pingMs(old);
        wan.cut(Cuts.ofLinks("a>b", "b>c"));
        Gate added = new Gate(Ports.freeAddress(), wan.gates().get(0).target(), "d", "c", Kind.ROUTED);
        Topology extended = new Topology(
                Stream.of("a", "b", "c", "d")
                        .map(name -> new Site(name, "r", 1, 1))
                        .toList(),
                List.of(new Link("a", "b", 8, 0, 10), new Link("a", "c", 8, 0, 60), new Link("d", "c", 8, 0, 10)));

        wan.emulator.rewire(new WanConfig(
                "",
                extended,
                WanConfig.DEFAULT_BULK_SCALE,
                Stream.concat(wan.gates().stream(), Stream.of(added)).toList()));

        Triangle.pingMs(old);
        try (Socket fresh = new Socket()) {
            fresh.connect(WanAddresses.parse(added.listen()));
            Triangle.pingMs(fresh);
        }
        assertThat(wan.link("a>c").controlBytes()).isEqualTo(2);
        assertThat(wan.link("d>c").controlBytes()).isEqualTo(1);
        assertThat(wan.emulator.cuts()).isEqualTo(Cuts.ofLinks("a>b"));
    }
}
