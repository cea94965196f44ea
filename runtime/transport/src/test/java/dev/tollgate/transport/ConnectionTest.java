package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.net.NetClient;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the peer, on a plain socket. A slow machine only lengthens the pauses that it checks. */
@Timeout(60)
class ConnectionTest {
    private static final int RECEIPT_FOR_ONE_FRAME = Integer.MIN_VALUE | 1;

    private final EventLoops loops = new EventLoops();
    private final Mesh<String> mesh = new Mesh<>(loops, null, String.class, (text, from) -> {});

    /** Vert.x closes the connections of a client that is garbage. */
    private final NetClient client = loops.vertx().createNetClient();

    private final ServerSocket peer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final String address = "127.0.0.1:" + peer.getLocalPort();

    ConnectionTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        peer.close();
        loops.close();
    }

    @Test
    void thePauseGrowsWithEachFailedDial() throws Exception {
        Connection<String> connection = mesh.to(address);
        for (long leastMs : new long[] {100, 150, 225, 337, 500}) {
            Socket accepted = peer.accept();
            long beforeMs = Monotonic.millis();
            accepted.close();
            Connection<String> failed = connection;
            while (connection.equals(failed)) {
                Thread.sleep(5);
                connection = mesh.to(address);
            }
            assertThat(Monotonic.millis() - beforeMs).isGreaterThanOrEqualTo(leastMs);
        }
    }

    @Test
    void aStallOfItsOwnLoopIsNotTakenForThePeersSilence() throws Exception {
        var loop = loops.next();
        Connection<String> connection = new Connection<>(loop, address, String.class, (text, from) -> {});
        loop.runOnContext(ignored ->
                client.connect(Address.parse(address).socketAddress()).onSuccess(connection::open));
        connection.send("hello");
        try (Socket accepted = peer.accept()) {
            DataInputStream in = new DataInputStream(accepted.getInputStream());
            in.skipNBytes(in.readInt());
            CountDownLatch resumed = new CountDownLatch(1);
            loop.runOnContext(ignored -> {
                block(Connection.DEAD_MS + 200);
                resumed.countDown();
            });
            resumed.await();
            Thread.sleep(700); // The overdue watch runs before the receipt comes.
            new DataOutputStream(accepted.getOutputStream()).writeInt(RECEIPT_FOR_ONE_FRAME);
            while (!connection.proven() && !connection.closed()) {
                Thread.sleep(5);
            }
            assertThat(connection.closed()).isFalse();
        }
    }

    @Test
    void aReceiptLeavesWithTheAnswerAndAloneIfNoneComes() throws Exception {
        Mesh<String> answering = new Mesh<>(loops, null, String.class, (text, from) -> {
            if (text.equals("ask")) {
                from.send("answer");
            }
        });
        answering.to(address).send("ask");
        try (Socket accepted = peer.accept()) {
            DataInputStream in = new DataInputStream(accepted.getInputStream());
            DataOutputStream out = new DataOutputStream(accepted.getOutputStream());
            byte[] ask = in.readNBytes(in.readInt());
            out.write(ByteBuffer.allocate(8 + ask.length)
                    .putInt(RECEIPT_FOR_ONE_FRAME)
                    .putInt(ask.length)
                    .put(ask)
                    .array());
            assertThat(in.readInt()).isEqualTo(RECEIPT_FOR_ONE_FRAME);
            in.skipNBytes(in.readInt());
            out.writeInt(0);
            assertThat(in.readInt()).isEqualTo(RECEIPT_FOR_ONE_FRAME + 1);
        }
    }

    /** Receipts cannot pass the answers that are ahead of them. */
    @Test
    void aLongAnswerOnASlowLinkIsNotSilenceUntilItStops() throws Exception {
        Connection<String> connection = mesh.to(address);
        connection.send("hello");
        try (Socket accepted = peer.accept()) {
            DataOutputStream out = new DataOutputStream(accepted.getOutputStream());
            out.write(ByteBuffer.allocate(Integer.BYTES).putInt(4 << 20).array());
            long untilMs = Monotonic.millis() + Connection.DEAD_MS + 1000;
            while (Monotonic.millis() < untilMs) {
                assertThat(connection.closed()).isFalse();
                out.write(new byte[1000]);
                Thread.sleep(20);
            }
            assertThat(connection.doubtful()).isTrue();
            while (!connection.closed()) {
                Thread.sleep(5);
            }
        }
    }

    private static void block(long millis) {
        try {
            TimeUnit.MILLISECONDS.sleep(millis);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
