package dev.tollgate.replica.store;

import java.nio.file.Path;

/**
 * A sealed segment, or a run of the index of IDs. Neither ever changes, and its name follows from its content, so one
 * folder can hold those of all checkpoints, whichever replica wrote them. A stored format.
 *
 * @param firstSeq the first event that it holds or indexes
 * @param filterLines the size of a run's filter, and zero for any other file
 * @param hashes the size of a {@link HashRun}, and zero for any other file
 */
public record HistoryFile(long firstSeq, long lastSeq, long filterLines, Checksum checksum, long hashes) {
    private static final String SEGMENT = ".events";
    private static final String RUN = ".ids";
    private static final String HASH_RUN = ".hashes";

    HistoryFile(long firstSeq, long lastSeq, long filterLines, Checksum checksum) {
        this(firstSeq, lastSeq, filterLines, checksum, 0);
    }

    public static boolean isName(String name) {
        return name.endsWith(SEGMENT) || name.endsWith(RUN) || name.endsWith(HASH_RUN);
    }

    static boolean isRun(Path file) {
        return !file.toString().endsWith(SEGMENT);
    }

    String name() {
        return firstSeq + "-" + lastSeq + "-" + checksum.crc32c()
                + (hashes > 0 ? HASH_RUN : filterLines == 0 ? SEGMENT : RUN);
    }
}
