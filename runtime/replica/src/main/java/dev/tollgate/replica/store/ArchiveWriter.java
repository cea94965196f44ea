package dev.tollgate.replica.store;

import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies a leader's history to the archive, for one term. It writes only events that most replicas have stored, under keys that follow from
 * them, and deletes an object only when a larger one has its events. So a deposed leader's late calls harm nothing.
 * One thread uploads the sealed segments, and another the newest events.
 */
public final class ArchiveWriter {
    /** The newest events' objects are merged into one that is this many times the largest. */
    private static final int LEAST_GROWTH = 8;
    /** A larger upload would hold up the events that follow it. */
    private static final long MOST_MERGED_BYTES = 2 << 20;

    private final ObjectStore store;
    private final CellArchive archive;
    private final DiskHistory history;
    private final Supplier<LogStanding> log;
    private final Majority majority;
    private final Path scratch;
    private final Uploads uploads;
    private final Optional<StampedPosition> furthestCommit;

    /** Sealed segments that earlier leaders have uploaded, and not logged. */
    private final List<ArchivedSegment> unlogged;

    private List<ArchivedSegment> newest;
    private volatile long sealedSeq;
    /** Each attempt at a segment uses one key, or those that fail late would fill the store with copies. */
    private @Nullable StampedPosition namedAt;

    /** Lists what is there, and writes nothing. {@code archive} is on the branch of the leader's term. */
    public ArchiveWriter(
            ObjectStore store,
            CellArchive archive,
            DiskHistory history,
            Supplier<LogStanding> log,
            Majority majority,
            Path scratch)
            throws IOException {
        this.store = store;
        this.archive = archive;
        this.history = history;
        this.log = log;
        this.majority = majority;
        this.scratch = Files.createDirectories(scratch);
        uploads = new Uploads(store, archive, scratch);
        sealedSeq = log.get().archivedSeq();
        newest = archive.list(CellArchive.NEWEST);
        List<ArchivedSegment> all = archive.list(CellArchive.SEGMENTS);
        all.stream().filter(segment -> segment.lastSeq() <= sealedSeq).forEach(archive::note);
        unlogged = all.stream().filter(segment -> segment.lastSeq() > sealedSeq).toList();
        all.addAll(newest);
        furthestCommit = CellArchive.furthestOf(all);
    }

    /** If the log lacks this entry, the archive holds another history, and must not be written. */
    public Optional<StampedPosition> furthestCommit() {
        return furthestCommit;
    }

    /** Throws if the log says that the cell has an archive, and this is another store. The history would be split over two. */
    public void begin() throws IOException {
        ArchiveMark logged = log.get().archived();
        if (logged == null) {
            new ArchiveBranch(archive.owner(), 0, 0).write(store, archive.prefix(), archive.branch());
            return;
        }
        ArchiveBranch.require(store, archive.prefix(), logged.branch());
        ArchiveBranch.read(store, archive.prefix(), logged.branch());
        if (logged.branch() < archive.branch()) {
            new ArchiveBranch(archive.owner(), logged.branch(), logged.lastSeq())
                    .write(store, archive.prefix(), archive.branch());
        }
    }

    public ArchiveMark uploaded() {
        return new ArchiveMark(archive.branch(), sealedSeq);
    }

    /** Uploads the next sealed segment with its index, and reads both back. False if there is none. */
    public boolean uploadSegment() throws IOException {
        LocalSegment next = sealedWith(sealedSeq + 1).orElse(null);
        if (next == null || next.listed().lastSeq() > log.get().agreedSeq()) {
            return false;
        }
        uploads.requireSameEvents(next, majority);
        uploads.requireSameEvents(next, unlogged);
        uploads.putIndexOf(next);
        namedAt = namedAt == null ? log.get().applied() : namedAt;
        archive.note(uploads.put(CellArchive.SEGMENTS, next, namedAt));
        namedAt = null;
        sealedSeq = next.listed().lastSeq();
        return true;
    }

