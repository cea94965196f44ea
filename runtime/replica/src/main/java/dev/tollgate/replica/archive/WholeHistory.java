package dev.tollgate.replica.archive;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.StoreException;
import dev.tollgate.replica.store.ArchivedId;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cell's events and decisions, from this replica's disk or else from the archive. Any thread may use it. */
public final class WholeHistory {
    private static final int MOST_KNOWN_ABSENT = 10_000;

    private final Supplier<DiskHistory> disk;
    private final Supplier<@Nullable LogStanding> log;
    private final @Nullable ObjectStore store;
    private final ArchiveHealth health;
    private final Map<Long, CellArchive> byBranch = new ConcurrentHashMap<>();
    /** New IDs that share their hash with these archived ones. One that is archived itself later on has one more. */
    private final Map<String, List<ArchivedId>> knownAbsent = new ConcurrentHashMap<>();

    private volatile long restsUntilMs;

    /** {@code store} is null if this replica has no archive. */
    public WholeHistory(
            String cell, Supplier<DiskHistory> disk, Supplier<@Nullable LogStanding> log, @Nullable ObjectStore store) {
        this.disk = disk;
        this.log = log;
        this.store = store;
        health = new ArchiveHealth(cell, Monotonic::millis);
    }

    public ArchiveHealth health() {
        return health;
    }

    /** Adds the archive to a view of the disk. */
    public Decisions behind(Decisions local) {
        return new Decisions() {
            @Override
            public @Nullable Decided find(String id) {
                return local.find(id);
            }

            @Override
            public Outcome.@Nullable Settled peek(String id) {
                return local.peek(id);
            }

            @Override
            public @Nullable String tenantOfHeld(String id) {
                return local.tenantOfHeld(id);
            }

            @Override
            public boolean mayBeArchived(String id) {
                return WholeHistory.this.mayBeArchived(id);
            }

            @Override
            public @Nullable Decided recall(String id) {
                return WholeHistory.this.find(id);
            }
        };
    }

    /** See {@link Decisions#mayBeArchived}. */
    public boolean mayBeArchived(String id) {
        List<ArchivedId> alike = disk.get().archivedLike(id);
        return !alike.isEmpty() && !alike.equals(knownAbsent.get(id));
    }

    /** Throws an {@link ArchiveException} if the ID may be in the archive, which cannot be read. */
    public @Nullable Decided find(String id) {
        DiskHistory local = disk.get();
        Decided decided = local.find(id);
        if (decided != null) {
            return decided;
        }
        List<ArchivedId> alike = local.archivedLike(id);
        Event event = archivedDecision(id, alike);
        if (event instanceof Event.Admit admit) {
            return new Decided(admit.query(), admit.decision(), endingOf(admit, alike));
        }
        return event instanceof Event.Reject reject ? new Decided(reject.query(), reject.decision(), null) : null;
    }

    /** As {@link #find}, but it sees only those that {@link #events} has given, or could. */
    public Event.@Nullable Admit admission(String id) {
        DiskHistory local = disk.get();
        Event.Admit onDisk = local.admission(id);
        return onDisk == null && archivedDecision(id, local.archivedLike(id)) instanceof Event.Admit admit
                ? admit
                : onDisk;
    }

    private @Nullable Event archivedDecision(String id, List<ArchivedId> alike) {
        for (ArchivedId place : alike) {
            Event event = first(place.firstSeq(), place.lastSeq(), one -> decides(one, id::equals));
            if (event != null) {
                return event;
            }
        }
        alike.forEach(place -> requireAnotherId(id, place));
        if (!alike.isEmpty()) {
            if (knownAbsent.size() >= MOST_KNOWN_ABSENT) {
                knownAbsent.clear();
            }
            knownAbsent.put(id, alike);
        }
        return null;
    }

