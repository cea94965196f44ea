package dev.tollgate.server.usage;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Event;
import dev.tollgate.replica.store.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums a replica's history in blocks, so that a range costs the blocks within it and the events of the two at its
 * edges. The blocks follow from the history alone: if they are lost, damaged or of another history, they are made again.
 */
public final class UsageIndex implements AutoCloseable {
    /** A block takes about a quarter of a second to sum. */
    public static final int BLOCK_EVENTS = 25_000;

    private static final Logger LOG = LoggerFactory.getLogger(UsageIndex.class);
    private static final int PAGE_EVENTS = 1000;
    private static final long IDLE_PAUSE_MS = 10_000;

    /** In the background it rests this many times as long as it works, and so leaves the cores to the queries. */
    private static final int REST = 19;

    /** Up to {@code limit} events that follow {@code after}. Only an empty page marks the end. */
    public interface History {
        List<Event> events(long after, int limit);
    }

    private final Path folder;
    private final History history;
    private final int blockEvents;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Threads.named("usage"));
    private @Nullable Blocks blocks;
    private Usage.Bookmark indexed = Usage.Bookmark.START;
    private boolean closed;

    public UsageIndex(Path folder, History history, int blockEvents) {
        this.folder = folder;
        this.history = history;
        this.blockEvents = blockEvents;
    }

    /** Keeps up in the background, whenever the replica has caught up with its cell. */
    public void start(BooleanSupplier caughtUp) {
        schedule(caughtUp, IDLE_PAUSE_MS);
    }

    /** Null if the blocks are still too far behind after that long. A later call goes on from there. */
    public synchronized @Nullable Usage sum(Instant from, Instant to, Duration patience) throws IOException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!indexed.time().isAfter(to) && extend()) {
            if (System.nanoTime() > deadline) {
                return null;
            }
        }
        try {
            return sum(blocks(), from, to);
        } catch (IOException damage) {
            startAgain(blocks(), damage.toString());
            return null;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        thread.shutdownNow();
    }

    private Usage sum(Blocks all, Instant from, Instant to) throws IOException {
        Usage total = new Usage(from, to);
        for (int index = 0; index <= all.count(); index++) {
            Instant start = index == 0 ? Instant.EPOCH : all.end(index - 1).time();
            Blocks.End end = index < all.count() ? all.end(index) : new Blocks.End(Long.MAX_VALUE, Instant.MAX);
            if (!start.isBefore(from) && end.time().isBefore(to)) {
                all.read(index).rows().forEach(total::add);
            } else if (start.isBefore(to) && !end.time().isBefore(from)) {
                Usage edge = replay(
                        index == 0 ? Usage.Bookmark.START : all.read(index - 1).end(), end.seq(), from, to);
                if (index < all.count()) {
                    edge.bookmark();
                } else {
                    edge.endHistory();
                }
                edge.allRows().forEach(total::add);
            }
        }
        return total;
    }

    /** Adds one block, if the history has enough for it. With many leases it is longer, so that it stays small beside them. */
    private synchronized boolean extend() throws IOException {
        if (closed) {
            return false;
        }
        Blocks all = blocks();
        long last =
                indexed.seq() + Math.max(blockEvents, 2L * indexed.holdings().size());
        if (history.events(last - 1, 1).isEmpty()) {
            return false;
        }
        Usage block = replay(indexed, last, Instant.EPOCH, Instant.MAX);
        Usage.Bookmark end = block.bookmark();
        all.append(new Blocks.Block(indexed.seq(), eventHash(last), block.allRows(), Binary.encode(end)));
        indexed = end;
        return true;
    }

    private Usage replay(Usage.Bookmark start, long lastSeq, Instant from, Instant to) {
        Usage usage = new Usage(from, to);
        if (start.seq() > 0) {
            usage.resume(start, (Event.Amend)
                    history.events(start.topologySeq() - 1, 1).get(0));
        }
        for (long after = start.seq(); after < lastSeq; ) {
            List<Event> page = history.events(after, (int) Math.min(PAGE_EVENTS, lastSeq - after));
            page.forEach(usage::add);
            after = page.isEmpty() ? lastSeq : after + page.size();
        }
        return usage;
    }

    /** Opened late, since only a history that has caught up can tell whether the blocks are its own. */
    private Blocks blocks() throws IOException {
        if (blocks != null) {
            return blocks;
        }
        Blocks found = new Blocks(folder);
        try {
            Blocks.Block last = found.count() == 0 ? null : found.read(found.count() - 1);
            if (last == null || last.lastEventHash() == eventHash(last.end().seq())) {
                indexed = last == null ? Usage.Bookmark.START : last.end();
            } else {
                startAgain(found, "the history has changed");
            }
        } catch (IOException damage) {
            startAgain(found, damage.toString());
        }
        blocks = found;
        return found;
    }

    private int eventHash(long seq) {
        return Arrays.hashCode(Binary.encode(history.events(seq - 1, 1)));
    }

    private void startAgain(Blocks all, String why) throws IOException {
        LOG.info("Summing up usage again: {}", why);
        indexed = Usage.Bookmark.START;
        all.clear();
    }

    private synchronized void schedule(BooleanSupplier caughtUp, long delayMs) {
        if (!closed) {
            var unused = thread.schedule(() -> schedule(caughtUp, step(caughtUp)), delayMs, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns how long to rest. */
    private long step(BooleanSupplier caughtUp) {
        long start = System.nanoTime();
        try {
            return caughtUp.getAsBoolean() && extend()
                    ? REST * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start)
                    : IDLE_PAUSE_MS;
        } catch (IOException | RuntimeException fault) {
            LOG.debug("Usage cannot be summed up now", fault); // A request would meet the same fault, and report it.
            return IDLE_PAUSE_MS;
        }
    }
}
