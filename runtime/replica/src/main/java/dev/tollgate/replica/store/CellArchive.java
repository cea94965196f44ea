package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one generation of a cell from its archive, and needs no replica's folder. Every call may wait for the store, and
 * throws an exception that names the object if it is missing, damaged or another cell's. Any thread may use it.
 *
 * <pre>
 * CLUSTER/CELL/GENERATION/branches/BRANCH     see {@link ArchiveBranch}
 *                         BRANCH/segments/... the sealed segments, as {@link ArchivedSegment} names them
 *                         BRANCH/ids/...      an {@link IdRun} for each of them
 *                         BRANCH/newest/...   small segments of the later events, deleted once a larger one has them
 * </pre>
 */
public final class CellArchive {
    public static final String IGNORES_CONDITIONS =
            "the store ignores If-None-Match, so one writer can replace what another has stored";

    static final String SEGMENTS = "segments/";
    static final String NEWEST = "newest/";
    static final String IDS = "ids/";

    private static final Pattern GENERATION = Pattern.compile("(.*/)branches/\\d+");
    private static final Pattern IDS_KEY = Pattern.compile(".*/" + "(\\d{1,18})-".repeat(4) + "(\\d{1,18})\\.ids");
    private static final int CACHED_FOOTERS = 64;

    private record Opened(ObjectInfo object, SegmentReader reader) {}

    private final ObjectStore store;
    private final String prefix;
    private final HistoryOwner owner;
    private final long branch;
    private final ChunkCache chunks;
    /** As last listed. It is listed again when a read fails. */
    private final NavigableMap<Long, ArchivedSegment> byLastSeq = new ConcurrentSkipListMap<>();

    private final AtomicReferenceArray<@Nullable Opened> readers = new AtomicReferenceArray<>(CACHED_FOOTERS);
    private final Map<List<Long>, ObjectInfo> idRuns = new ConcurrentHashMap<>();
    private volatile List<ArchivedSegment> newest = List.of();

    /** It sends nothing. */
    public CellArchive(ObjectStore store, String prefix, HistoryOwner owner, long branch) {
        this.store = store;
        this.prefix = prefix;
        this.owner = owner;
        this.branch = branch;
        chunks = new ChunkCache(store);
    }

    /** Each generation of the cell that the store has, on its latest branch. */
    public static List<CellArchive> find(ObjectStore store, String clusterId, String cell) throws IOException {
        List<CellArchive> found = new ArrayList<>();
        for (String prefix : store.listAll(prefixOf(clusterId, cell)).stream()
                .map(object -> GENERATION.matcher(object.key()))
                .filter(Matcher::matches)
                .map(key -> key.group(1))
                .distinct()
                .toList()) {
            long branch = ArchiveBranch.latest(store, prefix).orElse(0);
            found.add(new CellArchive(
                    store, prefix, ArchiveBranch.read(store, prefix, branch).owner(), branch));
        }
        return found;
    }

    /** The furthest entry that the generation's archive shows to have been committed. */
    public static Optional<StampedPosition> furthestCommit(ObjectStore store, LogStanding log) throws IOException {
        OptionalLong branch = ArchiveBranch.latest(store, log.prefix());
        if (branch.isEmpty()) {
            return Optional.empty();
        }
        CellArchive archive = new CellArchive(store, log.prefix(), log.owner(), branch.getAsLong());
        List<ArchivedSegment> all = archive.list(NEWEST);
        all.addAll(archive.list(SEGMENTS));
        return furthestOf(all);
    }

    static Optional<StampedPosition> furthestOf(List<ArchivedSegment> segments) {
        return segments.stream().map(ArchivedSegment::committed).max(Comparator.comparing(StampedPosition::position));
    }

    static String prefixOf(String clusterId, String cell) {
        return clusterId + "/" + cell + "/";
    }

    public HistoryOwner owner() {
        return owner;
    }

    /** Of all the generation's keys. */
    public String prefix() {
        return prefix;
    }

    public long branch() {
        return branch;
    }

    /** Throws unless the store is the one in which this branch was begun, or a copy of it. */
    public void requireOwnStore() throws IOException {
        ArchiveBranch.require(store, prefix, branch);
    }

