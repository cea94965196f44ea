package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ports.Ports;
import io.vertx.core.Vertx;
import io.vertx.core.internal.threadchecker.BlockedThreadChecker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MeshTest {
    record Note(int number, String text) {}

    private final EventLoops loops = new EventLoops();
    private final BlockingQueue<Note> echoes = new LinkedBlockingQueue<>();
    private final Mesh<Note> mesh = new Mesh<>(loops, null, Note.class, (note, from) -> echoes.add(note));

    @AfterEach
    void stop() {
        loops.close();
    }

    @Test
    void messagesOfAnySizeArriveInOrderAndRepliesComeBack() throws Exception {
        String address = Ports.freeAddress();
        listenAndEcho(loops, address);
        for (int number = 0; number < 20_000; number++) {
            assertThat(mesh.to(address).send(note(number))).isTrue();
        }
        for (int number = 0; number < 20_000; number++) {
            assertThat(echoes.take()).isEqualTo(note(number));
        }
    }

    @Test
    void aMessageThatIsNoLongerWantedWhenItsTurnComesIsDropped() throws Exception {
        String address = Ports.freeAddress();
        listenAndEcho(loops, address);
        AtomicInteger left = new AtomicInteger();
        for (int number = 0; number < 1000; number++) {
            boolean wanted = number % 100 == 99;
            mesh.to(address).send(note(number), left::incrementAndGet, () -> wanted);
        }
        for (int number = 99; number < 1000; number += 100) {
            assertThat(echoes.take()).isEqualTo(note(number));
        }
        assertThat(left).hasValue(1000);
    }

    @Test
    void aBacklogOnOneConnectionLetsItsLoopDoOtherWork() throws Exception {
        String address = Ports.freeAddress();
        AtomicInteger inThisTurn = new AtomicInteger();
        BlockingQueue<Integer> placesInTurn = new LinkedBlockingQueue<>();
        Mesh.Receiver<Note> slow = (note, from) -> {
            placesInTurn.add(inThisTurn.incrementAndGet());
            Vertx.currentContext().runOnContext(otherWork -> inThisTurn.set(0));
            LockSupport.parkNanos(100_000);
        };
        try (EventLoops peer = new EventLoops()) {
            new Mesh<>(peer, null, Note.class, slow).listen(Address.parse(address));
            for (int number = 0; number < 4000; number++) {
                mesh.to(address).send(new Note(number, "x".repeat(1000)));
            }
            for (int number = 0; number < 4000; number++) {
                assertThat(placesInTurn.take()).as("of a kilobyte each").isLessThan(200);
            }
        }
    }

    @Test
    void aPeerThatComesBackIsDialledAgain() throws Exception {
        String address = Ports.freeAddress();
        Connection<Note> first;
        try (EventLoops peer = new EventLoops()) {
            listenAndEcho(peer, address);
            first = mesh.to(address);
            first.send(note(1));
            assertThat(echoes.take()).isEqualTo(note(1));
        }
        await(first::closed);
        assertThat(first.send(note(2))).isFalse();
        listenAndEcho(loops, address);
        await(() -> mesh.to(address).send(note(3)));
        assertThat(echoes.take()).isEqualTo(note(3));
    }

    @Test
    void aHostThatGetsANewAddressInTheHostsFileIsFoundAgain(@TempDir Path folder) throws Exception {
        int port = Address.parse(Ports.freeAddress()).port();
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.2 moving.test\n");
        System.setProperty("jdk.net.hosts.file", hosts.toString());
        try (EventLoops own = new EventLoops()) {
            Mesh<Note> byName = new Mesh<>(own, null, Note.class, (note, from) -> echoes.add(note));
            for (String address : List.of("127.0.0.2", "127.0.0.3")) {
                Files.writeString(hosts, address + " moving.test\n");
                try (EventLoops peer = new EventLoops()) {
                    Note hello = new Note(0, address);
                    new Mesh<>(peer, null, Note.class, (note, from) -> from.send(hello))
                            .listen(new Address(address, port));
                    await(() -> byName.to("moving.test:" + port).send(note(1)) && echoes.contains(hello));
                }
            }
        } finally {
            System.clearProperty("jdk.net.hosts.file");
        }
    }

    @Test
    void aSilentPeerIsDoubtedAndThenDroppedAndItsQueueIsBounded() throws Exception {
        try (ServerSocket blackHole = loopbackSocket()) {
            Connection<Note> connection = mesh.to("127.0.0.1:" + blackHole.getLocalPort());
            Note large = new Note(0, "x".repeat(10_000));
            int taken = 0;
            while (connection.send(large)) {
                taken++;
            }
            assertThat(taken).isLessThan(2 * Connection.MAX_QUEUED);
            await(connection::doubtful);
            assertThat(connection.proven()).isFalse();
            await(connection::closed);
        }
    }

    @Test
    void aDroppedConnectionDoesNotWaitForItsUnsentBytes() throws Exception {
        try (ServerSocket listener = loopbackSocket()) {
            Connection<Note> connection = mesh.to("127.0.0.1:" + listener.getLocalPort());
            Note large = new Note(0, "x".repeat(1 << 20));
            for (int sent = 0; sent < 64; sent++) {
                connection.send(large);
            }
            try (Socket deaf = listener.accept()) {
                await(connection::closed);
                // Writing fails only once the other end has really closed.
                assertThatThrownBy(() -> {
                            for (int tries = 0; tries < 500; tries++) {
                                deaf.getOutputStream().write(0);
                                Thread.sleep(20);
                            }
                        })
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void vertxStillReportsASlowLoopUnderThatName() {
        assertThat(BlockedThreadChecker.LOGGER_NAME).isEqualTo(VertxInternals.SLOW_LOOP_LOGGER);
    }

    @Test
    void aQuietButLivePeerIsKept() throws Exception {
        String address = Ports.freeAddress();
        new Mesh<>(loops, null, Note.class, (note, from) -> {}).listen(Address.parse(address));
        Connection<Note> connection = mesh.to(address);
        connection.send(note(1));
        long until = Monotonic.millis() + Connection.DEAD_MS + 1000;
        await(() -> {
            connection.keepWatching();
            return Monotonic.millis() > until;
        });
        await(() -> connection.proven() || connection.closed());
        assertThat(connection.closed()).isFalse();
    }

    @Test
    void oneLiveAddressAmongDeadOnesGetsEveryMessageOnce() throws Exception {
        String live = Ports.freeAddress();
        listenAndEcho(loops, live);
        try (ServerSocket blackHole = loopbackSocket()) {
            List<String> addresses = List.of(Ports.freeAddress(), "127.0.0.1:" + blackHole.getLocalPort(), live);
            for (int number = 0; number < 20; number++) {
                Note note = note(number);
                mesh.sendToAny(addresses, address -> address, address -> note);
                assertThat(echoes.take()).isEqualTo(note(number));
                assertThat(echoes.poll(10, TimeUnit.MILLISECONDS)).isNull();
            }
        }
    }

    @Test
    void aClientThatSpeaksHttpIsTurnedAway() throws Exception {
        String address = Ports.freeAddress();
        listenAndEcho(loops, address);
        try (Socket client = new Socket(
                InetAddress.getLoopbackAddress(), Address.parse(address).port())) {
            client.getOutputStream().write("POST / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }

    private static Note note(int number) {
        return new Note(number, "x".repeat(number % 5000 == 4999 ? 1 << 20 : number % 100));
    }

    private static void listenAndEcho(EventLoops on, String address) throws IOException {
        new Mesh<>(on, null, Note.class, (note, from) -> from.send(note)).listen(Address.parse(address));
    }

    private static ServerSocket loopbackSocket() throws IOException {
        return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
