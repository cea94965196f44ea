package dev.tollgate.cli;

import dev.tollgate.ledger.Fences;
import dev.tollgate.model.Capability;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.GraceNotes;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A silent cell may only be cut off, and a fence gives away its shares and its sites. So a restore first withholds the cell's
 * grace, and waits until that has run out. The cell has then stopped, wherever it is, and so have its holders.
 */
final class GraceWait {
    private static final long ASK_EVERY_MS = 5000;
    private static final long RETRY_MS = 1000;

    private record Bound(CellArchive archive, GraceNotes notes, int graceS) {}

    private final List<Bound> generations = new ArrayList<>();
    private final RestoreNotes restoreNotes;

    /** For the generations that are about to be fenced. It passes over those that no grace binds. */
    GraceWait(ObjectStore store, List<CellArchive> archives) throws IOException {
        restoreNotes = new RestoreNotes(store);
        for (CellArchive archive : archives) {
            GraceNotes notes = new GraceNotes(store, archive.prefix());
            GraceNotes.Binding binding = notes.binding();
            if (binding != null) {
                generations.add(new Bound(archive, notes, binding.graceS()));
            }
        }
    }

    /** Null if a mark in this store stops those generations of one cell. */
    static @Nullable String whyItMayRunOn(ObjectStore store, List<CellArchive> archives, int featureLevel)
            throws IOException {
        for (CellArchive archive : archives) {
            GraceNotes notes = new GraceNotes(store, archive.prefix());
            if (notes.binding() == null) {
                return "it had not begun to archive";
            }
            Map<String, Boolean> readers = notes.readers();
            if (readers.isEmpty() && Capability.NOTED_READERS.isIn(featureLevel)) {
                return "none of its replicas has read this store, which may be an old copy";
            }
            readers.values().removeIf(readsThisStore -> readsThisStore);
            if (!readers.isEmpty()) {
                return "this is a copy of the store that " + String.join(", ", readers.keySet())
                        + " last read, or another address of it";
            }
        }
        return archives.isEmpty() ? "it has no archive in this store" : null;
    }

    List<CellArchive> generations() {
        return generations.stream().map(Bound::archive).toList();
    }

    List<String> cells() {
        return generations.stream()
                .map(one -> one.archive.owner().cell())
                .distinct()
                .toList();
    }

    /** Zero once an earlier run has waited. */
    long seconds() throws IOException {
        long longestS = 0;
        for (Bound one : generations) {
            longestS = Math.max(longestS, one.notes.isOutwaited() ? 0 : one.graceS);
        }
        return longestS;
    }

    /**
     * Returns early if a cell answers. Then {@link #seconds} stays above zero.
     *
     * @throws InvalidInputException if an archive shows that its cell has come back
     */
    void await(BooleanSupplier oneAnswers, Consumer<String> warning) throws IOException, InterruptedException {
        List<Start> starts = new ArrayList<>();
        for (Bound one : generations) {
            starts.add(new Start(one, restoreNotes.lastTerm(one.archive), one.notes.withhold()));
        }
        long seconds = seconds();
        long endMs = Fences.runOutAtMs(Monotonic.millis(), seconds);
        boolean warned = false;
        while (!oneAnswers.getAsBoolean()) {
            long leftMs = endMs - Monotonic.millis();
            try {
                for (Start start : starts) {
                    start.requireNoNewLeader(restoreNotes);
                }
                if (leftMs <= 0) {
                    for (Start start : starts) {
                        start.generation.notes.noteOutwaited(start.mark);
                    }
                    return;
                }
                warned = false;
            } catch (IOException fault) {
                // To give up here would cost the whole wait.
                if (!warned) {
                    warning.accept("The archive cannot be used, and is tried again: " + fault.getMessage());
                }
                warned = true;
            }
            Thread.sleep(leftMs > 0 ? Math.min(ASK_EVERY_MS, leftMs) : RETRY_MS);
        }
    }

    /** What the wait found at its start. A leader that is only cut off may go on uploading, but in the same term. */
    private record Start(Bound generation, long term, String mark) {
        void requireNoNewLeader(RestoreNotes notes) throws IOException {
            if (notes.lastTerm(generation.archive) > term) {
                throw new InvalidInputException(
                        "",
                        "The replicas of " + generation.archive.owner().cell() + " still answer each other: they have"
                                + " elected a leader, which writes to the archive. Only a lost cell can be restored.");
            }
        }
    }

    /**
     * For how long the generation's queries may still run, once its archive is closed. Null for the longest lease.
     *
     * @param outwaited false if it was fenced before the restore, so that its last leases may be fresh
     */
    static @Nullable Integer leasesEndInS(GraceNotes.@Nullable Binding binding, boolean outwaited) {
        if (binding == null) {
            return null;
        }
        int seconds = Math.max(binding.graceS(), binding.earlierLeasesS()) - (outwaited ? binding.graceS() : 0);
        return seconds < Query.MAX_LEASE_S ? Integer.valueOf(seconds) : null;
    }
}
