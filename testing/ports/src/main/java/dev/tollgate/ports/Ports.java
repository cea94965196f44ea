package dev.tollgate.ports;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The one source of loopback ports for tests and local clusters. No other caller on this machine gets a port while the
 * process that took it runs, even if nothing listens there: ports come in blocks, and a block is claimed by binding its
 * first UDP port.
 */
public final class Ports {
    public static final String HOST = "127.0.0.1";

    private static final int LOWEST = 20_000;
    /** Linux gives the ports from here up to outgoing connections, one of which could take a stopped node's. */
    private static final int EPHEMERAL = 32_768;

    private static final int HIGHEST = 65_535;
    private static final int BLOCK = 32;

    /** By the block's first port. */
    private static final Map<Integer, DatagramSocket> CLAIMS = new HashMap<>();

    /** The ports of the latest claim that have not been given out. */
    private static int next;

    private static int end;

    private Ports() {}

    /** For programs in other languages: prints the first of so many ports, and holds them until its input ends. */
    public static void main(String[] arguments) throws IOException {
        System.out.println(freeRange(Integer.parseInt(arguments[0])));
        System.in.transferTo(OutputStream.nullOutputStream());
    }

    public static int free() {
        return freeRange(1);
    }

    public static String freeAddress() {
        return HOST + ":" + free();
    }

    /** The first of {@code count} free ports in a row. */
    public static synchronized int freeRange(int count) {
        if (end - next < count) {
            int size = (count + BLOCK - 1) / BLOCK * BLOCK;
            next = claimUnusedBlocks(size);
            end = next + size;
        }
        next += count;
        return next - count;
    }

    /** Claims ports that the caller had before. False if one is in use or claimed elsewhere. */
    public static synchronized boolean reclaim(int base, int count) {
        return claim(base, count) && firstTaken(base, count).isEmpty();
    }

    /** The first of {@code count} free ports in a row: {@code from}, if they are to be had there. */
    public static synchronized int following(int from, int count) {
        boolean givenOutHere = blocksOf(from, count).anyMatch(CLAIMS::containsKey);
        return !givenOutHere && from + count - 1 <= HIGHEST && reclaim(from, count) ? from : freeRange(count);
    }

    public static OptionalInt firstTaken(int base, int count) {
        return IntStream.range(base, base + count)
                .filter(port -> !canListen(HOST, port))
                .findFirst();
    }

    public static boolean canListen(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    /**
     * Whole blocks must be silent, since a cluster outlives the command that claimed its ports, and one of its nodes may
     * be down. They are claimed before they are probed, since a probe would disturb their holder.
     */
    private static int claimUnusedBlocks(int size) {
        int choices = (EPHEMERAL - LOWEST - size) / BLOCK + 1;
        int offset = ThreadLocalRandom.current().nextInt(Math.max(1, choices));
        for (int tried = 0; tried < choices; tried++) {
            int base = LOWEST + BLOCK * ((offset + tried) % choices);
            if (blocksOf(base, size).noneMatch(CLAIMS::containsKey) && claim(base, size)) {
                if (firstTaken(base, size).isEmpty()) {
                    return base;
                }
                blocksOf(base, size).mapToObj(CLAIMS::remove).forEach(DatagramSocket::close);
            }
        }
        throw new UncheckedIOException(new IOException("found no " + size + " free ports in a row. Give --base-port."));
    }

    private static boolean claim(int base, int count) {
        Map<Integer, DatagramSocket> won = new HashMap<>();
        try {
            for (int block : blocksOf(base, count).toArray()) {
                if (!CLAIMS.containsKey(block)) {
                    won.put(block, new DatagramSocket(block, InetAddress.getLoopbackAddress()));
                }
            }
        } catch (SocketException claimed) {
            won.values().forEach(DatagramSocket::close);
            return false;
        }
        CLAIMS.putAll(won);
        return true;
    }

    private static IntStream blocksOf(int base, int count) {
        return IntStream.rangeClosed(base / BLOCK, (base + count - 1) / BLOCK).map(block -> block * BLOCK);
    }
}
