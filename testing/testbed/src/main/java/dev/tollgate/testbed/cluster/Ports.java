package dev.tollgate.testbed.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Free ports on loopback. */
public final class Ports {
    static final String HOST = "127.0.0.1";

    private static final int LOWEST = 20_000;
    /** Linux gives the ports from here up to outgoing connections, one of which could take a stopped node's. */
    private static final int EPHEMERAL = 32_768;

    private static final int BLOCK = 32;
    private static final int ATTEMPTS = 200;

    /** Enough for the clusters that one process has at once. Older claims are given up. */
    private static final int MOST_CLAIMS = 16;

    private static final Deque<List<DatagramSocket>> CLAIMS = new ArrayDeque<>();

    private Ports() {}

    /**
     * The first of {@code count} free ports in a row. No other caller on this machine gets them while this process
     * runs, even if nothing listens there yet: each block is claimed by binding its first UDP port.
     */
    public static synchronized int freeRange(int count) throws IOException {
        int firstBlocks = Math.max(1, (EPHEMERAL - count - LOWEST) / BLOCK);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int base = LOWEST + BLOCK * ThreadLocalRandom.current().nextInt(firstBlocks);
            if (claim(base, count) && firstTaken(base, count).isEmpty()) {
                return base;
            }
        }
        throw new IOException("found no " + count + " free ports in a row. Give --base-port.");
    }

    private static boolean claim(int base, int count) {
        List<DatagramSocket> claim = new ArrayList<>();
        try {
            for (int port = base; port < base + count; port += BLOCK) {
                claim.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
        } catch (SocketException claimed) {
            claim.forEach(DatagramSocket::close);
            return false;
        }
        CLAIMS.add(claim);
        if (CLAIMS.size() > MOST_CLAIMS) {
            CLAIMS.remove().forEach(DatagramSocket::close);
        }
        return true;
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
