package dev.tollgate.testbed.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Free ports on loopback. */
public final class Ports {
    static final String HOST = "127.0.0.1";

    private static final int LOWEST = 20_000;
    /** Linux gives the ports from here up to outgoing connections, one of which could take a stopped node's. */
    private static final int EPHEMERAL = 32_768;

    private static final int ATTEMPTS = 200;

    private Ports() {}

    /** The first of {@code count} free ports in a row. It is random, so that clusters started together keep apart. */
    public static int freeRange(int count) throws IOException {
        return ThreadLocalRandom.current()
                .ints(ATTEMPTS, LOWEST, Math.max(LOWEST + 1, EPHEMERAL - count))
                .filter(base -> firstTaken(base, count).isEmpty())
                .findFirst()
                .orElseThrow(() -> new IOException("found no " + count + " free ports in a row. Give --base-port."));
    }

    static OptionalInt firstTaken(int base, int count) {
        return IntStream.range(base, base + count)
                .filter(port -> !free(HOST, port))
                .findFirst();
    }

    static boolean free(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
