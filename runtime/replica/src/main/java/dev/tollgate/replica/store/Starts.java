package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** The file that holds the latest start of each replica of the cell, by name. */
public record Starts(Map<String, Start> byReplica) {
    /** One process. {@code incarnation} is the random number by which its requests name it. */
    public record Start(long number, long incarnation) implements Comparable<Start> {
        private static final Comparator<Start> ORDER =
                Comparator.comparingLong(Start::number).thenComparingLong(Start::incarnation);

        @Override
        public int compareTo(Start other) {
            return ORDER.compare(this, other);
        }
    }

    /** Empty if there is none, or it is damaged: the other replicas have the same. */
    public static Map<String, Start> read(DataFolder data) throws IOException {
        try {
            return Files.exists(data.startsFile())
                    ? Map.copyOf(CheckedFile.read(data.startsFile(), Starts.class).byReplica)
                    : Map.of();
        } catch (DamagedFileException fault) {
            LoggerFactory.getLogger(Starts.class).warn("{}. It is made anew.", fault.getMessage());
            return Map.of();
        }
    }

    /** After a downgrade the file would name processes that are long gone, and so bar those that run. */
    static void dropIfOutdated(DataFolder data) throws IOException {
        if (!Folders.list(data.scratch()).isEmpty() && !Files.exists(data.startsKeptMark())) {
            data.remove(data.startsFile());
        }
    }

    public static void write(DataFolder data, Map<String, Start> starts) throws IOException {
        Folders.replace(data.startsFile(), draft -> CheckedFile.write(draft, new Starts(starts)));
    }
}
