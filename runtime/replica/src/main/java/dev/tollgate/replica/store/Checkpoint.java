package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.replica.activity.Activity;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A folder that holds the whole state at one position of the log: the history's tables, the ledger, the voters, and the
 * last day's activity.
 *
 * @param ledgerBytes the size of the one part that each checkpoint writes anew
 */
public record Checkpoint(Path folder, Position position, List<Path> files, Manifest manifest, long ledgerBytes) {
    static final String LEDGER = "ledger.smile";
    private static final String ACTIVITY = "activity.smile";
    private static final String VOTERS = "voters.smile";
    private static final Set<String> BESIDE_THE_HISTORY = Set.of(LEDGER, ACTIVITY, VOTERS, Manifest.FILE);

    public static Checkpoint at(Path folder) throws IOException {
        // Release 0.1.0 left a digest beside each file that it received.
        List<Path> files = Folders.list(folder).stream()
                .filter(file -> !file.toString().endsWith(".md5"))
                .toList();
        return new Checkpoint(
                folder, position(folder), files, Manifest.read(folder), Files.size(folder.resolve(LEDGER)));
    }

    public static String folderName(Position position) {
        return position.term() + "_" + position.index();
    }

    static Position position(Path folder) {
        String[] name = folder.getFileName().toString().split("_", -1);
        return new Position(Long.parseLong(name[0]), Long.parseLong(name[1]));
    }

    /** For a name that another replica gave. */
    public static Path file(Path folder, String name) throws IOException {
        if (!name.matches("\\w[\\w.-]*")) {
            throw new IOException("'" + name + "' is no name of a checkpoint's file");
        }
        return folder.resolve(name);
    }

    static boolean isTable(Path file) {
        return file.toString().endsWith(".sst");
    }

    /** Of all that it holds or should hold, but for the manifest. */
    Set<String> fileNames() {
        Set<String> names = new HashSet<>(manifest.files().keySet());
        files.forEach(file -> names.add(file.getFileName().toString()));
        names.remove(Manifest.FILE);
        return names;
    }

    public boolean hasAllChecksums() {
        return manifest.files().keySet().containsAll(fileNames());
    }

    /** Reads all of it. */
    public void verify() throws IOException {
        for (String name : fileNames()) {
            manifest.verify(folder.resolve(name));
        }
        ledger();
    }

    static void writeLedger(Path folder, Snapshot ledger) throws IOException {
        write(folder.resolve(LEDGER), ledger);
    }

    static void writeActivity(Path folder, Activity.Stored activity) throws IOException {
        write(folder.resolve(ACTIVITY), activity);
    }

    static void writeVoters(Path folder, Voters voters) throws IOException {
        write(folder.resolve(VOTERS), voters);
    }

    /** Null if an earlier release wrote it. */
    public @Nullable Voters voters() throws IOException {
        return fileNames().contains(VOTERS) ? read(folder.resolve(VOTERS), Voters.class) : null;
    }

    /** Completes a copy of an earlier release's checkpoint, before it is moved into place. */
    public Checkpoint with(Voters voters) throws IOException {
        writeVoters(folder, voters);
        Map<String, Checksum> checksums = new TreeMap<>(manifest.files());
        checksums.put(VOTERS, Checksum.of(folder.resolve(VOTERS)));
        new Manifest(checksums).write(folder);
        return at(folder);
    }

    public Snapshot ledger() throws IOException {
        return read(folder.resolve(LEDGER), Snapshot.class);
    }

    /** Null if an earlier release wrote it, or the file is damaged: no decision rests on it, so it stops no start. */
    public Activity.@Nullable Stored activity() {
        Path file = folder.resolve(ACTIVITY);
        try {
            return Files.exists(file) ? read(file, Activity.Stored.class) : null;
        } catch (IOException | UncheckedIOException fault) {
            LoggerFactory.getLogger(Checkpoint.class)
                    .warn("{} cannot be read, so the last day starts anew.", file, fault);
            return null;
        }
    }

    /** GZIP is here for its checksum as much as for the size. */
    private static void write(Path file, Object value) throws IOException {
        try (OutputStream out = new QuickGzip(Files.newOutputStream(file))) {
            out.write(Binary.encode(value));
        }
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
            return Binary.decode(in.readAllBytes(), type);
        }
    }

    /** Table files never change, so they are linked, and this takes no longer for a larger history. */
    void restoreHistory(Path target) throws IOException {
        for (Path file : files) {
            Path copy = target.resolve(file.getFileName());
            if (isTable(file)) {
                Files.createLink(copy, file);
            } else if (!BESIDE_THE_HISTORY.contains(file.getFileName().toString())) {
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