    /**
     * A copy of this cell, such as a drill's, writes segments that pass every checksum. So an ID is not new just because the
     * archive lacks it: the archive must have the other ID that its hash stands for.
     */
    private void requireAnotherId(String id, ArchivedId place) {
        if (first(place.firstSeq(), place.lastSeq(), one -> decides(one, other -> ArchivedId.haveOneHash(id, other)))
                == null) {
            // Their caches would outlast a repair.
            byBranch.clear();
            throw unreadable(
                    place.firstSeq(),
                    new DamagedFileException(
                            "the segment with events " + place.firstSeq() + " to " + place.lastSeq(),
                            "it is of another history"));
        }
    }

    private static boolean decides(Event event, Predicate<String> id) {
        return (event instanceof Event.Admit admit && id.test(admit.id()))
                || (event instanceof Event.Reject reject && id.test(reject.id()));
    }

    /** A client can make two IDs with one hash, and submit them together. Only the release then tells whose ending is whose. */
    private Lease.State endingOf(Event.Admit admit, List<ArchivedId> alike) {
        List<Lease.State> endings = alike.stream()
                .filter(place -> place.firstSeq() <= admit.seq() && admit.seq() <= place.lastSeq())
                .flatMap(place -> Stream.ofNullable(place.ending()))
                .distinct()
                .toList();
        if (endings.size() == 1) {
            return endings.get(0);
        }
        Event release = first(
                admit.seq(),
                disk.get().trimmedSeq(),
                one -> one instanceof Event.Release end && end.id().equals(admit.id()));
        return ((Event.Release) requireNonNull(release, "an archived admission has no release")).cause();
    }

    private @Nullable Event first(long firstSeq, long lastSeq, Predicate<Event> wanted) {
        for (long after = firstSeq - 1; after < lastSeq; ) {
            List<Event> page = events(after, (int) Math.min(Integer.MAX_VALUE, lastSeq - after));
            for (Event event : page) {
                if (wanted.test(event)) {
                    return event;
                }
            }
            after = page.get(page.size() - 1).seq();
        }
        return null;
    }

    /**
     * A page may end early, so only an empty one marks the end.
     *
     * @throws ArchiveException if only the archive has the first of them, and cannot be read
     */
    public List<Event> events(long after, int limit) {
        DiskHistory local = disk.get();
        List<Event> page = local.events(after, limit);
        long last = Math.max(0, after);
        return page.isEmpty() && limit > 0 && last < local.trimmedSeq() ? archived(last, limit) : page;
    }

    /** After a call that hung, reads fail at once for as long again, so that they hold up few reads of the disk. */
    private List<Event> archived(long after, int limit) {
        long beganMs = Monotonic.millis();
        if (beganMs < restsUntilMs) {
            throw new ArchiveException("The archive does not answer.", null);
        }
        try {
            LogStanding standing = requireNonNull(log.get());
            CellArchive archive =
                    archive(standing, requireNonNull(standing.archived()).branch());
            List<Event> page = archive.events(after, limit);
            if (page.isEmpty()) {
                throw new DamagedFileException(archive.prefix(), "it ends before event " + (after + 1));
            }
            return page;
        } catch (IOException fault) {
            if (fault instanceof StoreException refusal && refusal.kind() == StoreException.Kind.UNREACHABLE) {
                restsUntilMs = 2 * Monotonic.millis() - beganMs;
            }
            throw unreadable(after + 1, fault);
        }
    }

    private ArchiveException unreadable(long seq, IOException fault) {
        health.readFailed(seq, fault);
        return new ArchiveException("The archive cannot be read: " + fault.getMessage() + ".", fault);
    }

    CellArchive archive(LogStanding standing, long branch) throws IOException {
        ObjectStore objects = store;
        if (objects == null) {
            throw new IOException("nothing can be found, since the leader's configuration names no archive");
        }
        return byBranch.compute(
                branch,
                (same, known) -> known != null && known.owner().equals(standing.owner())
                        ? known
                        : new CellArchive(objects, standing.prefix(), standing.owner(), branch));
    }
}
