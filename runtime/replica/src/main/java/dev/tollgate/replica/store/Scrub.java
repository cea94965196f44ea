package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Reads the latest checkpoint again and again, a file at a time, to find damage while other copies are good. */
public final class Scrub {
    /** It takes a twentieth of one disk and core. */
    private static final int REST_PER_WORK = 19;

    private final Checkpoints checkpoints;
    private final long restBetweenPassesMs;
    private String lastName = "";

    public Scrub(Checkpoints checkpoints, long restBetweenPassesMs) {
        this.checkpoints = checkpoints;
        this.restBetweenPassesMs = restBetweenPassesMs;
    }

    /**
     * Checks the next file, and returns the milliseconds to rest.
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
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start) * REST_PER_WORK;
    }
}
