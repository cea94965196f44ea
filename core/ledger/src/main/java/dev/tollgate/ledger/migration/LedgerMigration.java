package dev.tollgate.ledger.migration;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.OldLog;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Capability;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the log after a checkpoint from before feature level 4. When a loan lapsed, the old ledger ended each lease that
 * did not rest on a standing share, and for some {@link ShareDoubts leases} nothing stored says whether they did.
 *
 * <pre>
 *   sure --nearly fits or misses a share--> in doubt --a lapse--> set aside --this release leads--> room kept
 * </pre>
 *
 * A lease that is set aside has expired, and takes no room. So this ledger holds no more than the old one did, and each
 * admission and loan that the old one took still fits. But its holder may have gone on, so it gets its room back before this
 * release decides anything. If no lease is in doubt, the ledger's own rules apply unchanged.
 */
public final class LedgerMigration implements OldLog {
    /** The replica's log from the checkpoint on, including what is not applied yet. */
    public interface Log {
        /** Passes on each batch that no earlier call has. */
        void readOn(Consumer<Batch> reader);
    }

    /**
     * What may differ from the old release's answers.
     *
     * @param sameUpToSeq later events may have other numbers than clients have read
     * @param ended the leases in doubt that read as expired
     */
    public record Remnant(long sameUpToSeq, List<String> ended) {}

    private static final String OVERRULED = "a later record decides the ID again";

    private final ShareDoubts doubts;
    private final LaterDecisions later;
    private final Map<String, HeldLease> setAside = new TreeMap<>();
    private final Set<String> ended = new TreeSet<>();
    private @Nullable Batch present;
    private long lastSeq;

    /** Null until this ledger may hold other leases than the old one did. */
    private @Nullable Long sameUpToSeq;

    /** A lease in doubt was kept for its replacement, which the old ledger may still have refused. */
    private boolean hasSparedAny;

    private boolean isOver;
    private boolean hasLevelFour;

    private LedgerMigration(Snapshot stored, Log log) {
        doubts = new ShareDoubts(stored);
        later = new LaterDecisions(log);
        lastSeq = stored.lastSeq();
    }

    /** Null if the snapshot needs none. */
    public static @Nullable LedgerMigration of(Snapshot stored, Log log) {
        return Capability.SHARES_BY_LINE.isIn(stored.charter().featureLevel())
                ? null
                : new LedgerMigration(stored, log);
    }

    /** If so, a snapshot would lose them, and the replica must keep the checkpoint and the log since. */
    public boolean hasDoubts() {
        return !isOver && !doubts.isEmpty();
    }

    /** From then on, a snapshot of the ledger needs no migration. */
    public boolean isDone() {
        return isOver && hasLevelFour;
    }

    /** If so, the replica was behind, and has since got records that show a choice to be wrong. */
    public boolean mustStartAgain() {
        return !isOver && sameUpToSeq != null && later.haveChanged();
    }

    /** It is given once, after the last old record. Null at other times, and if every answer is as it was. */
    public @Nullable Remnant takeRemnant() {
        if (!isOver || sameUpToSeq == null) {
            return null;
        }
        Remnant remnant = new Remnant(sameUpToSeq, List.copyOf(ended));
        sameUpToSeq = null;
        return remnant;
    }

    @Override
    public List<HeldLease> endedBefore(Batch batch, Supplier<List<HeldLease>> held) {
        present = batch;
        if (isOver || batch.leadersLevel() == null) {
            return List.of();
        }
        isOver = true;
        List<HeldLease> kept = new ArrayList<>(setAside.values());
        if (!hasLevelFour) {
            // The old leader may have promised these a minute on a share, which the next lapse here would cut short.
            for (HeldLease lease : held.get()) {
                if (!lease.onShare() && doubts.covers(lease.id())) {
                    kept.add(lease.resting(true));
                    noteEnded(lease);
                }
            }
        }
        return kept;
    }

    @Override
    public void triesShares(HeldLease lease, Claims quotas, IntToLongFunction left) {
        if (hasDoubts()) {
            doubts.tries(lease, quotas, left);
        }
    }

    @Override
    public boolean endsWithTerm(HeldLease lease, Predicate<HeldLease> over) {
        if (isOver || !doubts.covers(lease.id()) || over.test(lease.resting(true)) == over.test(lease.resting(false))) {
            return over.test(lease);
        }
        if (later.replace(lease.id(), requireNonNull(present))) {
            hasSparedAny = true;
            noteDifference();
            return false;
        }
        setAside.put(lease.id(), lease.resting(true));
        noteEnded(lease);
        return true;
    }

    private void noteEnded(HeldLease lease) {
        ended.add(lease.id());
        noteDifference();
    }

    private void noteDifference() {
        sameUpToSeq = sameUpToSeq == null ? lastSeq : sameUpToSeq;
    }

    @Override
    public @Nullable String obstacleTo(Entry.Admit admit, @Nullable String noRoom) {
        if (isOver) {
            return noRoom;
        }
        String replaces = admit.query().replaces();
        String obstacle = noRoom;
        if (sameUpToSeq != null && later.overrule(admit, requireNonNull(present))) {
            obstacle = OVERRULED;
        } else if (sameUpToSeq != null && (hasSparedAny || replaces != null)) {
            // A replacement may have taken over the room of a predecessor that is set aside here.
            obstacle = null;
        }
        if (obstacle == null && replaces != null && admit.onlyShrinks()) {
            doubts.inherit(admit.query().id(), replaces);
        }
        return obstacle;
    }

    @Override
    public void applied(Batch batch, Applied applied) {
        lastSeq = applied.books().tally().events();
        hasLevelFour = applied.books().estate().has(Capability.SHARES_BY_LINE);
        if (hasDoubts()) {
            Set<String> gone = new HashSet<>();
            applied.released().forEach(lease -> gone.add(lease.decision().id()));
            applied.replaced().forEach(old -> gone.remove(old.lease().id()));
            gone.addAll(applied.vacated());
            gone.addAll(followSetAside(batch, applied.books().clockMs()));
            gone.stream().filter(id -> !setAside.containsKey(id)).forEach(doubts::forget);
        }
        // Release 0.5.0 may have raised the level. It counted the shares anew, and stored all that it knew from then
        // on.
        isOver |= hasLevelFour && setAside.isEmpty() && !mustStartAgain();
    }

    /** The old leader may have renewed them. Returns those that no holder can be running on any more. */
    private List<String> followSetAside(Batch batch, long clockMs) {
        List<String> over = new ArrayList<>();
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Renew renew) {
                renew(renew.id(), clockMs);
            } else if (entry instanceof Entry.Resume resume) {
                renew(resume.id(), clockMs);
            } else if (entry instanceof Entry.Complete complete && complete.holder() == null) {
                over.add(complete.id());
            } else if (entry instanceof Entry.Cancel cancel && cancel.holder() == null) {
                over.add(cancel.id());
            }
        }
        setAside.values().stream()
                .filter(lease -> lease.deadlineMs() <= clockMs)
                .forEach(lease -> over.add(lease.id()));
        over.retainAll(setAside.keySet());
        over.forEach(setAside::remove);
        return over;
    }

    private void renew(String id, long clockMs) {
        setAside.computeIfPresent(id, (same, lease) -> lease.until(clockMs + lease.lengthMs() + Ledger.MAX_TICK_MS));
    }
}
