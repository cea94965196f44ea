package dev.tollgate.cli;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What a {@link Watchdog} has read from its {@code run}, one order a line. Times are on the watchdog's clock. */
final class WatchdogOrders {
    /** The first word of a line. */
    enum Kind {
        /** With the command's process ID. */
        WATCH,
        /** With the end of the lease. */
        ALLOW,
        /** With the fields of a {@link Grant}. */
        PACE,
        /** The command is being stopped, and must no longer be paused. */
        UNPAUSE
    }

    /** A speed that falls to the floor at {@code untilMs}. */
    record Grant(double speed, long untilMs, double floor) {
        double speedAt(long nowMs) {
            return nowMs < untilMs ? speed : floor;
        }
    }

    final Queue<Long> heads = new ConcurrentLinkedQueue<>();
    volatile long untilMs = Long.MAX_VALUE;
    volatile @Nullable Grant grant;
    volatile boolean orphaned;

    private WatchdogOrders() {}

    static WatchdogOrders fromStandardInput() {
        WatchdogOrders orders = new WatchdogOrders();
        Thread reader = new Thread(orders::readToTheEnd);
        reader.setDaemon(true);
        reader.start();
        return orders;
    }

    private void readToTheEnd() {
        try {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                    .lines()
                    .forEach(line -> take(line.split(" ", -1)));
        } finally {
            orphaned = true;
        }
    }

    private void take(String[] words) {
        switch (Kind.valueOf(words[0])) {
            case WATCH -> heads.add(Long.parseLong(words[1]));
            case ALLOW -> untilMs = Long.parseLong(words[1]);
            case PACE ->
                grant = new Grant(Double.parseDouble(words[1]), Long.parseLong(words[2]), Double.parseDouble(words[3]));
            case UNPAUSE -> grant = null;
        }
    }
}
