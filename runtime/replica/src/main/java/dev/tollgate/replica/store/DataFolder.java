package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.FoundingTicket;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The layout of a replica's folder. docs/storage.md describes it. */
public record DataFolder(Path root, Identity identity) {
    static final String HISTORY = "history";

    private static final String IDENTITY = "identity.json";

    public DataFolder {
        root = root.toAbsolutePath().normalize();
    }

    /** A folder that a replica has used. */
    public static DataFolder existing(Path root) throws IOException {
        if (!Files.exists(root.resolve(IDENTITY))) {
            throw new IOException(root + " is not a replica's data folder: it has no " + IDENTITY + ".");
        }
        JsonNode stored = Documents.read(root.resolve(IDENTITY), JsonNode.class);
        int format = stored.path("format").asInt();
        if (format != Identity.FORMAT) {
            throw new IOException(root + " holds data of format " + format + ", and this version reads format "
                    + Identity.FORMAT + ". Run the version that wrote it.");
        }
        return new DataFolder(root, Documents.read(root.resolve(IDENTITY), Identity.class));
    }

    /** Keeps other processes out until the result is closed. Labels a new folder, and refuses someone else's. */
    public Closeable claim() throws IOException {
        if (!Files.isDirectory(root)) {
            // It will hold every tenant's queries.
            Files.setPosixFilePermissions(Files.createDirectories(root), PosixFilePermissions.fromString("rwx------"));
            Folders.sync(requireNonNull(root.getParent()));
        }
        if (Files.exists(identityFile()) && !Files.exists(lockFile())) {
            // A backup has no lock, and one of release 0.1 has no mark either.
            Folders.sync(Files.write(backupMark(), new byte[0]));
            Folders.sync(root);
        }
        FileChannel lock = FileChannel.open(lockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IOException(root + " is in use by another replica. Stop that one first.");
            }
            checkOrLabel();
            Files.deleteIfExists(overrideFile());
            Starts.noteDowngrade(this);
            emptyScratch();
            return lock;
        } catch (IOException | RuntimeException fault) {
            lock.close();
            throw fault;
        }
    }

    /** Files there without the mark mean a downgrade, so the mark is made before any other, and never deleted. */
    private void emptyScratch() throws IOException {
        for (Path entry : Folders.list(Files.createDirectories(scratch()))) {
            if (BackupLock.holdsLinks(entry)) {
                BackupLock.deleteLeftover(entry);
            } else if (!List.of(startsKeptMark(), catchUpOrders(), stopMark()).contains(entry)) {
                Folders.delete(entry);
            }
        }
        Files.write(startsKeptMark(), new byte[0]);
        Folders.sync(scratch());
        Folders.sync(root);
        Files.createDirectories(catchUpOrders());
    }

    private void checkOrLabel() throws IOException {
        if (Stream.of(identityFile(), raft(), scratch()).anyMatch(Files::exists)) {
            Identity stored = existing(root).identity();
            if (!stored.equals(identity)) {
                throw new IOException(root + " holds cell '" + stored.cell() + "' of cluster " + stored.cluster()
                        + ", but this replica is configured for cell '" + identity.cell() + "' of cluster "
                        + identity.cluster() + ". Use the right folder, or restore the founding topology.");
            }
        } else {
            Folders.replace(identityFile(), draft -> Documents.write(draft, identity));
        }
    }

    private Path lockFile() {
        return root.resolve("lock");
    }

    /** Whether a replica runs on it. */
    public boolean isClaimed() throws IOException {
        try {
            return Folders.isLocked(lockFile());
        } catch (NoSuchFileException neverUsed) {
            return false;
        }
    }

    /** Has the next start read all of the history, and not only its newest part. */
    Path badBlockMark() {
        return root.resolve("bad-block");
    }

    Path backupLockFile() {
        return root.resolve("backup.lock");
    }

    /** It is in the scratch folder, so it is gone while an earlier release runs, which takes no such order. */
    Path catchUpOrders() {
        return scratch().resolve("catch-up");
    }

    Path sealFile() {
        return root.resolve("seal");
    }

    Path sealPin(int which) {
        return root.resolve("seal-" + which);
    }

    /** It is in the scratch folder, so a start of an earlier release removes it too. */
    Path stopMark() {
        return scratch().resolve("stopped");
    }

    Path startsFile() {
        return root.resolve("starts.smile");
    }

    /** It is in the scratch folder, so any start of an earlier release removes it. */
    Path startsKeptMark() {
        return scratch().resolve("starts-kept");
    }

    Path lineupFile() {
        return root.resolve("lineup.smile");
    }

    Path originFile() {
        return root.resolve("origin.smile");
    }

    Path otherSitesFile() {
        return root.resolve("other-sites.smile");
    }

    public Path graceFile() {
        return root.resolve("grace.json");
    }

    Path foundingFile() {
        return root.resolve("founding.json");
    }

    Path identityFile() {
        return root.resolve(IDENTITY);
    }

    public Path raft() {
        return root.resolve("raft");
    }

    Path group() {
        return raft().resolve(identity.group().toString());
    }

    /** Ratis's log segments, term and vote. */
    public Path log() {
        return group().resolve("current");
    }

    /** Makes the names of Ratis's files survive a power loss. */
    public void syncLogFolder() throws IOException {
        for (Path folder = log(); folder != null && folder.startsWith(root); folder = folder.getParent()) {
            Folders.sync(folder);
        }
    }

    public Path checkpoints() {
        return group().resolve("sm");
    }

    /** The sealed segments and the index, which the checkpoints share. */
    public Path history() {
        return group().resolve(HISTORY);
    }

    /** Emptied at every start. */
    public Path scratch() {
        return root.resolve("scratch");
    }

    /** Where a checkpoint of another replica is collected. It outlasts a restart. */
    public Path incoming() {
        return root.resolve("incoming");
    }

    /** The last checkpoint of a ledger that had parted from its cell's. */
    Path parted() {
        return root.resolve("parted");
    }

    /** Marks a backup, until a replica that was started on it has caught up. */
    public Path backupMark() {
        return root.resolve("backup");
    }

    /** Stands for a founding ticket that has been handed in, until the first entry is committed. */
    public Path founderMark() {
        return root.resolve("founder");
    }

    /**
     * Takes the ticket in, if there is one. It is gone from its folder before it can have any effect, and leaves a stub
     * there, so that a copy of it founds the same cell no second time.
     */
    public void redeem(Path ticket) throws IOException {
        if (!Files.exists(ticket)) {
            return;
        }
        Path stub = FoundingTicket.stubOf(ticket);
        byte[] cell = identity.group().toString().getBytes(UTF_8);
        boolean used = Files.exists(stub) && Arrays.equals(Files.readAllBytes(stub), cell);
        if (used) {
            LoggerFactory.getLogger(DataFolder.class)
                    .warn("{} is ignored, since {} shows that this cell has had its ticket.", ticket, stub);
        } else {
            Folders.sync(Files.write(founderMark(), new byte[0]));
            Folders.sync(root);
        }
        try {
            Folders.sync(used ? stub : Files.write(stub, cell));
            remove(ticket);
        } catch (IOException fault) {
            remove(founderMark());
            throw new InvalidInputException(
                    "",
                    "The founding ticket cannot be deleted, so it could be used twice: " + fault
                            + ". Let the replica write to that folder. If the cell has run before, delete the ticket.");
        }
    }

    /** Moves the log and the checkpoints to a new folder, which it returns. No Ratis may have them open. */
    public Path setRecordsAside() throws IOException {
        remove(founderMark());
        remove(originFile());
        remove(lineupFile());
        remove(otherSitesFile());
        Path aside = Files.createTempDirectory(root, "unproven-");
        Files.move(raft(), aside.resolve(raft().getFileName()));
        Folders.sync(aside);
        Folders.delete(incoming());
        Folders.sync(root);
        return aside;
    }

    /** Deletes a file, in a way that survives a power loss. */
    public void remove(Path file) throws IOException {
        Files.deleteIfExists(file);
        Folders.sync(requireNonNull(file.toAbsolutePath().getParent()));
    }

    /** The running replica deletes it as it obeys. One that is there at a start is deleted unheard. */
    public Path overrideFile() {
        return root.resolve("override");
    }
}
