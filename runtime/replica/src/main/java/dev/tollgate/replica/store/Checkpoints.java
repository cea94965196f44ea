package dev.tollgate.replica.store;

import dev.tollgate.ledger.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A replica's checkpoints. Each appears and disappears whole, by a rename. */
public final class Checkpoints {
    private final DataFolder data;
    private final Map<Position, Long> pinnedUntilNanos = new ConcurrentHashMap<>();

    /** Held from when shared files are put in place until their checkpoint is, so that none is taken for unused. */
    private final Object filing = new Object();

    public Checkpoints(DataFolder data) {
        this.data = data;
    }

    public synchronized @Nullable Checkpoint latest() throws IOException {
        List<Position> all = newestFirst();
        return all.isEmpty() ? null : Checkpoint.at(folder(all.get(0)));
    }

    /** It neither reads the checkpoint, nor waits while an old one is deleted. Both take long in an old cell. */
    public @Nullable Position latestPosition() throws IOException {
        return newestFirst().stream().findFirst().orElse(null);
    }

    List<Path> foldersNewestFirst() throws IOException {
        return newestFirst().stream().map(this::folder).toList();
    }

    private List<Position> newestFirst() throws IOException {
        List<Position> found = new ArrayList<>();
        for (Path folder : Folders.list(data.checkpoints())) {
            if (folder.getFileName().toString().matches("[0-9]+_[0-9]+")) {
                found.add(Checkpoint.position(folder));
            }
        }
        found.sort(Comparator.reverseOrder());
        return found;
    }

    private Path folder(Position position) {
        return data.checkpoints().resolve(Checkpoint.folderName(position));
    }

    /** A path at which nothing exists. */
    Path draft() throws IOException {
        Path draft = data.scratch().resolve("checkpoint");
        Folders.delete(draft);
        return draft;
    }

    /** Completes a draft that holds the history's files. {@code known} has the checksums of its older tables. */
    Checkpoint publish(Path draft, @Nullable SegmentList list, Position position, Snapshot ledger, Manifest known)
            throws IOException {
        if (list == null || list.tablesLastSeq() > 0) {
            HistoryCheck.requireBeforeSigning(draft, list == null ? ledger.lastSeq() : list.tablesLastSeq());
        }
        if (list != null) {
            list.requireReach(draft, ledger.lastSeq());
            CheckedFile.write(draft.resolve(SegmentList.FILE), list);
        }
        Checkpoint.writeLedger(draft, ledger);
        known.next(draft).write(draft);
        return adopt(draft, position);
    }

    /** Moves a whole checkpoint into place. */
    public Checkpoint adopt(Path whole, Position position) throws IOException {
        Files.createDirectories(data.checkpoints());
        synchronized (filing) {
            share(whole);
            if (Files.exists(folder(position))) {
                replace(whole, position);
            } else {
                Folders.publish(whole, folder(position));
            }
        }
        Checkpoint adopted = Checkpoint.at(folder(position));
        // A reader that has just listed the one before has yet to pin it.
        dropAllBut(2);
        return adopted;
    }

    /** Keeps the latest for the operator, unless one is kept already. It may be the only record of some answers. */
    public synchronized void keepAsParted() throws IOException {
        Checkpoint latest = latest();
        if (latest != null && !Files.exists(data.parted())) {
            Path links = Files.createTempDirectory(data.scratch(), "parted");
            Folders.link(latest.files(), links);
            Folders.link(latest.sharedFiles(), links);
            Folders.publish(links, data.parted());
        }
    }

    /** Moves the history's sealed files to the shared folder. One that is there already is the same, or damaged. */
    private void share(Path whole) throws IOException {
        List<Path> files = Folders.list(whole).stream()
                .filter(file -> HistoryFile.isName(file.getFileName().toString()))
                .toList();
        if (files.isEmpty()) {
            return;
        }
        Files.createDirectories(data.history());
        for (Path file : files) {
            Folders.sync(file);
            Files.move(file, data.history().resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            // A rename between two links to one file leaves both.
            Files.deleteIfExists(file);
        }
        Folders.sync(data.history());
        Folders.sync(data.group());
    }

    /** The repair of a damaged one, in a cell that has logged nothing since. */
    private synchronized void replace(Path whole, Position position) throws IOException {
        Folders.syncAll(whole);
        drop(position);
        Folders.publish(whole, folder(position));
    }

    private void drop(Position position) throws IOException {
        Folders.delete(Files.move(folder(position), data.scratch().resolve("dropped")));
    }

    /** The folder of a checkpoint, which is not dropped for that long. It may be gone already. */
    public Path pin(Position position, Duration time) {
        pinnedUntilNanos.put(position, System.nanoTime() + time.toNanos());
        return folder(position);
    }

    public void dropAllBut(int newest) throws IOException {
        synchronized (filing) {
            dropFolders(newest);
            deleteUnusedFiles();
        }
    }

    /** A checkpoint whose list cannot be read may need any of them, and so may the one that replaces it. */
    private void deleteUnusedFiles() throws IOException {
        List<Path> folders = foldersNewestFirst();
        Set<String> used = new HashSet<>();
        for (Path folder : folders) {
            try {
                SegmentList list = SegmentList.in(folder);
                if (list != null) {
                    list.sealed().forEach(file -> used.add(file.name()));
                } else if (folder.equals(folders.get(0))) {
                    return;
                }
            } catch (DamagedFileException unreadable) {
                return;
            }
        }
        for (Path file : folders.isEmpty() ? List.<Path>of() : Folders.list(data.history())) {
            String name = file.getFileName().toString();
            if (HistoryFile.isName(name) && !used.contains(name)) {
                Files.deleteIfExists(file);
            }
        }
    }

    private synchronized void dropFolders(int newest) throws IOException {
        long now = System.nanoTime();
        pinnedUntilNanos.values().removeIf(until -> now - until > 0);
        for (Position old : newestFirst().stream().skip(newest).toList()) {
            if (!pinnedUntilNanos.containsKey(old)) {
                drop(old);
            }
        }
    }
}