    /** The branch must have been begun. */
    public boolean honoursConditions() throws IOException {
        return store.honoursConditions(ArchiveBranch.key(prefix, branch));
    }

    /** Of the last leader that has uploaded events, or zero. It lists the store now. */
    public long lastTerm() throws IOException {
        Optional<StampedPosition> last = furthestOf(list(NEWEST));
        return (last.isPresent() ? last : furthestOf(list(SEGMENTS)))
                .map(entry -> entry.position().term())
                .orElse(0L);
    }

    /** For an object that has just been read. It is sought again, since the right store may have come back only after that. */
    public void requireInOwnStore(ObjectInfo object) throws IOException {
        requireOwnStore();
        if (!store.head(object.key()).version().equals(object.version())) {
            throw new IOException(object.key() + " has just been replaced");
        }
    }

    /** This branch, or the ancestor from which it inherits that event. */
    CellArchive branchWith(long seq) throws IOException {
        requireOwnStore();
        ArchiveBranch start = ArchiveBranch.read(store, prefix, branch);
        return seq > start.parentLastSeq()
                ? this
                : new CellArchive(store, prefix, owner, start.parent()).branchWith(seq);
    }

    String folder(String kind) {
        return prefix + branch + "/" + kind;
    }

    List<ArchivedSegment> list(String kind) throws IOException {
        return ArchivedSegment.list(store, folder(kind));
    }

    /** Lists the sealed ones now. They are in order, with no hole. */
    public List<ArchivedSegment> segments() throws IOException {
        return unbroken(0, listSealed(), SEGMENTS);
    }

    /** Lists the store now. */
    public long lastSeq() throws IOException {
        // In this order, since the newest are deleted only after their sealed segment is there.
        List<ArchivedSegment> later = list(NEWEST);
        newest = later;
        long sealedSeq = ArchivedSegment.lastSeqOf(segments(), 0);
        return ArchivedSegment.lastSeqOf(unbroken(sealedSeq, later, NEWEST), sealedSeq);
    }

    private List<ArchivedSegment> unbroken(long afterSeq, List<ArchivedSegment> all, String kind) throws IOException {
        List<ArchivedSegment> chain = ArchivedSegment.chain(afterSeq, all);
        long reach = ArchivedSegment.lastSeqOf(chain, afterSeq);
        if (reach < ArchivedSegment.lastSeqOf(all, afterSeq)) {
            throw lacks(kind, reach + 1);
        }
        return chain;
    }

    private DamagedFileException lacks(String kind, long seq) {
        return new DamagedFileException(folder(kind), "the object with event " + seq + " is missing");
    }

    List<ArchivedSegment> listSealed() throws IOException {
        Set<ArchivedSegment> gone = new HashSet<>(byLastSeq.values());
        List<ArchivedSegment> all = new ArrayList<>(list(SEGMENTS));
        ArchiveBranch start = branch == 0 ? null : ArchiveBranch.read(store, prefix, branch);
        if (start != null && start.parentLastSeq() > 0) {
            new CellArchive(store, prefix, owner, start.parent())
                    .listSealed().stream()
                            .filter(segment -> segment.lastSeq() <= start.parentLastSeq())
                            .forEach(all::add);
        }
        all.forEach(this::note);
        all.forEach(gone::remove);
        gone.forEach(segment -> byLastSeq.remove(segment.lastSeq(), segment));
        // Again, for those that a lost one has hidden.
        all.forEach(this::note);
        return all;
    }

    void note(ArchivedSegment sealed) {
        byLastSeq.merge(sealed.lastSeq(), sealed, (known, next) -> known.firstSeq() < next.firstSeq() ? known : next);
    }

    /** A page may end early, so only an empty one marks the end. */
    public List<Event> events(long after, int limit) throws IOException {
        try {
            ArchivedSegment known = listedWith(after + 1);
            if (known != null) {
                return read(known, after, limit);
            }
        } catch (DamagedFileException | StoreException fault) {
            if (fault instanceof StoreException refusal && refusal.kind() == StoreException.Kind.UNREACHABLE) {
                throw fault;
            }
            // The object may have been merged into another, or put right.
            chunks.clear();
        }
        newest = list(NEWEST);
        long lastSeq = ArchivedSegment.lastSeqOf(listSealed(), ArchivedSegment.lastSeqOf(newest, 0));
        ArchivedSegment listed = listedWith(after + 1);
        if (listed == null && after < lastSeq) {
            throw lacks(SEGMENTS, after + 1);
        }
        return listed == null ? List.of() : read(listed, after, limit);
    }

