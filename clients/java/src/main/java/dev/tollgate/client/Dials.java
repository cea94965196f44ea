package dev.tollgate.client;

import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Rations new connections to one node among all clients of the process. A TLS handshake costs a node as much as many
 * decisions, so clients that dialled whenever it was slow would keep it slow. Past the first few, connections are therefore
 * added slowly. That is enough for steady traffic, which needs many if some of its queries take long.
 */
final class Dials {
    static final int MOST_CONNECTIONS = 256;
    static final long BETWEEN_SPARES_US = 100_000;

    private static final Map<URI, Dials> BY_NODE = new ConcurrentHashMap<>();
    private static final long FIRST_PAUSE_US = 100_000;
    private static final long LONGEST_PAUSE_US = 2_000_000;

    private final int mostInAHurry;
    private final int mostAtOnce;
    private int connections;
    private int dialling;
    private long pauseUs = FIRST_PAUSE_US;
    private long pausedUntilUs;
    private long nextSpareAtUs = Long.MIN_VALUE;

    private Dials(URI node) {
        boolean tls = node.getScheme().equals("https");
        mostInAHurry = tls ? 32 : MOST_CONNECTIONS;
        mostAtOnce = tls ? 2 : 16;
    }

    static Dials to(URI node) {
        return BY_NODE.computeIfAbsent(node, Dials::new);
    }

    /** A pace that has no connection at all may pass the cap, so that no client and no renewal is shut out. */
    synchronized boolean begin(boolean firstOfItsPace, long nowUs) {
        if (dialling >= mostAtOnce
                || paused(nowUs)
                || (connections >= mostInAHurry && !firstOfItsPace && !takeSpare(nowUs))) {
            return false;
        }
        dialling++;
        connections++;
        return true;
    }

    /** For a connection that nothing waits for yet. It leaves a dial free for one that is needed. */
    synchronized boolean beginSpare(long nowUs) {
        return dialling == 0 && takeSpare(nowUs) && begin(true, nowUs);
    }

    /** How many more connections could be had without a pause. */
    synchronized int leftAtOnce() {
        return Math.max(0, mostInAHurry - connections);
    }

    private boolean takeSpare(long nowUs) {
        boolean isDue = connections < MOST_CONNECTIONS && nowUs >= nextSpareAtUs;
        nextSpareAtUs = isDue ? nowUs + BETWEEN_SPARES_US : nextSpareAtUs;
        return isDue;
    }

    synchronized boolean paused(long nowUs) {
        return nowUs < pausedUntilUs;
    }

    synchronized void succeeded() {
        dialling--;
        pauseUs = FIRST_PAUSE_US;
    }

    synchronized void failed(long nowUs) {
        dialling--;
        connections--;
        pausedUntilUs = nowUs + ThreadLocalRandom.current().nextLong(pauseUs / 2, pauseUs);
        pauseUs = Math.min(LONGEST_PAUSE_US, 2 * pauseUs);
    }

    synchronized void closed() {
        connections--;
    }
}
