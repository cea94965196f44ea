package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Snapshot;
import dev.tollgate.replica.activity.Activity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The whole state at one position of the log: the history, the ledger, the voters, and the last day's activity. It is one
 * folder, but for the history's sealed files, which all of a replica's checkpoints share.
 *
 * @param files those in its folder
 * @param manifest of the shared files too
 * @param ledgerBytes the size of the one part that each checkpoint writes anew
 */
public record Checkpoint(Path folder, Position position, List<Path> files, Manifest manifest, long ledgerBytes) {
    static final String LEDGER = "ledger.smile";
    private static final String ACTIVITY = "activity.smile";
    private static final String VOTERS = "voters.smile";
    private static final String TERMS = "terms.smile";
    private static final Set<String> BESIDE_THE_TABLES =
            Set.of(LEDGER, ACTIVITY, VOTERS, TERMS, Manifest.FILE, SegmentList.FILE);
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
                folder,
                position(folder),
                files,
                Manifest.read(folder).with(SegmentList.in(folder)),
                Files.size(folder.resolve(LEDGER)));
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

    /** Whether more is appended to that file than belongs to the checkpoint. */
    public static boolean grows(Path file) {
        return file.endsWith(SegmentList.OPEN_SEGMENT);
    }

    /** A checkpoint that is not in place yet has the shared files in its own folder. */
    public Path path(String name) {
        Path own = folder.resolve(name);
        return HistoryFile.isName(name) && Collections.binarySearch(files, own) < 0
                ? requireNonNull(folder.getParent())
                        .resolveSibling(DataFolder.HISTORY)
                        .resolve(name)
                : own;
    }

    /** Those outside its folder. */
    public List<Path> sharedFiles() {
        return manifest.files().keySet().stream()
                .sorted()
                .map(this::path)
                .filter(file -> !file.startsWith(folder))
                .toList();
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
            manifest.verify(path(name));
        }
        verifyHistory();
    }

    /**
     * Reads all but the activity and the history's finished files. Each block of those is checked as it is read, so a
     * start takes little longer for a larger history.
     */
    void verifyForOpening() throws IOException {
        for (String name : fileNames()) {
            if (!isTable(folder.resolve(name)) && !HistoryFile.isName(name) && !name.equals(ACTIVITY)) {
                manifest.verify(folder.resolve(name));
            }
        }
        verifyHistory();
    }

    /** Checksums show only that it is as it was signed. */
    public void verifyHistory() throws IOException {
        long lastSeq = ledger().lastSeq();
        SegmentList list = SegmentList.in(folder);
        if (list == null) {
            HistoryCheck.require(folder, lastSeq);
            return;
        }
        list.requireReach(folder, lastSeq);
        if (list.tablesLastSeq() > 0) {
            HistoryCheck.require(folder, list.tablesLastSeq());
        }
        for (HistoryFile file : list.sealed().toList()) {
            if (Files.size(path(file.name())) != file.checksum().bytes()) {
                throw new DamagedFileException(path(file.name()), "its length has changed");
            }
        }
        // Every new ID is sought in every run, so a replica could not live with a foreign one until it was repaired.
        for (HistoryFile listed : list.runs()) {
            try (IdRun run = new IdRun(path(listed.name()), list.owner(), listed)) {
                run.requireOwn();
            }
        }
        for (HistoryFile listed : list.hashRuns()) {
            try (HashRun run = new HashRun(path(listed.name()), list.owner(), listed)) {
                run.requireOwn();
            }
        }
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
    void restoreTables(Path target) throws IOException {
        for (Path file : files) {
            String name = file.getFileName().toString();
            Path copy = target.resolve(name);
            if (isTable(file)) {
                Files.createLink(copy, file);
            } else if (!BESIDE_THE_TABLES.contains(name) && !SegmentList.vouchesFor(name)) {
                Files.copy(file, copy);
            }
        }
    }
}
