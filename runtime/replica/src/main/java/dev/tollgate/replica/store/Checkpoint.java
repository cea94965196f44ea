package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A folder that holds the whole state at one position of the log: the history's tables, and the ledger.
 *
 * @param ledgerBytes the size of the one part that each checkpoint writes anew
 */
public record Checkpoint(Path folder, Position position, List<Path> files, long ledgerBytes) {
    static final String LEDGER = "ledger.smile";

    /** The folder's name is TERM_INDEX. */
    static Checkpoint at(Path folder) throws IOException {
        String[] name = folder.getFileName().toString().split("_", -1);
        // Ratis leaves a digest beside each file that it receives.
        List<Path> files = Folders.list(folder).stream()
                .filter(file -> !file.toString().endsWith(".md5"))
                .toList();
        Position position = new Position(Long.parseLong(name[0]), Long.parseLong(name[1]));
        return new Checkpoint(folder, position, files, Files.size(folder.resolve(LEDGER)));
    }

    /** GZIP is here for its checksum as much as for the size. */
    static void writeLedger(Path folder, Snapshot ledger) throws IOException {
        try (OutputStream out = new QuickGzip(Files.newOutputStream(folder.resolve(LEDGER)))) {
            out.write(Binary.encode(ledger));
        }
    }

    public Snapshot ledger() throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(folder.resolve(LEDGER)), 1 << 16)) {
            return Binary.decode(in.readAllBytes(), Snapshot.class);
        }
    }

    /** Table files never change, so they are linked, and this takes no longer for a larger history. */
    void restoreHistory(Path target) throws IOException {
        for (Path file : files) {
            Path copy = target.resolve(file.getFileName());
            if (file.toString().endsWith(".sst")) {
                Files.createLink(copy, file);
            } else if (!file.endsWith(LEDGER)) {
                Files.copy(file, copy);
            }
        }
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
