package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Event;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the records that renew, resume and end leases, and notes what each batch has changed for the leader. */
final class LeaseManager {
    private static final int MAX_EXPIRIES_PER_TICK = 5000;
    private static final Outcome UNKNOWN = new Outcome.Unknown();

    private final History history;
    private final EventWriter events;
    private final Accounts accounts;
    private final Leases leases;
    private final StandingShares shares;
    private final ReplacedLeases replaced;

    private List<Decided> released = new ArrayList<>();
    private List<Snapshot.HeldLease> changed = new ArrayList<>();
    private List<Snapshot.ReplacedLease> newlyReplaced = new ArrayList<>();

    LeaseManager(Snapshot snapshot, History history, EventWriter events, Accounts accounts) {
        this.history = history;
        this.events = events;
        this.accounts = accounts;
        leases = new Leases(snapshot);
        shares = new StandingShares(snapshot, accounts);
        replaced = new ReplacedLeases(snapshot, accounts, shares, leases);
    }

    void register(Handlers handlers) {
        handlers.on(Entry.Read.class, read -> read(read.id()));
        handlers.on(Entry.Renew.class, renew -> renew(renew.id()));
        handlers.on(Entry.Resume.class, resume -> resume(resume.id(), resume.holder()));
        handlers.on(Entry.Complete.class, this::complete);
        handlers.on(Entry.Pin.class, pin -> pin(pin.id(), pin.untilMs()));
        handlers.on(Entry.Tick.class, tick -> tick(tick.elapsedMs()));
    }

    Leases leases() {
        return leases;
    }

    StandingShares shares() {
        return shares;
    }

    ReplacedLeases replaced() {
        return replaced;
    }

    /** A new leader knows no leases, so its opening batch reports them all as changed. */
    void beginBatch(boolean opening) {
        released = new ArrayList<>();
        changed = new ArrayList<>(opening ? leases.stored() : List.of());
        newlyReplaced = new ArrayList<>(opening ? replaced.stored() : List.of());
    }

    void changed(Snapshot.HeldLease lease) {
        changed.add(lease);
    }

    List<Snapshot.HeldLease> changedInBatch() {
        return changed;
    }

    List<Decided> releasedInBatch() {
        return released;
    }

    List<Snapshot.ReplacedLease> replacedInBatch() {
        return newlyReplaced;
    }

    /** Reserves the claims, in place of those of the lease that is replaced, if any is. */
    void takeOver(Leases.@Nullable Held old, String successor, Claims claims) {
        if (old != null && accounts.estate().has(Capability.KEPT_REPLACEMENTS)) {
            accounts.reserve(claims);
            replaced.add(old.stored(), successor, claims);
            newlyReplaced.add(new Snapshot.ReplacedLease(old.stored(), successor, 0));
            release(old, Lease.State.COMPLETED, null);
            return;
        }
        if (old != null) {
            release(old, Lease.State.COMPLETED, null);
        }
        accounts.reserve(claims);
    }

    Outcome read(String id) {
        Leases.Held held = live(id);
        if (held != null) {
            return found(held, false);
        }
        return requireNonNullElse(history.peek(id), UNKNOWN);
    }

    private Outcome renew(String id) {
        replaced.heardOf(id, leases.clockMs());
        Leases.Held held = live(id);
        if (held != null && !accounts.shutOut()) {
            leases.renew(held);
            shares.tryToRest(held, Claims.NONE);
            takeUpOwnRate(held);
            changed.add(held.stored());
        }
        return read(id);
    }

    private void takeUpOwnRate(Leases.Held held) {
        if (held.transfer != null && replaced.predecessorsOf(held.id).isEmpty()) {
            held.transfer =
                    held.transfer.atTheRateOf(requireNonNull(decided(held).query()), leases.clockMs(), events.timeMs());
        }
    }

