package dev.tollgate.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ClientConnectionsTest {
    private final Address address = Address.parse(Ports.freeAddress());
    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void whoeverHasMostConnectionsMakesRoomForANewOne() throws Exception {
        ClientConnections connections = new ClientConnections(4);
        try (EventLoops loops = new EventLoops()) {
            loops.limitClients(address, connections);
            loops.listenForClients(
                    address,
                    () -> loops.vertx()
                            .createHttpServer()
                            .requestHandler(request -> {
                                connections.usedBy(request.connection(), request.path());
                                request.response().end("!");
                            })
                            .listen(address.socketAddress()));
            Socket polite = ask(connect(), "/polite");
            Socket firstOfHog = ask(connect(), "/hog");
            for (int more = 0; more < 10; more++) {
                ask(connect(), "/hog");
            }
            assertThat(firstOfHog.getInputStream().read()).isEqualTo(-1);

            Socket firstIdle = connect();
            for (int more = 0; more < 10; more++) {
                connect();
            }
            assertThat(firstIdle.getInputStream().read()).isEqualTo(-1);
            ask(polite, "/polite");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        return socket;
    }

    private static Socket ask(Socket socket, String path) throws IOException {
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n").getBytes(UTF_8));
        for (int next = 0; next != '!'; next = socket.getInputStream().read()) {
            assertThat(next).isNotNegative();
        }
        return socket;
    }
}
