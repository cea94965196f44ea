package dev.tollgate.replica.archive;

import dev.tollgate.formats.Json;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.TopologyView;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.StoreException;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.DamagedFileException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What a generation and its restore tell each other through the archive. A stored format.
 *
 * <pre>
 * GENERATION/BRANCH/configs/VERSION-FENCES.json   the cluster's configuration, of which no cell may be left to give a copy
 * GENERATION/BRANCH/dates/REVISION.json          its outages and the corrections of its events' dates, which no event holds
 * GENERATION/leaders/TERM                         written by each new leader, which in an idle cell has no events to upload
 * GENERATION/closed                               written by a restore. The old generation fences itself on seeing it.
 * GENERATION/kept.json                            how much of the history the first restore kept
 * GENERATION/heirs/CELL                           written by a restore before it adds that cell
 * </pre>
 */
public final class RestoreNotes {
    private static final String CLOSED = "closed";
    private static final String KEPT = "kept.json";
    private static final String LEADERS = "leaders/";
    private static final String HEIRS = "heirs/";

    private final ObjectStore store;
    private final Set<String> savedKeys = new HashSet<>();
    private volatile boolean closed;
    private volatile long savedVersion;

    public RestoreNotes(ObjectStore store) {
        this.store = store;
    }

    /** The latest configuration and fences that the generation has uploaded. */
    public TopologyView config(CellArchive archive) throws IOException {
        String folder = configs(archive.prefix(), archive.branch());
        List<ObjectInfo> saved = store.listAll(folder);
        if (saved.isEmpty()) {
            throw new DamagedFileException(folder, "it is empty");
        }
        return Json.parseReply(store.read(saved.get(saved.size() - 1)), TopologyView.class);
    }

    /** The latest that the generation has uploaded. */
    public Chronology chronology(CellArchive archive) throws IOException {
        List<ObjectInfo> saved = store.listAll(dates(archive));
        return saved.isEmpty()
                ? Chronology.NONE
                : Json.parseReply(store.read(saved.get(saved.size() - 1)), Chronology.class);
    }

    /** The revision only grows, so a deposed leader's late upload does not come last in a listing. */
    public void saveChronology(CellArchive archive, long revision, Chronology chronology) throws IOException {
        if (revision > 0) {
            saveOnce(archive, dates(archive) + String.format(Locale.ROOT, "%016d.json", revision), () -> chronology);
        }
    }

    void noteLeader(CellArchive archive, long term) throws IOException {
        saveOnce(archive, archive.prefix() + LEADERS + term, () -> term);
    }

    /** Of the last leader that has reached the archive, or zero. One of 0.6.0 shows only by its uploads. */
    public long lastTerm(CellArchive archive) throws IOException {
        String folder = archive.prefix() + LEADERS;
        return store.listAll(folder).stream()
                .map(note -> note.key().substring(folder.length()))
                .filter(name -> name.matches("\\d{1,18}"))
                .mapToLong(Long::parseLong)
                .reduce(archive.lastTerm(), Math::max);
    }

    public void close(CellArchive archive) throws IOException {
        new GraceNotes(store, archive.prefix()).withhold();
        putOnce(
                archive.prefix() + CLOSED,
                "This generation has been restored as another cell.\n".getBytes(StandardCharsets.UTF_8));
    }

    /** Calls off a restore that has not come to its fence. */
    public void reopen(CellArchive archive) throws IOException {
        look(archive.prefix());
        if (!closed) {
            new GraceNotes(store, archive.prefix()).lift();
        }
    }

    /**
     * Returns the part that was proposed first. A closed generation may still upload, so a restore that is run again would
     * find more, and a new generation that had begun would have to take back a 410.
     */
    public ArchivedCell keep(CellArchive archive, ArchivedCell proposed) throws IOException {
        String key = archive.prefix() + KEPT;
        putOnce(key, Json.bytes(proposed));
        return Json.parseReply(store.read(store.head(key)), ArchivedCell.class);
    }

    public void nameHeir(CellArchive archive, String cell) throws IOException {
        putOnce(archive.prefix() + HEIRS + cell, cell.getBytes(StandardCharsets.UTF_8));
    }

    /** The cells that restores of the generation have meant to add. */
    public List<String> heirsOf(CellArchive archive) throws IOException {
        String folder = archive.prefix() + HEIRS;
        return store.listAll(folder).stream()
                .map(note -> note.key().substring(folder.length()))
                .toList();
    }

    /** Of the last configuration that this replica has saved, or zero. */
    long savedVersion() {
        return savedVersion;
    }

    /** As of the last {@link #look}. */
    boolean isClosed() {
        return closed;
    }

    void look(String prefix) throws IOException {
        if (exists(store, prefix + CLOSED)) {
            closed = true;
        }
    }

    private static boolean exists(ObjectStore store, String key) throws StoreException {
        try {
            store.head(key);
            return true;
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.MISSING) {
                throw fault;
            }
            return false;
        }
    }

    /** Versions and fences only grow, so a deposed leader's late upload does not come last in a listing. */
    void save(CellArchive archive, LedgerView ledger) throws IOException {
        ClusterConfig config = ledger.estate().charter();
        List<String> fenced = IntStream.range(0, config.cells().size())
                .filter(ledger::fenced)
                .mapToObj(cell -> config.cells().get(cell).name())
                .toList();
        String key = configs(archive.prefix(), archive.branch())
                + String.format(Locale.ROOT, "%016d-%04d.json", config.version(), fenced.size());
        saveOnce(archive, key, () -> TopologyView.of(config, false, fenced));
        savedVersion = config.version();
        saveChronology(archive, ledger.dates().revision(), ledger.dates().chronology());
    }

    private void saveOnce(CellArchive archive, String key, Supplier<Object> note) throws IOException {
        if (!savedKeys.contains(key)) {
            archive.requireOwnStore();
            putOnce(key, Json.bytes(note.get()));
            archive.requireInOwnStore(store.head(key));
            savedKeys.add(key);
        }
    }

    private static String dates(CellArchive archive) {
        return archive.prefix() + archive.branch() + "/dates/";
    }

    private static String configs(String prefix, long branch) {
        return prefix + branch + "/configs/";
    }

    private void putOnce(String key, byte[] bytes) throws IOException {
        putOnce(store, key, bytes);
    }

    /** It looks first, since a cell may have begun its archive in a store that ignores the put's condition. */
    static void putOnce(ObjectStore store, String key, byte[] bytes) throws IOException {
        try {
            if (!exists(store, key)) {
                store.putIfAbsent(key, Payload.of(bytes));
            }
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.CHANGED) {
                throw fault;
            }
        }
    }
}
