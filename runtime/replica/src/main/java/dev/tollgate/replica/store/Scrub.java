package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads the latest checkpoint and the log again and again, bit by bit, to find damage while other copies are good. */
public final class Scrub {
    /** It takes a twentieth of one disk and core. */
    private static final int REST_PER_WORK = 19;

    private static final int CHECKING_PER_LISTING = 2;

    private final DataFolder data;
    private final Checkpoints checkpoints;
    private final long restBetweenPassesMs;
    private String lastName = "";
    private long lastSegment = -1;
    private List<Segment> committed = List.of();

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
     * Checks the checkpoint's next files, and returns the milliseconds to rest.
     *
     * @throws IOException if the checkpoint is damaged or cannot be read
     */
    public long step() throws IOException {
        long start = System.nanoTime();
        Checkpoint latest = checkpoints.latest();
        if (latest == null) {
            return restBetweenPassesMs;
        }
        Set<String> left = new TreeSet<>(latest.fileNames()).tailSet(lastName, false);
        // Listing an old cell's folder costs far more than checking a file, so each listing serves for many files.
        long untilNanos = System.nanoTime() + CHECKING_PER_LISTING * (System.nanoTime() - start);
        for (String name : left) {
            lastName = name;
            if (!verify(latest, name) || System.nanoTime() - untilNanos > 0) {
                return restMs(start);
            }
        }
        lastName = "";
        checkpoints.dropAllBut(2);
        return Math.max(restBetweenPassesMs, restMs(start));
    }

    /** False if the checkpoint has been dropped, which is done by a rename of its whole folder. */
    private static boolean verify(Checkpoint checkpoint, String name) throws IOException {
        try {
            checkpoint.manifest().verify(checkpoint.path(name));
            return true;
        } catch (IOException fault) {
            if (Files.exists(checkpoint.folder())) {
                throw fault;
            }
            return false;
        }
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

    /**
     * Puts an empty file in the place of each committed segment that has gone since the last call, and returns whether there
     * was one. It then counts as damaged, and Ratis can purge it.
     *
     * @param isLogged whether the log should have that entry. Ratis forgets an entry before it deletes the file.
     */
    public boolean markMissing(long committedIndex, LongPredicate isLogged) throws IOException {
        List<Segment> present = Segment.in(data.log());
        Set<Segment> lookup = Set.copyOf(present);
        boolean found = false;
        for (Segment segment : committed) {
            if (!lookup.contains(segment) && isLogged.test(segment.first())) {
                found |= segment.file().toFile().createNewFile();
            }
        }
        committed = present.stream()
                .filter(segment -> segment.last() <= committedIndex)
                .toList();
        return found;
    }

    /** Checks the whole log, and returns its last damaged segment. */
    public @Nullable Segment lastDamagedInLog() throws IOException {
        return Segment.in(data.log()).stream()
                .filter(Scrub::isDamaged)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    /** Returns the open segment if it lacks an entry up to that one, which must be synced and committed. */
    public @Nullable Segment damagedOpenSegment(long index) throws IOException {
        List<Segment> segments = Segment.in(data.log());
        Segment last = segments.isEmpty() ? null : segments.get(segments.size() - 1);
        // A listing may miss a file that is being renamed.
        if ((last == null || last.last() < index) && segments.equals(Segment.in(data.log()))) {
            throw new DamagedFileException(data.log(), "the file with entry " + index + " is missing");
        }
        return last != null && last.isOpen() && fails(last, () -> last.verifyThrough(index)) ? last : null;
    }

    private static boolean isDamaged(Segment segment) {
        return fails(segment, segment::verify);
    }

    private static boolean fails(Segment segment, CheckedRunnable<IOException> check) {
        try {
            check.run();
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
