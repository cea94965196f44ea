package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import dev.tollgate.replica.raft.ratis.RaftTls;
import dev.tollgate.replica.wire.SharedPort;
import dev.tollgate.replica.wire.Wire;
import dev.tollgate.replica.wire.WireTls;
import dev.tollgate.transport.Tls;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireTest {
    private final NioEventLoopGroup loop = new NioEventLoopGroup(1);
    private final List<AutoCloseable> toClose = new ArrayList<>();
    private final End server = new End(true);
    private final End client = new End(false);

    @TempDir
    Path root;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable open : toClose) {
            open.close();
        }
        loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).get();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesOfEverySizeComeBackWholeAndInOrder(boolean secure) throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        InetSocketAddress port = listen(secure ? tls("server", authority, authority, "127.0.0.1") : null);
        Wire.dial(port, secure ? tls("client", authority, authority, "127.0.0.1") : null, client);
        Wire wire = client.opened.get(30, TimeUnit.SECONDS);
        Random random = new Random(1);

        for (int round = 0; round < 5; round++) {
            List<BytesValue> sent = new ArrayList<>();
            for (int size : new int[] {0, 1, 16_370 + round, 65_530 + round, 3 << 20, random.nextInt(1 << 20), 7}) {
                sent.add(bytes(size, random));
            }
            sent.forEach(wire::send);

            for (BytesValue expected : sent) {
                assertThat(expected.equals(client.received.poll(30, TimeUnit.SECONDS)))
                        .isTrue();
            }
        }
    }

    @Test
    void aSenderIsNeverHeldUpByAnEndThatDoesNotRead() throws Exception {
        try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Wire.dial((InetSocketAddress) deaf.getLocalSocketAddress(), null, client);
            Wire wire = client.opened.get(30, TimeUnit.SECONDS);
            BytesValue message = bytes(1 << 20, new Random(1));

            for (int count = 0; count < 100; count++) {
                wire.send(message);
            }

            assertThat(client.closed.get(30, TimeUnit.SECONDS)).hasMessage("the other end does not read");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 5 << 20})
    void aLengthBeyondTheLimitEndsTheWire(int length) throws Exception {
        DataOutputStream out = new DataOutputStream(plainWire(listen(null)).getOutputStream());

        out.writeInt(length);

        assertThat(server.closed.get(30, TimeUnit.SECONDS)).hasMessage("a message of " + length + " bytes");
    }

    @Test
    void aCallerOfAnotherAuthorityIsRefused() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        Certificates other = new Certificates(root.resolve("other"));
        InetSocketAddress port = listen(tls("server", authority, authority, "127.0.0.1"));

        Wire.dial(port, tls("client", other, authority, "127.0.0.1"), client);

        server.closed.get(30, TimeUnit.SECONDS);
        assertThat(server.opened).isNotDone();
    }

    @Test
    void aCallerWithoutTlsIsRefused() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        Wire.dial(listen(tls("server", authority, authority, "127.0.0.1")), null, client);

        client.opened.get(30, TimeUnit.SECONDS).send(bytes(100, new Random(1)));

        server.closed.get(30, TimeUnit.SECONDS);
        assertThat(server.opened).isNotDone();
    }

    @Test
    void aPortWithTheCertificateOfAnotherHostIsRefused() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        InetSocketAddress port = listen(tls("server", authority, authority, "127.0.0.9"));

        Wire.dial(port, tls("client", authority, authority, "127.0.0.1"), client);

        client.closed.get(20, TimeUnit.SECONDS);
        assertThat(client.opened).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevocationAtEitherEndClosesAnOpenWire(boolean atServer) throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        InetSocketAddress port = listen(tls("server", authority, authority, "127.0.0.1"));
        Wire.dial(port, tls("client", authority, authority, "127.0.0.1"), client);
        client.opened.get(30, TimeUnit.SECONDS);
        server.opened.get(30, TimeUnit.SECONDS);

        Path list = root.resolve(atServer ? "server" : "client").resolve(Revocations.FILE);
        Path revoked = root.resolve(atServer ? "client" : "server").resolve("certificate.pem");
        Documents.write(list, Revocations.read(list).with(revoked, Instant.EPOCH));

        assertThat((atServer ? server : client).closed.get(20, TimeUnit.SECONDS))
                .isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void callersThatShowNoCertificateDisplaceOnlyEachOther() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        InetSocketAddress port = listen(tls("server", authority, authority, "127.0.0.1"));
        Wire.dial(port, tls("client", authority, authority, "127.0.0.1"), client);
        Wire wire = client.opened.get(30, TimeUnit.SECONDS);
        server.opened.get(30, TimeUnit.SECONDS);

        for (int count = 0; count < 20; count++) {
            plainWire(port);
        }

        server.closed.get(20, TimeUnit.SECONDS);
        wire.send(BytesValue.getDefaultInstance());
        assertThat(client.received.poll(20, TimeUnit.SECONDS)).isNotNull();
    }

    private Socket plainWire(InetSocketAddress port) throws IOException {
        Socket socket = new Socket(port.getAddress(), port.getPort());
        toClose.add(socket);
        socket.getOutputStream().write(Relay.WIRE_MARK);
        return socket;
    }

    private InetSocketAddress listen(WireTls tls) throws Exception {
        SharedPort port = new SharedPort(tls, server);
        loop.register(port).get();
        toClose.add(() -> port.close().get());
        port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).get();
        return new InetSocketAddress(
                InetAddress.getByAddress(new byte[] {127, 0, 0, 1}),
                port.localAddress().getPort());
    }

    private WireTls tls(String name, Certificates issuer, Certificates trusted, String host) throws Exception {
        Tls tls = new Tls(issuer.issue(root.resolve(name), trusted, host));
        toClose.add(tls);
        return RaftTls.forWires(tls);
    }

    private static BytesValue bytes(int size, Random random) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return BytesValue.of(ByteString.copyFrom(bytes));
    }

    private static final class End implements Wire.Receiver {
        final CompletableFuture<Wire> opened = new CompletableFuture<>();
        final CompletableFuture<Throwable> closed = new CompletableFuture<>();
        final BlockingQueue<BytesValue> received = new LinkedBlockingQueue<>();
        private final boolean echoes;

        End(boolean echoes) {
            this.echoes = echoes;
        }

        @Override
        public void opened(Wire wire) {
            opened.complete(wire);
        }

        @Override
        public void received(Wire wire, ByteBuffer message) throws IOException {
            BytesValue value = BytesValue.parseFrom(message);
            if (echoes) {
                wire.send(value);
            } else {
                received.add(value);
            }
        }

        @Override
        public void closed(Wire wire, Throwable cause) {
            closed.complete(cause);
        }
    }
}