    private @Nullable ArchivedSegment listedWith(long seq) {
        return byLastSeq.tailMap(seq).values().stream()
                .filter(one -> one.holds(seq))
                .findFirst()
                .or(() -> newest.stream().filter(piece -> piece.holds(seq)).findFirst())
                .orElse(null);
    }

    private List<Event> read(ArchivedSegment segment, long after, int limit) throws IOException {
        SegmentReader reader = readerOf(segment);
        EventPage page = new EventPage(limit);
        for (long next = after + 1; limit > 0 && next <= segment.lastSeq(); ) {
            for (EventBlock block : reader.blocksFrom(next)) {
                if (!block.read(next, page)) {
                    return page.events;
                }
                next = block.lastSeq() + 1;
            }
        }
        return page.events;
    }

    SegmentReader readerOf(ArchivedSegment segment) throws IOException {
        int slot = (int) (segment.file().checksum().crc32c() % CACHED_FOOTERS);
        Opened opened = readers.get(slot);
        if (opened == null || !opened.object.equals(segment.object())) {
            opened = new Opened(
                    segment.object(), SegmentReader.sealed(chunks.of(segment.object()), owner, segment.file()));
            readers.set(slot, opened);
        }
        return opened.reader;
    }

    /** Lists the sealed ones, and throws unless they have every event up to that one, and their right lengths. */
    public List<ArchivedSegment> requireUpTo(long seq) throws IOException {
        List<ArchivedSegment> segments = ArchivedSegment.chain(0, listSealed());
        if (ArchivedSegment.lastSeqOf(segments, 0) < seq) {
            throw lacks(SEGMENTS, ArchivedSegment.lastSeqOf(segments, 0) + 1);
        }
        for (ArchivedSegment segment : segments) {
            if (segment.object().length() != segment.file().checksum().bytes()) {
                verify(segment);
            }
        }
        return segments;
    }

    /** Reads all of it. */
    public void verify(ArchivedSegment segment) throws IOException {
        // First, since only this can say whose it is.
        SegmentReader.sealed(new ChunkCache(store).of(segment.object()), owner, segment.file());
        download(segment.object(), segment.file().checksum(), OutputStream.nullOutputStream());
    }

    void download(ObjectInfo object, Checksum expected, OutputStream into) throws IOException {
        try (CheckedInputStream in = new CheckedInputStream(
                store.stream(object.key(), object.version(), 0, object.length()), new CRC32C())) {
            if (!expected.equals(
                    new Checksum(in.transferTo(into), in.getChecksum().getValue()))) {
                throw new DamagedFileException(object.key(), "its checksum has changed");
            }
        }
    }

    /** Downloads the index of one sealed segment. */
    IdRun fetchIds(ArchivedSegment segment, Path folder) throws IOException {
        List<Long> range = List.of(segment.firstSeq(), segment.lastSeq());
        if (!idRuns.containsKey(range)) {
            String key = segment.object().key();
            for (ObjectInfo object : store.listAll(key.substring(0, key.lastIndexOf(SEGMENTS)) + IDS)) {
                runOf(object).ifPresent(run -> idRuns.put(List.of(run.firstSeq(), run.lastSeq()), object));
            }
        }
        ObjectInfo object = idRuns.remove(range);
        if (object == null) {
            throw lacks(IDS, segment.firstSeq());
        }
        HistoryFile run = runOf(object).orElseThrow();
        try (OutputStream out = Files.newOutputStream(folder.resolve(run.name()))) {
            download(object, run.checksum(), out);
        }
        return new IdRun(folder.resolve(run.name()), owner, run);
    }

    static String nameOfRun(HistoryFile run) {
        return ArchivedSegment.stem(run) + run.filterLines() + ".ids";
    }

    static Optional<HistoryFile> runOf(ObjectInfo object) {
        return Optional.of(IDS_KEY.matcher(object.key()))
                .filter(Matcher::matches)
                .map(key -> ArchivedSegment.fileOf(key, Long.parseLong(key.group(5))));
    }
}
