package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a folder before anything opens it, and leaves a sound checkpoint, if any, and a log that goes on from there with
 * no gap. What is damaged is set aside. The folder is then as an old one is, and its replica catches up before it votes.
 */
public final class Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Inspection.class);

    private final DataFolder data;
    private final Seal seal;
    private @Nullable Path aside;

    private Inspection(DataFolder data, Seal seal) {
        this.seal = seal;
        this.data = data;
    }

    /** Returns the folder of what was set aside, or null if all was sound. */
    public static @Nullable Path of(DataFolder data, Seal seal) throws IOException {
        return Files.exists(data.badBlockMark())
                ? withTables(data, seal)
                : inspect(data, seal, Checkpoint::verifyForOpening);
    }

    /** Call it with the fault that ends a replica. A bad block may be read at each start, before the scrub can repair it. */
    public static void noteFault(DataFolder data, Throwable fault) {
        if (fault instanceof DamagedFileException
                || (fault instanceof RocksDBException read && HistoryCheck.isDamage(read))) {
            try {
                Files.write(data.badBlockMark(), new byte[0]);
            } catch (IOException unnoted) {
                fault.addSuppressed(unnoted);
            }
        }
    }

    /** The same, but it reads the whole history. */
    public static @Nullable Path withTables(DataFolder data, Seal seal) throws IOException {
        Path aside = inspect(data, seal, Checkpoint::verify);
        Files.deleteIfExists(data.badBlockMark());
        return aside;
    }

    private static @Nullable Path inspect(DataFolder data, Seal seal, CheckedConsumer<Checkpoint, IOException> check)
            throws IOException {
        EventTables.loadLibrary(data.scratch());
        Inspection inspection = new Inspection(data, seal);
        Position checkpoint = inspection.soundCheckpoint(check);
        inspection.checkLog(checkpoint.index());
        inspection.checkEnd(checkpoint.index());
        new TermFile(data)
                .restore(Math.max(checkpoint.term(), inspection.lastLogged().term()));
        if (Files.exists(data.log())) {
            // Ratis counts all that it finds as synced, though a killed process may have left it in the page cache.
            Folders.syncAll(data.log());
        }
        return inspection.aside;
    }

    private Position soundCheckpoint(CheckedConsumer<Checkpoint, IOException> check) throws IOException {
        for (Path folder : new Checkpoints(data).foldersNewestFirst()) {
            try {
                check.accept(Checkpoint.at(folder));
                return Checkpoint.position(folder);
            } catch (DamagedFileException | NoSuchFileException fault) {
                keepHistoryIn(setAside(List.of(folder), fault.toString()));
            }
        }
        return Position.NONE;
    }

    /** Shared files are deleted once no checkpoint names them, and what is set aside may be all that is left of a cell. */
    private void keepHistoryIn(Path folder) throws IOException {
        Path kept = folder.resolve(DataFolder.HISTORY);
        if (Files.exists(data.history()) && !Files.exists(kept)) {
            Folders.link(Folders.list(data.history()), kept);
        }
    }

    /** The log that the checkpoint covers is only of use to followers, so damage there costs no record. */
    private void checkLog(long checkpointIndex) throws IOException {
        List<Segment> segments = Segment.in(data.log());
        int runStart = 0;
        long next = 0;
        for (int at = 0; at < segments.size(); at++) {
            Segment segment = segments.get(at);
            boolean follows = at > runStart && segment.first() == next;
            if (!follows && segment.first() > checkpointIndex + 1) {
                setAside(files(segments, at), "The log lacks the entries before " + segment.file());
                return;
            }
            String damage = damageOf(segment);
            if (damage != null && segment.last() > checkpointIndex) {
                setAside(files(segments, at), damage);
                return;
            }
            int keptFrom = damage != null ? at + 1 : follows ? runStart : at;
            for (; runStart < keptFrom; runStart++) {
                LOG.warn("Dropping {}, which leads to damage or a gap before the checkpoint.", segments.get(runStart));
                Files.delete(segments.get(runStart).file());
            }
            next = segment.isOpen() ? Long.MIN_VALUE : segment.last() + 1;
        }
    }

    /** Ratis ends the log at a bad record, as is right for a torn write. Only the seal knows what had been synced. */
    private void checkEnd(long checkpointIndex) throws IOException {
        List<Segment> segments = Segment.in(data.log());
        Segment last = segments.isEmpty() ? null : segments.get(segments.size() - 1);
        Segment.Tail tail = last != null && last.isOpen()
                ? last.tail()
                : new Segment.Tail(last == null ? checkpointIndex : last.last(), false);
        long end = Math.max(checkpointIndex, tail.lastIndex());
        if (end < seal.syncedIndex()) {
            Path folder = unseal("The log ends at entry " + end + ", and had been synced up to " + seal.syncedIndex());
            if (last != null && last.isOpen()) {
                Files.copy(last.file(), folder.resolve(last.file().getFileName()));
            }
            seal.noteSynced(end);
        } else if (tail.torn()) {
            seal.foundTornTail();
        }
    }

    private Position lastLogged() throws IOException {
        List<Segment> segments = Segment.in(data.log());
        Position last = Position.NONE;
        for (int at = segments.size() - 1; at >= 0 && last.equals(Position.NONE); at--) {
            last = segments.get(at).lastSound();
        }
        return last;
    }

    private static @Nullable String damageOf(Segment segment) throws IOException {
        try {
            segment.verify();
            return null;
        } catch (DamagedFileException fault) {
            return fault.getMessage();
        }
    }

    private static List<Path> files(List<Segment> segments, int from) {
        return segments.stream().skip(from).map(Segment::file).toList();
    }

    private Path setAside(List<Path> paths, String why) throws IOException {
        Path folder = unseal(why);
        for (Path path : paths) {
            Files.move(path, folder.resolve(path.getFileName()));
        }
        return folder;
    }

    /** Returns the folder for what is damaged. */
    private Path unseal(String why) throws IOException {
        seal.remove();
        data.remove(data.founderMark());
        Path folder = aside != null ? aside : Files.createTempDirectory(data.root(), "damaged-");
        aside = folder;
        LOG.error("{}. It is set aside in {}, and this replica catches up from the others.", why, folder);
        return folder;
    }
}
