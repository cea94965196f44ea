package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a folder before anything opens it, and leaves a sound checkpoint, if any, and a log that goes on from there with
 * no gap. What is damaged is set aside. The folder is then as an old one is, and its replica catches up before it votes.
 */
public final class Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Inspection.class);

    private final DataFolder data;
    private @Nullable Path aside;

    private Inspection(DataFolder data) {
        this.data = data;
    }

    /** Returns the folder of what was set aside, or null if all was sound. */
    public static @Nullable Path of(DataFolder data) throws IOException {
        EventTables.loadLibrary(data.scratch());
        Inspection inspection = new Inspection(data);
        inspection.checkLog(inspection.soundCheckpoint().index());
        if (Files.exists(data.log())) {
            // Ratis counts all that it finds as synced, though a killed process may have left it in the page cache.
            Folders.syncAll(data.log());
        }
        return inspection.aside;
    }

    private Position soundCheckpoint() throws IOException {
        for (Path folder : new Checkpoints(data).foldersNewestFirst()) {
            try {
                Checkpoint.at(folder).verifyForOpening();
                return Checkpoint.position(folder);
            } catch (DamagedFileException | NoSuchFileException fault) {
                setAside(List.of(folder), fault.toString());
            }
        }
        return Position.NONE;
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

    private void setAside(List<Path> paths, String why) throws IOException {
        Seal.remove(data);
        data.remove(data.founderMark());
        Path folder = aside != null ? aside : Files.createTempDirectory(data.root(), "damaged-");
        aside = folder;
        LOG.error("{}. It is set aside in {}, and this replica catches up from the others.", why, folder);
        for (Path path : paths) {
            Files.move(path, folder.resolve(path.getFileName()));
        }
    }
}
