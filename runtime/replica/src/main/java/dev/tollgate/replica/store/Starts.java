package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The file that holds the latest start of each replica of the cell, by name.
 *
 * @param joined the latest start of each that was about to take part.
 * @param ofFolder the last start on this folder, which no other replica is told of
 * @param outdated an earlier release has run on the folder since, so the processes that it names may be long gone
 */
public record Starts(
        Map<String, Start> byReplica,
        Map<String, Start> joined,
        @Nullable Start ofFolder,
        boolean outdated) {
    private static final Starts NONE = new Starts(Map.of(), Map.of(), null, false);

    /** The release before this one does not say which starts only waited, so any may have taken part. */
    public Starts(
            Map<String, Start> byReplica,
            @Nullable Map<String, Start> joined,
            @Nullable Start ofFolder,
            boolean outdated) {
        this.byReplica = byReplica;
        this.joined = joined == null ? byReplica : joined;
        this.ofFolder = ofFolder;
        this.outdated = outdated;
    }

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
            Starts stored = read(data);
            new Starts(stored.byReplica, stored.joined, stored.ofFolder, true).write(data);
        }
    }

    public void write(DataFolder data) throws IOException {
        Folders.replace(data.startsFile(), draft -> CheckedFile.write(draft, this));
    }
}
