package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.apache.ratis.util.NetUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClosingTest {
    @TempDir
    Path root;

    private final CountDownLatch arrived = new CountDownLatch(1);

    @Test
    void aReplicaStopsThoughAConnectionArrivesJustThenAndStaysOpen() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, TestCell.DIRECT)) {
            cell.start(0);
            holdNewConnectionsUntilShutdown(cell.get(0));
            InetSocketAddress port =
                    NetUtils.createSocketAddr(cell.config(0).listen().raft());
            try (Socket silent = new Socket(port.getAddress(), port.getPort());
                    Socket wire = new Socket(port.getAddress(), port.getPort());
                    Socket caller = new Socket()) {
                wire.getOutputStream().write(Relay.WIRE_MARK);
                assertThat(wire.getInputStream().read()).as("its greeting").isNotNegative();
                caller.connect(port);
                // gRPC is given a connection once its first byte has come.
                caller.getOutputStream().write('P');
                arrived.await();

                assertThat(CompletableFuture.runAsync(() -> cell.stop(0), task -> new Thread(task).start()))
                        .succeedsWithin(Duration.ofSeconds(40));
                for (Socket other : List.of(silent, wire)) {
                    other.setSoTimeout(5000);
                    assertThatNoException().isThrownBy(other.getInputStream()::readAllBytes);
                }
            }
        }
    }

    /** Holds two of gRPC's threads where a busy machine may: one that sets up a connection, and one that shuts down. */
    private void holdNewConnectionsUntilShutdown(Replica replica) throws Exception {
        Object grpc = Internals.read(Internals.division(replica).getRaftServer().getServerRpc(), "grpc");
        Object server = ((Map<?, ?>) Internals.read(grpc, "servers"))
                .values()
                .iterator()
                .next();
        Object netty = Internals.read(server, "transportServer");
        Field field = Internals.field(netty, "protocolNegotiator");
        Object negotiator = field.get(netty);
        Class<?>[] type = {field.getType()};
        field.set(netty, Proxy.newProxyInstance(type[0].getClassLoader(), type, (proxy, method, arguments) -> {
            if (method.getName().equals("newHandler")) {
                arrived.countDown();
                await(server, "transportServersTerminated", Boolean.TRUE::equals);
            } else if (method.getName().equals("close")) {
                await(server, "shutdownNowStatus", status -> status != null);
            }
            method.setAccessible(true);
            return method.invoke(negotiator, arguments);
        }));
    }

    private static void await(Object server, String name, Predicate<Object> met) throws Exception {
        Object lock = Internals.read(server, "lock");
        Field field = Internals.field(server, name);
        TestCell.awaitTrue(() -> {
            synchronized (lock) {
                try {
                    return met.test(field.get(server));
                } catch (IllegalAccessException changed) {
                    throw new LinkageError(name, changed);
                }
            }
        });
    }
}
