package dev.tollgate.server.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the furthest that this node has seen each cell commit, and in which cluster, so that it is still a witness after
 * a restart. The node never waits for that file, and goes on without it.
 */
public final class Sightings implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sightings.class);
    private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SYNC_EVERY_MS = 1000;

    /** In a line of release 0.3.0. The generation and the cluster's ID follow only once there is no going back to that. */
    private static final int WORDS = 9;

    private final Path file;
    private final String cluster;
    private final ClusterConfig founding;
    private final int resourcesHash;

    /** By the cell's number, which it keeps for ever. */
    private final Map<Integer, Envelope.Commit> furthest = new ConcurrentSkipListMap<>();

    private final ScheduledThreadPoolExecutor writer =
            new ScheduledThreadPoolExecutor(1, Threads.named("sightings"), new ThreadPoolExecutor.DiscardPolicy());
    private final AtomicBoolean due = new AtomicBoolean();
    private volatile long writtenNanos = System.nanoTime();
    private volatile @Nullable String clusterId;
    private volatile long firstGeneration = Recipient.UNKNOWN_GENERATION;
    private boolean unsynced;
    private boolean warned;

    public Sightings(Path file, ClusterConfig founding) {
        this.file = file;
        cluster = Identity.of(founding, "").cluster();
        this.founding = founding;
        resourcesHash = founding.resources().hashCode();
        clusterId = founding.clusterId();
        try {
            if (Files.exists(file)) {
                Files.readAllLines(file, ISO_8859_1).forEach(this::recall);
            }
        } catch (IOException fault) {
            warn(fault);
        }
        Future<?> unused = writer.scheduleWithFixedDelay(
                Errors.logged(this::sync), SYNC_EVERY_MS, SYNC_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * The file is written in place, so a power loss may tear a line. A line of another founding is of another cluster,
     * unless the present founding descends from it, as does the one that an agent is given when a cell is added.
     */
    private void recall(String line) {
        String[] words = line.split(" ", -1);
        boolean hasId = words.length == WORDS + 2;
        boolean isFirstGeneration = words.length == WORDS + 1;
        boolean mayBeOurs = hasId
                ? clusterId == null || words[9].equals(clusterId)
                : (words.length == WORDS || isFirstGeneration) && founding.clusterId() == null;
        if (mayBeOurs
                && line.equals(checked(line.substring(0, line.lastIndexOf(' '))))
                && (words[0].equals(cluster)
                        || descendsFrom(number(words[1]), (int) number(words[2]), number(words[3])))) {
            long generation = hasId ? number(words[8]) : Recipient.UNKNOWN_GENERATION;
            keep(new Envelope.Commit(
                    (int) number(words[4]), number(words[5]), number(words[6]), number(words[7]), generation));
            clusterId = hasId ? words[9] : clusterId;
            if (isFirstGeneration) {
                firstGeneration = number(words[8]);
            }
        }
    }

    /** A cluster's list of resources only grows. */
    private boolean descendsFrom(long version, int resourceCount, long hash) {
        List<String> resources = founding.resources();
        return version < founding.version()
                && resourceCount <= resources.size()
                && resources.subList(0, resourceCount).hashCode() == hash;
    }

    Envelope.@Nullable Commit of(int cell) {
        return furthest.get(cell);
    }

    /** That of the founding, or else the one that this node has learnt. */
    @Nullable
    String clusterId() {
        return clusterId;
    }

    /** The first cell's generation as it was last seen. It is kept through a restart only while the node has no ID. */
    long firstGeneration() {
        Envelope.Commit first = of(0);
        return first == null || first.generation() == Recipient.UNKNOWN_GENERATION
                ? firstGeneration
                : first.generation();
    }

    void joinCluster(String id) {
        clusterId = id;
        writeSoon();
    }

    void note(Envelope.Commit seen) {
        keep(seen);
        writeSoon();
    }

    private void writeSoon() {
        if (!due.getAndSet(true)) {
            long pauseNanos = writtenNanos + LEAST_PAUSE_NANOS - System.nanoTime();
            Future<?> unused = writer.schedule(Errors.logged(this::write), pauseNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void keep(Envelope.Commit seen) {
        furthest.merge(seen.cell(), seen, (before, now) -> now.follows(before) ? now : before);
    }

    /** A cluster with no ID will take that of the first cell's generation, which has a line that earlier releases skip. */
    private String text() {
        String id = clusterId;
        String text = furthest.values().stream()
                .map(seen -> line(seen, id == null ? "" : " " + hex(seen.generation()) + " " + id) + "\n")
                .collect(Collectors.joining());
        Envelope.Commit first = of(0);
        long generation = firstGeneration();
        return id == null && first != null && generation != Recipient.UNKNOWN_GENERATION
                ? text + line(first, " " + hex(generation)) + "\n"
                : text;
    }

    private String line(Envelope.Commit seen, String identity) {
        return checked(LongStream.of(
                        founding.version(),
                        founding.resources().size(),
                        resourcesHash,
                        seen.cell(),
                        seen.term(),
                        seen.index(),
                        seen.stamp())
                .mapToObj(Sightings::hex)
                .collect(Collectors.joining(" ", cluster + " ", identity)));
    }

    private synchronized void write() {
        writtenNanos = System.nanoTime();
        if (!due.getAndSet(false)) {
            return;
        }
        String text = text();
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            out.write(text.getBytes(ISO_8859_1));
            out.setLength(text.length());
            unsynced = true;
        } catch (IOException fault) {
            warn(fault);
        }
    }

    private synchronized void sync() {
        if (unsynced) {
            unsynced = false;
            try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "r")) {
                out.getFD().sync();
            } catch (IOException fault) {
                warn(fault);
            }
        }
    }

    private void warn(IOException fault) {
        if (!warned) {
            warned = true;
            LOG.warn(
                    "{}. After a restart, this node cannot tell a cell that its disks have gone back in time.",
                    fault.toString());
        }
    }

    private static String checked(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(ISO_8859_1));
        return text + " " + hex(checksum.getValue());
    }

    private static String hex(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private static long number(String hex) {
        return HexFormat.fromHexDigitsToLong(hex);
    }

    @Override
    public void close() {
        writer.shutdownNow();
        write();
        sync();
    }
}
