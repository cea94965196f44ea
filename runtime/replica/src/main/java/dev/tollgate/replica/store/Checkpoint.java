package dev.tollgate.replica.store;

import dev.tollgate.ledger.Snapshot;
import dev.tollgate.replica.activity.Activity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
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
    private static final String TERMS = "terms.smile";
    private static final Set<String> BESIDE_THE_HISTORY = Set.of(LEDGER, ACTIVITY, VOTERS, TERMS, Manifest.FILE);
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    /** What a replica saves beside the ledger and the history. */
    public record Extras(
            Activity.@Nullable Stored activity, @Nullable Voters voters, Terms terms) {
        static final Extras NONE = new Extras(null, null, Terms.NONE);

        void write(Path folder) throws IOException {
            if (activity != null) {
                CheckedFile.write(folder.resolve(ACTIVITY), activity);
            }
            if (voters != null) {
                CheckedFile.write(folder.resolve(VOTERS), voters);
            }
            if (!terms.spans().isEmpty()) {
                CheckedFile.write(folder.resolve(TERMS), terms);
            }
        }
    }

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
        if (!FILE_NAME.matcher(name).matches()) {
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
        verifyHistory();
    }

    /**
     * Reads all but the tables and the activity. RocksDB checks each block of a table as it reads it, so a start takes no
     * longer for a larger history.
     */
    void verifyForOpening() throws IOException {
        for (String name : fileNames()) {
            if (!isTable(folder.resolve(name)) && !name.equals(ACTIVITY)) {
                manifest.verify(folder.resolve(name));
            }
        }
        verifyHistory();
    }

    /** Checksums show only that it is as it was signed. */
    public void verifyHistory() throws IOException {
        HistoryCheck.require(folder, ledger().lastSeq());
    }

    static void writeLedger(Path folder, Snapshot ledger) throws IOException {
        CheckedFile.write(folder.resolve(LEDGER), ledger);
    }

    public Terms terms() throws IOException {
        return fileNames().contains(TERMS) ? CheckedFile.read(folder.resolve(TERMS), Terms.class) : Terms.NONE;
    }

    /** Null if an earlier release wrote it. */
    public @Nullable Voters voters() throws IOException {
        return fileNames().contains(VOTERS) ? CheckedFile.read(folder.resolve(VOTERS), Voters.class) : null;
    }

    /** Completes a copy of an earlier release's checkpoint, before it is moved into place. */
    public Checkpoint with(Voters voters) throws IOException {
        CheckedFile.write(folder.resolve(VOTERS), voters);
        Map<String, Checksum> checksums = new TreeMap<>(manifest.files());
        checksums.put(VOTERS, Checksum.of(folder.resolve(VOTERS)));
        new Manifest(checksums).write(folder);
        return at(folder);
    }

    public Snapshot ledger() throws IOException {
        return CheckedFile.read(folder.resolve(LEDGER), Snapshot.class);
    }

    /** Null if an earlier release wrote it, or the file is damaged: no decision rests on it, so it stops no start. */
    public Activity.@Nullable Stored activity() {
        Path file = folder.resolve(ACTIVITY);
        try {
            return Files.exists(file) ? CheckedFile.read(file, Activity.Stored.class) : null;
        } catch (IOException | UncheckedIOException fault) {
            LoggerFactory.getLogger(Checkpoint.class)
                    .warn("{} cannot be read, so the last day starts anew.", file, fault);
            return null;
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
}
