package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * The file that holds the latest start of each replica of the cell, by name.
 *
 * @param outdated an earlier release has run on the folder since, so the processes that it names may be long gone
 */
public record Starts(Map<String, Start> byReplica, boolean outdated) {
    private static final Starts NONE = new Starts(Map.of(), false);

    /**
     * One process.
     *
     * @param incarnation the random number by which its requests name it
     * @param line its incarnation. One of an earlier release, which cannot tell its folder, has that of the start before.
     */
    public record Start(long number, long incarnation, long line) implements Comparable<Start> {
        private static final Comparator<Start> ORDER =
                Comparator.comparingLong(Start::number).thenComparingLong(Start::incarnation);

        public Start(long number, long incarnation) {
            this(number, incarnation, incarnation);
        }

        @Override
        public int compareTo(Start other) {
            return ORDER.compare(this, other);
        }
    }

    /** Empty if there is none, or it is damaged: the other replicas have the same. */
    public static Starts read(DataFolder data) throws IOException {
        try {
            return Files.exists(data.startsFile()) ? CheckedFile.read(data.startsFile(), Starts.class) : NONE;
        } catch (DamagedFileException fault) {
            LoggerFactory.getLogger(Starts.class).warn("{}. It is made anew.", fault.getMessage());
            return NONE;
        }
    }

    /** Call it before the scratch folder is emptied. */
    static void noteDowngrade(DataFolder data) throws IOException {
        if (!Folders.list(data.scratch()).isEmpty() && !Files.exists(data.startsKeptMark())) {
            new Starts(read(data).byReplica, true).write(data);
        }
    }

    public void write(DataFolder data) throws IOException {
        Folders.replace(data.startsFile(), draft -> CheckedFile.write(draft, this));
    }
}