    private Optional<LocalSegment> sealedWith(long seq) {
        return history.inSegments(segments -> Optional.ofNullable(segments.sealedWith(seq)), Optional.empty());
    }

    /** Finds what other leaders have left behind, and what has been lost. */
    public void listNewestAgain() throws IOException {
        newest = archive.list(CellArchive.NEWEST);
    }

    /** Uploads the agreed events that the archive lacks. False if it leaves them to {@link #uploadSegment}, which is far behind. */
    public boolean uploadNewest() throws IOException {
        // Also with nothing to upload, since the caller takes true to mean that the archive is whole.
        archive.requireOwnStore();
        long afterSeq = sealedSeq;
        List<ArchivedSegment> chain = ArchivedSegment.chain(afterSeq, newest);
        long reach = ArchivedSegment.lastSeqOf(chain, afterSeq);
        long lastSeq = Math.min(log.get().agreedSeq(), history.inSegments(SegmentStore::lastSeq, 0L));
        boolean near = lastSeq <= reach || history.inSegments(segments -> segments.isRecent(reach + 1), false);
        if (near && lastSeq > reach) {
            List<HistoryFile> pieces = new ArrayList<>();
            chain.stream()
                    .filter(piece -> piece.firstSeq() > afterSeq
                            && sealedWith(piece.firstSeq()).isEmpty())
                    .forEach(piece -> pieces.add(piece.file()));
            pieces.add(new HistoryFile(reach + 1, lastSeq, 0, new Checksum(0, 0)));
            while (pieces.stream().mapToLong(piece -> piece.checksum().bytes()).sum() > MOST_MERGED_BYTES) {
                pieces.remove(0);
            }
            List<HistoryFile> merged =
                    Merges.due(pieces, piece -> piece.lastSeq() - piece.firstSeq() + 1, LEAST_GROWTH);

            uploadRange(merged.isEmpty() ? reach + 1 : merged.get(0).firstSeq(), lastSeq);
        }
        return near;
    }

    private void uploadRange(long firstSeq, long lastSeq) throws IOException {
        List<EventBlock> blocks = blocksFrom(firstSeq);
        SegmentWriter piece =
                new SegmentWriter(scratch, archive.owner(), blocks.get(0).firstSeq());
        try (piece) {
            while (piece.lastSeq() < lastSeq) {
                for (EventBlock block : blocksFrom(piece.lastSeq() + 1)) {
                    if (piece.lastSeq() < lastSeq) {
                        piece.append(block);
                    }
                }
            }
            LocalSegment sealed = new LocalSegment(piece.seal(), piece.file());
            uploads.requireSameEvents(sealed, majority);
            newest.add(uploads.put(CellArchive.NEWEST, sealed, log.get().applied()));
        } finally {
            Files.delete(piece.file());
        }
    }

    private List<EventBlock> blocksFrom(long seq) throws IOException {
        List<EventBlock> blocks = history.inSegments(segments -> segments.blocksFrom(seq), List.of());
        if (blocks.isEmpty()) {
            throw new IOException("another leader has archived event " + seq);
        }
        return blocks;
    }

    /**
     * Deletes one of the newest events' objects that is of no more use. False if there is none. A sealed segment counts once
     * it is logged, since the next leader begins there.
     */
    public boolean deleteOneCovered() throws IOException {
        long loggedSeq = log.get().archivedSeq();
        for (ArchivedSegment piece : newest) {
            if (piece.lastSeq() <= loggedSeq || newest.stream().anyMatch(other -> isWithin(piece, other))) {
                store.delete(piece.object().key());
                newest.remove(piece);
                return true;
            }
        }
        return false;
    }

    /** Not for equal ranges, of which two leaders might each delete one. */
    private static boolean isWithin(ArchivedSegment piece, ArchivedSegment other) {
        return other.holds(piece.firstSeq())
                && other.holds(piece.lastSeq())
                && (other.firstSeq() < piece.firstSeq() || other.lastSeq() > piece.lastSeq());
    }
}
