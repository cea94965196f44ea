package dev.tollgate.console;

import java.util.concurrent.TimeUnit;

/** Paces the lines by which a long command shows that it is at work. */
public final class Progress {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private long lastNanos = System.nanoTime();

    public static void say(String line) {
        System.err.println(Terminal.safe(line));
    }

    /** True once in each period. */
    public boolean isDue() {
        long now = System.nanoTime();
        if (now - lastNanos < PERIOD_NANOS) {
            return false;
        }
        lastNanos = now;
        return true;
    }
}
