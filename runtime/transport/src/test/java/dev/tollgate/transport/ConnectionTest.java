package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
        Connection<String> connection = new Connection<>(loop, address, Codec.smile(String.class), (text, from) -> {});
        var client = loops.vertx().createNetClient();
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
    void aLongReplyOnASlowPathIsNotSilenceThoughReceiptsWaitBehindIt() throws Exception {
        Connection<String> connection = mesh.to(address);
        connection.send("a page, please");
        try (Socket accepted = peer.accept()) {
            accepted.setTcpNoDelay(true);
            DataOutputStream out = new DataOutputStream(accepted.getOutputStream());
            out.writeInt(1 << 20);
            for (long endMs = Monotonic.millis() + 2 * Connection.DEAD_MS; Monotonic.millis() < endMs; ) {
                out.write(0);
                Thread.sleep(50);
            }
            assertThat(connection.closed()).isFalse();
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
