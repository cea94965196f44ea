package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's copies of archived segments. The log says only that the store once had a segment, which may be a month ago.
 * So a copy is deleted only just after the same bytes have been read from the store, and is uploaded again if they cannot be.
 */
public final class LocalCopies {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCopies.class);

    private final ObjectStore store;
    private final Path scratch;

    public LocalCopies(ObjectStore store, Path scratch) {
        this.store = store;
        this.scratch = scratch;
    }

    /** Deletes those that no live lease needs. Throws at the first that the archive cannot be made to hold. */
    public void dropUnneeded(DiskHistory history, LogStanding log) throws IOException {
        for (LocalSegment segment : history.inSegments(SegmentStore::unneeded, List.<LocalSegment>of())) {
            if (segment.listed().lastSeq() <= log.securableSeq()) {
                secure(segment, log);
                history.inSegments(segments -> segments.drop(segment), false);
            }
        }
    }

    /** Uploads those that a listing lacks, and the one with that event if its object is damaged. */
    public void mendArchive(DiskHistory history, LogStanding log, long suspectSeq) throws IOException {
        Set<HistoryFile> listed = archiveOf(log).listSealed().stream()
                .filter(one -> one.object().length() == one.file().checksum().bytes() && !one.holds(suspectSeq))
                .map(ArchivedSegment::file)
                .collect(Collectors.toSet());
        for (LocalSegment segment : history.inSegments(SegmentStore::sealed, List.<LocalSegment>of())) {
            if (segment.listed().lastSeq() <= log.securableSeq() && !listed.contains(segment.listed())) {
                secure(segment, log);
            }
        }
    }

    private CellArchive archiveOf(LogStanding log) {
        return new CellArchive(
                store, log.prefix(), log.owner(), requireNonNull(log.archived()).branch());
    }

    private synchronized void secure(LocalSegment segment, LogStanding log) throws IOException {
        HistoryFile file = segment.listed();
        CellArchive archive = archiveOf(log).branchWith(file.lastSeq());
        Uploads uploads = new Uploads(store, archive, Files.createDirectories(scratch));
        List<ArchivedSegment> objects = archive.list(CellArchive.SEGMENTS + ArchivedSegment.stem(file));
        if (objects.isEmpty()) {
            uploads.requireSameEvents(segment, archive.list(CellArchive.SEGMENTS));
        }
        if (!hasIndex(archive, file)) {
            uploads.putIndexOf(segment);
        }
        if (objects.isEmpty()) {
            uploads.put(CellArchive.SEGMENTS, segment, log.applied());
            LOG.warn("The archive lacked {}, which has been uploaded again.", file.name());
        }
        // Two leaders may each have uploaded it, and a reader takes either.
        for (ArchivedSegment one : objects) {
            if (!isSound(archive, one.object(), file)) {
                uploads.put(CellArchive.SEGMENTS, segment, one.committed());
            }
        }
    }

    private boolean hasIndex(CellArchive archive, HistoryFile segment) throws IOException {
        for (ObjectInfo object : store.listAll(archive.folder(CellArchive.IDS) + ArchivedSegment.range(segment))) {
            Optional<HistoryFile> run = CellArchive.runOf(object);
            if (run.isPresent() && isSound(archive, object, run.get())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSound(CellArchive archive, ObjectInfo object, HistoryFile file) throws IOException {
        try {
            archive.download(object, file.checksum(), OutputStream.nullOutputStream());
        } catch (DamagedFileException damage) {
            LOG.warn("In the archive, {}. It is uploaded again.", damage.getMessage());
            return false;
        }
        archive.requireInOwnStore(object);
        return true;
    }
}
