package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import dev.tollgate.model.Decision;
import dev.tollgate.replica.refill.Protocol;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Handshakes;
import dev.tollgate.transport.Tls;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    private static final int BEFORE_A_HANDSHAKE_TIMES_OUT_MS = 7000;

    @TempDir
    Path root;

    @Test
    void aStrangerIsShutOutUntilItsCertificateIsReplaced() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        Certificates other = new Certificates(root.resolve("other"));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority));
            }
            cell.startAll().awaitAgreement();
            int stranger = (cell.leader() + 1) % 3;
            cell.stop(stranger);
            other.issue(root.resolve("tls" + stranger), authority);
            cell.start(stranger);
            List<Decision> decisions = cell.admit("q", 10);
            TestCell.awaitTrue(() -> cell.get(stranger).obstacle().contains("fails with"));
            assertThat(cell.get(stranger).events(0, 100)).isEmpty();

            authority.issue(root.resolve("tls" + stranger), authority);
            cell.awaitAgreement();
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aCertificateOfAnotherHostIsNamedAtBothEnds() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                String host = replica == 2 ? "127.0.0.9" : "127.0.0.1";
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority, host));
            }
            cell.startAll();

            cell.awaitObstacle(0, "r2 fails with: its certificate was refused");
            cell.awaitObstacle(2, "cannot dial this replica, since its certificate was refused");
            assertThat(cell.get(2).obstacle()).contains("127.0.0.1");
        }
    }

    @Test
    void aRevokedFollowerGetsNoMoreEntriesUntilItHasANewCertificate() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = securedCell(authority)) {
            int revoked = (cell.leader() + 1) % 3;
            revoke("tls" + revoked, (revoked + 1) % 3);
            revoke("tls" + revoked, (revoked + 2) % 3);
            TestCell.awaitTrue(() -> cell.get(revoked).leader() == null);

            List<Decision> decisions = cell.admit("q", 10);
            assertThat(decisions).allMatch(decision -> cell.get(revoked).find(decision.id()) == null);

            authority.issue(root.resolve("tls" + revoked), authority);
            cell.awaitAgreement();
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void theRaftPortClosesTheConnectionOfARevokedCaller() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = securedCell(authority);
                Tls caller = new Tls(authority.issue(root.resolve("caller"), authority))) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {caller.keyManager()}, new TrustManager[] {caller.trustManager()}, null);
            int port = Address.parse(cell.config(0).listen().raft()).port();
            try (Socket socket = dial(context, port)) {
                assertThat(socket.getInputStream().read())
                        .as("the server's settings")
                        .isNotNegative();
                revoke("caller", 0);
                assertThat(endOf(socket)).isTrue();
            }
            // The JDK resumes its session, and no certificate is verified then.
            try (Socket again = dial(context, port)) {
                assertThat(endOf(again)).isTrue();
            }
        }
    }

    @Test
    void aCertificateOfAnotherHostCanReadNeitherACheckpointNorTheLog() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = securedCell(authority);
                Tls removed = new Tls(authority.issue(root.resolve("removed"), authority, "127.0.0.9"))) {
            ManagedChannel channel = NettyChannelBuilder.forTarget(
                            cell.config(0).listen().raft())
                    .proxyDetector(address -> null)
                    .sslContext(GrpcSslContexts.forClient()
                            .keyManager(removed.keyManager())
                            .trustManager(removed.trustManager())
                            .build())
                    .build();
            try {
                for (String name : List.of("Checkpoints/List", "Checkpoints/Read", "Log/Read")) {
                    String[] parts = name.split("/", -1);
                    var method = Protocol.call("tollgate." + parts[0], parts[1], Object.class, Object.class);

                    assertThatThrownBy(
                                    () -> ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, Map.of()))
                            .hasMessageContainingAll("PERMISSION_DENIED", "127.0.0.9");
                }
            } finally {
                channel.shutdownNow();
            }
        }
    }

    @Test
    void theRaftPortKeepsOnlySoManySocketsThatHaveShownNoCertificate() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try (TestCell cell = securedCell(new Certificates(root.resolve("authority")))) {
            int port = Address.parse(cell.config(cell.leader()).listen().raft()).port();
            while (idle.size() <= Handshakes.LIMIT) {
                idle.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }

            idle.get(0).setSoTimeout(BEFORE_A_HANDSHAKE_TIMES_OUT_MS);
            assertThat(endOf(idle.get(0))).isTrue();
            cell.admit("q", 1);
        } finally {
            IOUtils.cleanup(null, idle.toArray(Socket[]::new));
        }
    }

    private static Socket dial(SSLContext context, int port) throws IOException {
        SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** Whether the other end closes it. */
    private static boolean endOf(Socket socket) {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            return true;
        } catch (IOException fault) {
            return !(fault instanceof SocketTimeoutException);
        }
    }

    private TestCell securedCell(Certificates authority) throws Exception {
        TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0);
        for (int replica = 0; replica < 3; replica++) {
            cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority));
        }
        cell.startAll().awaitAgreement();
        return cell;
    }

    private void revoke(String folder, int atReplica) throws Exception {
        Path list = root.resolve("tls" + atReplica).resolve(Revocations.FILE);
        Documents.write(list, Revocations.read(list).with(root.resolve(folder + "/certificate.pem"), Instant.EPOCH));
    }
}
