package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in which Ratis keeps the term and the vote. */
public final class TermFile {
    private static final Logger LOG = LoggerFactory.getLogger(TermFile.class);
    private static final String TERM = "term";
    private static final String VOTE = "votedFor";
    private static final long DAMAGED = -1;

    private final Path file;

    public TermFile(DataFolder data) {
        file = data.log().resolve("raft-meta");
    }

    /** A failure leaves the file as it was. The caller syncs the folder. */
    public void write(long term, String votedFor) throws IOException {
        Properties values = new Properties();
        values.setProperty(TERM, Long.toString(term));
        values.setProperty(VOTE, votedFor);
        StringWriter text = new StringWriter();
        values.store(text, null);
        // Ratis deletes a draft of this name at each start.
        Path draft = file.resolveSibling(file.getFileName() + ".tmp");
        // Not through a channel, which would close when Ratis interrupts a candidate.
        try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
            out.write(text.toString().getBytes(UTF_8));
            out.getFD().sync();
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /**
     * Replaces a file that is damaged, missing or older than the folder's last record. The seal still holds, since no
     * record is lost, and the restart rule covers any term or vote that is. testing/spin/restart checks that.
     */
    void restore(long termOfLastRecord) throws IOException {
        if (storedTerm() < termOfLastRecord) {
            LOG.warn(
                    "{} is damaged, missing or behind the log. It is made anew, with term {}.", file, termOfLastRecord);
            Files.createDirectories(requireNonNull(file.getParent()));
            write(termOfLastRecord, "");
        }
    }

    private long storedTerm() throws IOException {
        Properties values = new Properties();
        try (InputStream in = Files.newInputStream(file)) {
            values.load(in);
            return values.containsKey(VOTE) ? Long.parseLong(values.getProperty(TERM, "")) : DAMAGED;
        } catch (NoSuchFileException asInANewFolder) {
            return Position.NONE.term();
        } catch (IllegalArgumentException malformed) {
            return DAMAGED;
        }
    }
}
