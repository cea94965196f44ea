package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies a replica's folder, from another process, while the replica runs. The copy is a data folder as it stands: a
 * replica that starts on it catches up, as after any start. It is marked, so that a cell of backups does not serve.
 */
public final class Backup {
    private static final int ATTEMPTS = 5;

    /** Links or copies a file. */
    private interface Carrier {
        void carry(Path from, Path to) throws IOException;
    }

    private Backup() {}

    /** The target must not exist. It appears only when it is checked and synced, and holds all that the replica had. */
    public static void take(DataFolder source, Path target) throws IOException {
        Path whole = requireNew(source, target);
        try (BackupLock lock = new BackupLock(source, whole)) {
            DataFolder frozen = new DataFolder(lock.links, source.identity());
            long syncedBefore = syncedIndex(source);
            // Links keep the files alive during the slow copy.
            gather(source, frozen, (file, link) -> Files.createLink(link, file), ATTEMPTS);
            // A new leader may have replaced the last entries meanwhile.
            long synced = Math.min(syncedBefore, syncedIndex(source));
            DataFolder copy = copy(frozen, lock.draft);
            verify(copy, lock.links);
            requireEntry(copy, synced, source);
            Folders.publish(lock.draft, whole);
        }
    }

    /** The same for a stopped replica's folder that cannot be written, as after a disk fault. */
    public static void takeReadOnly(DataFolder source, Path target) throws IOException {
        Path whole = requireNew(source, target);
        Path draft = BackupLock.draftOf(whole);
        try {
            long synced = syncedIndex(source);
            DataFolder copy = copy(source, draft);
            verify(copy, draft);
            requireEntry(copy, synced, source);
            Folders.publish(draft, whole);
        } finally {
            Folders.delete(draft);
        }
    }

    private static Path requireNew(DataFolder source, Path target) throws IOException {
        Path whole = target.toAbsolutePath().normalize();
        if (Files.exists(whole) || whole.startsWith(source.root())) {
            throw new IOException(target + " exists already, or is inside the data folder. Name a new folder.");
        }
        return whole;
    }

    private static DataFolder copy(DataFolder still, Path draft) throws IOException {
        Files.createDirectories(requireNonNull(draft.getParent()));
        // It will hold every tenant's queries.
        Files.createDirectory(
                draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DataFolder copy = new DataFolder(draft, still.identity());
        gather(still, copy, Files::copy, 1);
        Files.createFile(copy.backupMark());
        return copy;
    }

    private static long syncedIndex(DataFolder source) throws IOException {
        return Seal.peek(source)
                .orElseThrow(() -> new IOException(source.root()
                        + " is not sealed: it is new, a copy or damaged, and its replica has not caught up since. Nothing was"
                        + " saved. Back up a replica that is ready."));
    }

    /** A bad record in the open segment looks like a write under way. Only the seal knows what had been synced. */
    private static void requireEntry(DataFolder copy, long index, DataFolder source) throws IOException {
        Checkpoint latest = new Checkpoints(copy).latest();
        long end = (latest == null ? Position.NONE : latest.position()).index();
        for (Segment segment : Segment.in(copy.log())) {
            end = Math.max(end, segment.isOpen() ? segment.lastSound().index() : segment.last());
        }
        if (end < index) {
            throw new IOException("The log in " + source.root() + " is damaged: it ends at entry " + end
                    + ", and was synced up to " + index + ". Nothing was saved. Back up another replica.");
        }
    }

    /** Reads a folder that no replica uses. RocksDB's library is unpacked in {@code scratch}. */
    public static void verify(DataFolder data, Path scratch) throws IOException {
        EventTables.loadLibrary(scratch);
        Checkpoint latest = new Checkpoints(data).latest();
        if (latest != null) {
            latest.verify();
        }
        long next = latest == null ? 0 : latest.position().index() + 1;
        for (Segment segment : Segment.in(data.log())) {
            segment.verify();
            if (segment.first() > next) {
                throw new DamagedFileException(segment.file(), "the entries before it are missing");
            }
            next = segment.isOpen() ? next : Math.max(next, segment.last() + 1);
        }
    }

    /** The log goes first, so that it reaches back to the checkpoint. */
    private static void gather(DataFolder source, DataFolder target, Carrier carrier, int attempts) throws IOException {
        try {
            carry(
                    carrier,
                    Stream.of(
                                    source.identityFile(),
                                    source.foundingFile(),
                                    source.originFile(),
                                    source.otherSitesFile())
                            .filter(Files::exists)
                            .toList(),
                    target.root());
            List<Path> segments = Folders.list(source.log());
            carry(carrier, segments, target.log());
            if (!segments.equals(Folders.list(source.log()))) {
                throw new NoSuchFileException(source.log().toString(), null, "the log kept moving on. Try again.");
            }
            Checkpoint latest = new Checkpoints(source).latest();
            if (latest != null) {
                carry(
                        carrier,
                        latest.files(),
                        target.checkpoints().resolve(latest.folder().getFileName()));
                // Runs go first, since they are deleted once they are merged.
                List<Path> shared = new ArrayList<>(latest.sharedFiles());
                shared.sort(Comparator.comparing(HistoryFile::isRun).reversed());
                carry(carrier, shared, target.history());
            }
        } catch (NoSuchFileException movedOn) {
            if (attempts == 1) {
                throw movedOn;
            }
            Folders.delete(target.root());
            gather(source, target, carrier, attempts - 1);
        }
    }

    private static void carry(Carrier carrier, List<Path> files, Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Path file : files) {
            carrier.carry(file, folder.resolve(file.getFileName()));
        }
    }
}
