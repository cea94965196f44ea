package dev.tollgate.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops from a {@link SegmentStore}'s index what the log says is archived, in the background. */
final class Trimmer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
    /** It must look again, since runs that are being merged cannot be split. */
    private static final long LOOK_EVERY_MS = 250;

    private final SegmentStore store;
    private final HashIndex hashes;
    private final Consumer<Throwable> onFault;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(Threads.named("history-trimmer"));
    private volatile long archivedSeq;
    private volatile boolean stopped;
    private boolean started;

    Trimmer(SegmentStore store, HashIndex hashes, Consumer<Throwable> onFault) {
        this.store = store;
        this.hashes = hashes;
        this.onFault = onFault;
    }

    synchronized void allowUpTo(long seq) {
        archivedSeq = seq;
        if (seq > 0 && !started && !stopped) {
            started = true;
            Future<?> unused = thread.scheduleWithFixedDelay(this::step, 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    boolean allows(long seq) {
        return seq <= archivedSeq;
    }

    private void step() {
        try {
            store.trim(archivedSeq, () -> stopped);
            hashes.mergeWhatIsDue(() -> stopped);
        } catch (DamagedFileException damage) {
            LOG.error("{}. Archived segments stay here until it has been repaired.", damage.getMessage());
            thread.shutdown();
        } catch (IOException | RuntimeException | Error fault) {
            thread.shutdown();
            onFault.accept(fault);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            stopped = true;
        }
        Threads.finish(thread);
    }
}
