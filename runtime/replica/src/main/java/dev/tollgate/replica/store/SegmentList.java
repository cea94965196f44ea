package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint says of a history that is in segments. A stored format.
 *
 * @param tablesLastSeq the checkpoint's RocksDB tables hold the events up to this one. Zero once they are migrated.
 * @param segments the sealed ones, in order. While there are tables, a gap may follow those that are migrated.
 * @param open as much of the segment that is being written as belongs to the checkpoint
 * @param runs of the index, in order, with the same gap
 * @param hashRuns of the archived IDs, in order. Of the segments that they cover, only those with live leases are listed.
 */
record SegmentList(
        HistoryOwner owner,
        long tablesLastSeq,
        List<HistoryFile> segments,
        HistoryFile open,
        List<HistoryFile> runs,
        List<HistoryFile> hashRuns) {
    static final String FILE = "history.smile";

    /** A link in the checkpoint's own folder to a file that goes on growing. */
    static final String OPEN_SEGMENT = "open-segment";

    SegmentList {
        hashRuns = requireNonNullElse(hashRuns, List.of());
    }

    /** Null if the checkpoint's history is all in tables. */
    static @Nullable SegmentList in(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        return Files.notExists(file) ? null : CheckedFile.read(file, SegmentList.class);
    }

    /** Whether this list has the checksum of such a file, and the checkpoint's manifest does not. */
    static boolean vouchesFor(String name) {
        return name.equals(OPEN_SEGMENT) || HistoryFile.isName(name);
    }

    Stream<HistoryFile> sealed() {
        return Stream.of(segments, runs, hashRuns).flatMap(List::stream);
    }

    /** A hole in the events or in the index would let an ID be decided twice. */
    void requireReach(Path folder, long lastSeq) throws DamagedFileException {
        long archived = reach(0, hashRuns);
        if (!hashRuns.isEmpty() && archived < hashRuns.get(hashRuns.size() - 1).lastSeq()) {
            throw new DamagedFileException(folder, "its index of archived IDs lacks event " + (archived + 1));
        }
        long events = reach(
                Math.max(tablesLastSeq, archived),
                Stream.concat(segments.stream(), Stream.of(open)).toList());
        if (events < Math.max(lastSeq, open.lastSeq())) {
            throw new DamagedFileException(folder, "its history lacks event " + (events + 1) + " of " + lastSeq);
        }
        if (reach(tablesLastSeq, runs) != events) {
            throw new DamagedFileException(folder, "its index of IDs lacks event " + (reach(tablesLastSeq, runs) + 1));
        }
    }

    /** A file may overlap the tables: the last migrated run can be merged before they are dropped. */
    private static long reach(long afterSeq, List<HistoryFile> files) {
        long reach = afterSeq;
        for (HistoryFile file : files) {
            if (file.firstSeq() <= reach + 1) {
                reach = Math.max(reach, file.lastSeq());
            }
        }
        return reach;
    }
}
