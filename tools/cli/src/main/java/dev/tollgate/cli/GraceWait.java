package dev.tollgate.cli;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Fences;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.GraceNotes;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A silent cell may only be cut off, and a fence gives away its shares and its sites. So a restore first withholds the cell's
 * grace, and waits until that has run out. The cell has then stopped, wherever it is, and so have its holders.
 */
final class GraceWait {
    private static final long ASK_EVERY_MS = 5000;

    private final Map<GraceNotes, GraceNotes.Binding> bindings = new LinkedHashMap<>();

    /** For the generations that are about to be fenced. It refuses one that nothing would stop. */
    GraceWait(ObjectStore store, List<CellArchive> generations) throws IOException {
        for (CellArchive generation : generations) {
            GraceNotes notes = new GraceNotes(store, generation.prefix());
            GraceNotes.Binding binding = notes.binding();
            if (binding == null) {
                throw new InvalidInputException(
                        "",
                        generation.owner().cell() + " had not begun to archive, so it may run on for ever. Stop its"
                                + " replicas for good, and run 'tollgate fence' first.");
            }
            bindings.put(notes, binding);
        }
    }

    /** Zero once an earlier run has waited. */
    long seconds() throws IOException {
        long longestS = 0;
        for (Map.Entry<GraceNotes, GraceNotes.Binding> one : bindings.entrySet()) {
            longestS = Math.max(
                    longestS, one.getKey().isOutwaited() ? 0 : one.getValue().graceS());
        }
        return longestS;
    }

    /** Returns early if a cell turns out to be alive. Then {@link #seconds} stays above zero. */
    void await(BooleanSupplier oneAnswers) throws IOException, InterruptedException {
        Map<GraceNotes, String> marks = new LinkedHashMap<>();
        for (GraceNotes notes : bindings.keySet()) {
            marks.put(notes, notes.withhold());
        }
        long seconds = seconds();
        long endMs = Fences.runOutAtMs(Monotonic.millis(), seconds);
        while (Monotonic.millis() < endMs) {
            Thread.sleep(Math.max(1, Math.min(ASK_EVERY_MS, endMs - Monotonic.millis())));
            if (oneAnswers.getAsBoolean()) {
                return;
            }
        }
        for (GraceNotes notes : bindings.keySet()) {
            notes.noteOutwaited(requireNonNull(marks.get(notes)));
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