    /** An earlier holder may not have heard of this query, and still run one that it replaced. */
    private Outcome resume(String id, String holder) {
        Leases.Held held = live(id);
        long promisedMs = Stream.concat(
                        held == null ? Stream.empty() : Stream.of(held.stored()), replaced.predecessorsOf(id).stream())
                .filter(this::hadHolder)
                .mapToLong(Snapshot.HeldLease::deadlineMs)
                .reduce(leases.clockMs(), Math::max);
        if (held == null) {
            replaced.resumed(id, promisedMs);
            return read(id);
        }
        leases.resume(held, holder, promisedMs);
        replaced.resumed(id, requireNonNull(held.stored().resumption()).aloneAtMs());
        changed.add(held.stored());
        return renew(id);
    }

    /** Never for a caller that names no holder. A lease that was replaced has its holder for as long as its room is kept. */
    private boolean isResumedByAnother(String id, @Nullable String holder) {
        if (holder == null) {
            return false;
        }
        Leases.Held held = leases.find(id);
        Snapshot.HeldLease lease = held == null ? replaced.find(id) : held.stored();
        Snapshot.Resumption last = lease == null ? null : lease.resumption();
        return last != null && !last.holder().equals(holder);
    }

    /** Whether it was resumed, or its submitter said that it would run the query itself. */
    private boolean hadHolder(Snapshot.HeldLease lease) {
        return lease.resumption() != null
                || Holder.isNamed(
                        requireNonNull(requireNonNull(history.find(lease.id())).query()));
    }

    private Outcome pin(String id, long untilMs) {
        Leases.Held held = live(id);
        if (held != null) {
            leases.pin(held, untilMs);
            changed.add(held.stored());
        }
        return read(id);
    }

    private Outcome end(String id, Lease.State cause, @Nullable Actual actual) {
        Leases.Held latest = leases.find(replaced.latestOf(id));
        replaced.givenUp(id);
        if (latest != null && !latest.id.equals(id)) {
            takeUpOwnRate(latest);
            changed.add(latest.stored());
        }
        Leases.Held held = live(id);
        return held == null ? read(id) : found(release(held, cause, actual));
    }

    private Outcome complete(Entry.Complete complete) {
        if (isResumedByAnother(complete.id(), complete.holder())) {
            return read(complete.id());
        }
        replaced.heardOf(complete.id(), leases.clockMs());
        return end(complete.id(), Lease.State.COMPLETED, complete.actual());
    }

    /** Returns {@link Outcome.Unknown} if the ID has no decision. */
    Outcome cancel(Entry.Cancel cancel) {
        return isResumedByAnother(cancel.id(), cancel.holder())
                ? read(cancel.id())
                : end(cancel.id(), Lease.State.CANCELLED, null);
    }

    private Outcome tick(long elapsedMs) {
        leases.tick(elapsedMs);
        replaced.dropOverdue(leases.clockMs());
        for (int expired = 0; expired < MAX_EXPIRIES_PER_TICK; expired++) {
            Leases.Held overdue = leases.firstOverdue();
            if (overdue == null) {
                break;
            }
            release(overdue, Lease.State.EXPIRED, null);
        }
        return Accounts.DONE;
    }

    /** A lease that is overdue, but that the bounded sweep has not reached, expires on sight. */
    Leases.@Nullable Held live(String id) {
        Leases.Held held = leases.find(id);
        if (held != null && leases.overdue(held)) {
            release(held, Lease.State.EXPIRED, null);
            return null;
        }
        return held;
    }

    Decided release(Leases.Held held, Lease.State cause, @Nullable Actual actual) {
        Decided admitted = decided(held);
        leases.remove(held);
        shares.released(held);
        replaced.ended(held.id);
        events.write((seq, time) -> new Event.Release(seq, time, held.id, cause, actual));
        accounts.release(held.claims);
        Decided ended = new Decided(admitted.query(), admitted.decision(), cause);
        released.add(ended);
        return ended;
    }

    Outcome found(Leases.Held held, boolean first) {
        Decided decided = decided(held);
        return new Outcome.Found(decided.query(), new QueryRecord(decided.decision(), leases.view(held)), first);
    }

    static Outcome found(Decided settled) {
        return new Outcome.Found(settled.query(), settled.record(), false);
    }

    Decided decided(Leases.Held held) {
        if (held.decided == null) {
            held.decided = requireNonNull(history.find(held.id), "the history lacks a live admission");
        }
        return held.decided;
    }
}
