package dev.tollgate.relay;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports from below the range from which the system picks, so that no connection takes one before its relay does. A port looks
 * free until then, so each test process keeps to blocks of its own, which it claims by listening on their first port.
 */
final class TestPorts {
    private static final int LOWEST = 3_000;
    private static final int BLOCK = 50;
    private static final int BLOCKS = 140;

    private static final List<ServerSocket> CLAIMS = new ArrayList<>();
    private static int next;

    private TestPorts() {}

    static synchronized String freeAddress() {
        while (true) {
            boolean claiming = next % BLOCK == 0;
            int port = claiming ? LOWEST + BLOCK * ThreadLocalRandom.current().nextInt(BLOCKS) : next++;
            try {
                ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                if (!claiming) {
                    socket.close();
                    return "127.0.0.1:" + port;
                }
                CLAIMS.add(socket);
                next = port + 1;
            } catch (IOException taken) {
                Thread.onSpinWait();
            }
        }
    }
}
