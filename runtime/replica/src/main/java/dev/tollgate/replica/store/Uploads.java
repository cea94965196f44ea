package dev.tollgate.replica.store;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Puts files into a branch of the archive. Each call returns only once it has read the object back from the cell's own store. */
record Uploads(ObjectStore store, CellArchive archive, Path scratch) {
    ArchivedSegment put(String kind, LocalSegment segment, StampedPosition committed) throws IOException {
        String key = archive.folder(kind) + ArchivedSegment.name(segment.listed(), committed);
        return new ArchivedSegment(put(key, segment.path(), segment.listed()), segment.listed(), committed);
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
        SegmentReader reader =
                SegmentReader.sealed(new SegmentBytes.OnDisk(segment.path()), archive.owner(), segment.listed());
        IdTable ids = new IdTable();
        for (long next = reader.firstSeq(); next <= reader.lastSeq(); ) {
            for (EventBlock block : reader.blocksFrom(next)) {
                ids.addAll(IdTable.entriesOf(block.events()));
                next = block.lastSeq() + 1;
            }
        }
        return ids.write(scratch, archive.owner(), reader.firstSeq(), reader.lastSeq());
    }

    private ObjectInfo put(String key, Path file, HistoryFile listed) throws IOException {
        // In this order: the store refuses bytes that differ from those that the payload was made from.
        Payload payload = Payload.of(file);
        if (!Checksum.of(file).equals(listed.checksum())) {
            throw new DamagedFileException(file, "its checksum has changed");
        }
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
