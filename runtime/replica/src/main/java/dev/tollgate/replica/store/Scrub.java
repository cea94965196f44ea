package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads the latest checkpoint and the log again and again, a file at a time, to find damage while other copies are good. */
public final class Scrub {
    /** It takes a twentieth of one disk and core. */
    private static final int REST_PER_WORK = 19;

    private final DataFolder data;
    private final Checkpoints checkpoints;
    private final long restBetweenPassesMs;
    private String lastName = "";
    private long lastSegment = -1;

    public Scrub(DataFolder data, Checkpoints checkpoints, long restBetweenPassesMs) {
        this.data = data;
        this.checkpoints = checkpoints;
        this.restBetweenPassesMs = restBetweenPassesMs;
    }

    /** How long to rest after work that began then. */
    public static long restMs(long beganNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos) * REST_PER_WORK;
    }

    /**
     * Checks the checkpoint's next file, and returns the milliseconds to rest.
     *
     * @throws IOException if the checkpoint is damaged or cannot be read
     */
    public long step() throws IOException {
        long start = System.nanoTime();
        Checkpoint latest = checkpoints.latest();
        if (latest == null) {
            return restBetweenPassesMs;
        }
        String name = new TreeSet<>(latest.fileNames()).higher(lastName);
        lastName = name == null ? "" : name;
        if (name == null) {
            checkpoints.dropAllBut(2);
            return restBetweenPassesMs;
        }
        Path file = latest.folder().resolve(name);
        try {
            latest.manifest().verify(file);
        } catch (IOException fault) {
            // A checkpoint is dropped by a rename of its whole folder.
            if (Files.exists(latest.folder())) {
                throw fault;
            }
        }
        return restMs(start);
    }

    /** Checks the log's next segment, and returns it if it is damaged. Only committed ones, which never change. */
    public @Nullable Segment stepInLog(long committedIndex) throws IOException {
        Segment next = Segment.in(data.log()).stream()
                .filter(segment -> segment.first() > lastSegment && segment.last() <= committedIndex)
                .findFirst()
                .orElse(null);
        lastSegment = next == null ? -1 : next.first();
        return next != null && isDamaged(next) ? next : null;
    }

    /** Checks the whole log, and returns its last damaged segment. */
    public @Nullable Segment lastDamagedInLog() throws IOException {
        return Segment.in(data.log()).stream()
                .filter(Scrub::isDamaged)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    private static boolean isDamaged(Segment segment) {
        try {
            segment.verify();
            return false;
        } catch (IOException fault) {
            boolean damaged = fault instanceof DamagedFileException && Files.exists(segment.file());
            if (damaged) {
                LoggerFactory.getLogger(Scrub.class)
                        .error("{}. A checkpoint takes the place of the log up to there.", fault.getMessage());
            }
            return damaged;
        }
    }
}
