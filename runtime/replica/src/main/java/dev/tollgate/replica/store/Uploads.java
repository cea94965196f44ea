package dev.tollgate.replica.store;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Puts files into a branch of the archive. Each call returns only once it has read the object back from the cell's own store. */
record Uploads(ObjectStore store, CellArchive archive, Path scratch) {
    ArchivedSegment put(String kind, LocalSegment segment, StampedPosition committed) throws IOException {
        String key = archive.folder(kind) + ArchivedSegment.name(segment.listed(), committed);
        return new ArchivedSegment(put(key, segment.path(), segment.listed()), segment.listed(), committed);
    }

    /**
     * Throws if one of those objects has other events under the segment's numbers. A reader takes any object that has the
     * number, so with both in the archive an answer could change. Equal events may be cut into other segments.
     */
    void requireSameEvents(LocalSegment segment, List<ArchivedSegment> archived) throws IOException {
        HistoryFile file = segment.listed();
        for (ArchivedSegment other : archived) {
            long firstSeq = Math.max(file.firstSeq(), other.firstSeq());
            long lastSeq = Math.min(file.lastSeq(), other.lastSeq());
            long differing = firstSeq > lastSeq || other.file().equals(file)
                    ? 0
                    : firstDifference(segment, other, firstSeq, lastSeq);
            if (differing > 0) {
                throw new IOException(other.object().key() + " has another event " + differing
                        + " than this replica. See docs/runbook.md");
            }
        }
    }

    /** Zero if there is none, as far as the object can be read. One that is damaged gives no answers. */
    private long firstDifference(LocalSegment segment, ArchivedSegment other, long firstSeq, long lastSeq)
            throws IOException {
        StoredEvents own = StoredEvents.in(readerOf(segment));
        try {
            StoredEvents.Difference first =
                    own.firstDifference(StoredEvents.in(archive.readerOf(other)), firstSeq, lastSeq);
            return first == null ? 0 : first.seq();
        } catch (DamagedFileException damage) {
            requireIntact(segment.path(), segment.listed());
            return 0;
        }
    }

    /** It reads the very file that is to be uploaded. */
    void requireSameEvents(LocalSegment segment, Majority majority) throws IOException {
        long firstSeq = segment.listed().firstSeq();
        long lastSeq = segment.listed().lastSeq();
        majority.requireSameEvents(
                firstSeq, lastSeq, StoredEvents.in(readerOf(segment)).checksum(firstSeq, lastSeq));
    }

    private SegmentReader readerOf(LocalSegment segment) throws IOException {
        return SegmentReader.sealed(new SegmentBytes.OnDisk(segment.path()), archive.owner(), segment.listed());
    }

    void putIndexOf(LocalSegment segment) throws IOException {
        IdRun ids = indexOf(segment);
        try (ids) {
            put(archive.folder(CellArchive.IDS) + CellArchive.nameOfRun(ids.listed()), ids.path(), ids.listed());
        } finally {
            Files.delete(ids.path());
        }
    }

    /** It also shows that every event can be decoded, while other replicas still have their copies. */
    private IdRun indexOf(LocalSegment segment) throws IOException {
        SegmentReader reader = readerOf(segment);
        IdTable ids = new IdTable();
        for (long next = reader.firstSeq(); next <= reader.lastSeq(); ) {
            for (EventBlock block : reader.blocksFrom(next)) {
                ids.addAll(IdTable.entriesOf(block.events()));
                next = block.lastSeq() + 1;
            }
        }
        return ids.write(scratch, archive.owner(), reader.firstSeq(), reader.lastSeq());
    }

    private static void requireIntact(Path file, HistoryFile listed) throws IOException {
        if (!Checksum.of(file).equals(listed.checksum())) {
            throw new DamagedFileException(file, "its checksum has changed");
        }
    }

    private ObjectInfo put(String key, Path file, HistoryFile listed) throws IOException {
        // In this order: the store refuses bytes that differ from those that the payload was made from.
        Payload payload = Payload.of(file);
        requireIntact(file, listed);
        archive.requireOwnStore();
        try {
            store.putIfAbsent(key, payload);
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.CHANGED) {
                throw fault;
            }
        }
        ObjectInfo stored = store.head(key);
        try {
            archive.download(stored, listed.checksum(), OutputStream.nullOutputStream());
        } catch (DamagedFileException garbled) {
            store.putIfMatch(key, stored.version(), payload);
            stored = store.head(key);
            archive.download(stored, listed.checksum(), OutputStream.nullOutputStream());
        }
        archive.requireInOwnStore(stored);
        return stored;
    }
}
