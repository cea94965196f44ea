package dev.tollgate.replica.refill;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator how far a copy has come. One thread writes it, and any may read. */
final class RefillProgress {
    private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
    private static final long LOG_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private volatile String source = "another replica";
    private volatile String trouble = "";
    private volatile long copiedBytes;
    private volatile long totalBytes;
    private long loggedNanos = System.nanoTime() - LOG_EVERY_NANOS;

    void began(String from, long heldBytes, long ofBytes) {
        source = from;
        trouble = "";
        copiedBytes = heldBytes;
        totalBytes = ofBytes;
        LOG.info("This replica is {}.", this);
    }

    void copied(int bytes) {
        copiedBytes = Math.min(totalBytes, copiedBytes + bytes);
        if (timeToLog()) {
            LOG.info("This replica is {}.", this);
        }
    }

    void stalled(String why) {
        boolean first = trouble.isEmpty();
        trouble = ", and will go on when it can: " + why;
        if (timeToLog() || first) {
            LOG.warn("This replica is {}.", this);
        }
    }

    void finished() {
        LOG.info(
                "This replica has copied and checked the cell's history: {} MB from {}.",
                totalBytes / 1_000_000,
                source);
    }

    private boolean timeToLog() {
        boolean due = System.nanoTime() - loggedNanos >= LOG_EVERY_NANOS;
        if (due) {
            loggedNanos = System.nanoTime();
        }
        return due;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "copying the cell's history from %s, with %,d of %,d MB done%s",
                source,
                copiedBytes / 1_000_000,
                totalBytes / 1_000_000,
                trouble);
    }
}
