package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The file that holds the latest lineup that a replica has heard.
 *
 * @param neverVoted this folder was empty when its replica was last without a vote, and the replica has had none since
 */
public record StoredLineup(Lineup lineup, boolean neverVoted) {
    /** Null if there is none, or it is damaged: the other replicas have the same lineup. */
    public static @Nullable StoredLineup read(DataFolder data) throws IOException {
        try {
            return Files.exists(data.lineupFile()) ? CheckedFile.read(data.lineupFile(), StoredLineup.class) : null;
        } catch (DamagedFileException fault) {
            LoggerFactory.getLogger(StoredLineup.class).warn("{}. It is made anew.", fault.getMessage());
            return null;
        }
    }

    public void write(DataFolder data) throws IOException {
        Folders.replace(data.lineupFile(), draft -> CheckedFile.write(draft, this));
    }
}
