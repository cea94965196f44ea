package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records that renew, resume and end leases, and notes what each batch has changed for the leader.
 *
 * <p>A replacement or a resume supersedes a promise whose holder may be cut off and still running. No request of anyone
 * else shows that it has heard, so that promise ends only when its holder ends the query, or its time runs out. The same
 * goes for another caller's ending, which ends the lease at once but not the promise.
 */
final class LeaseManager {
    private static final int MAX_EXPIRIES_PER_TICK = 5000;
    private static final Outcome UNKNOWN = new Outcome.Unknown();

    /** Stands for an ID's record while nobody wants the outcomes. */
    private static final Outcome UNREPORTED = Accounts.DONE;

    private final History history;
    private final EventWriter events;
    private final Accounts accounts;
    private final Leases leases;
    private final HeldDecisions decisions;
    private final StandingShares shares;
    private final ReplacedLeases replaced;
    private final LevelTwoPromises levelTwo;
    private final AwaitedReports awaitedReports;

    /** Whether anyone will read this batch's outcomes, and the three lists. */
    private boolean reports = true;

    private List<Decided> released = new ArrayList<>();
    private List<Snapshot.HeldLease> changed = new ArrayList<>();
    private List<Snapshot.ReplacedLease> newlyReplaced = new ArrayList<>();

    private Consumer<String> onRelease = id -> {};
    private Runnable onAmendment = () -> {};

    LeaseManager(Snapshot snapshot, History history, EventWriter events, Accounts accounts) {
        this.history = history;
        this.events = events;
        this.accounts = accounts;
        leases = new Leases(snapshot);
        decisions = new HeldDecisions(history, leases);
        shares = new StandingShares(snapshot, accounts);
        replaced = new ReplacedLeases(snapshot, accounts, shares, leases);
        awaitedReports = new AwaitedReports(snapshot.queries().awaitedReports());
        levelTwo = new LevelTwoPromises(history, accounts, leases, replaced);
    }

    void register(Handlers handlers) {
        handlers.on(Entry.Read.class, read -> read(read.id()));
        handlers.on(Entry.Renew.class, renew -> renew(renew.id()));
        handlers.on(Entry.RenewGroup.class, this::renewGroup);
        handlers.on(Entry.Resume.class, resume -> resume(resume.id(), resume.holder()));
        handlers.on(Entry.Complete.class, this::complete);
        handlers.on(Entry.Pin.class, pin -> pin(pin.id(), pin.untilMs()));
        handlers.on(Entry.Tick.class, tick -> tick(tick.elapsedMs()));
    }

    void onRelease(Consumer<String> listener) {
        onRelease = listener;
    }

    void onAmendment(Runnable listener) {
        onAmendment = listener;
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

    AwaitedReports awaitedReports() {
        return awaitedReports;
    }

    LevelTwoPromises levelTwo() {
        return levelTwo;
    }

    /** A new leader knows no leases, so its opening batch reports them all as changed. */
    void beginBatch(boolean opening, boolean reported) {
        reports = reported;
        released = new ArrayList<>();
        changed = new ArrayList<>(opening && reported ? leases.stored() : List.of());
        newlyReplaced = new ArrayList<>(opening && reported ? replaced.stored() : List.of());
    }

    void endBatch() {
        leases.endBatch();
        decisions.packTheOld();
    }

    void changed(Leases.Held held) {
        if (reports) {
            changed.add(held.stored());
        }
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

    /** Follows a new topology. */
    void amended(Estate before) {
        onAmendment.run();
        if (!before.has(Capability.RECOVERED_BILLS) && accounts.estate().has(Capability.RECOVERED_BILLS)) {
            leases.all().stream()
                    .filter(held -> held.run == null && held.transfer == null)
                    .forEach(held ->
                            history.admittedAt(held.id).ifPresent(time -> recoverBill(held, time.toEpochMilli())));
        }
    }

    private void recoverBill(Leases.Held held, long admittedMs) {
        Decided admitted = decided(held);
        held.transfer = Transfer.of(
                requireNonNull(admitted.query()),
                ((Decision.Admission) admitted.decision()).placement(),
                null,
                leases.clockMs() - Math.max(0, events.timeMs() - admittedMs),
                admittedMs);
        changed(held);
    }

    /** Reserves the claims, in place of those of the lease that is replaced, if any is. */
    void takeOver(Leases.@Nullable Held old, Query next, Claims claims) {
        if (old != null && accounts.estate().has(Capability.KEPT_REPLACEMENTS)) {
            accounts.reserve(claims);
            Snapshot.ReplacedLease kept =
                    Snapshot.ReplacedLease.sharingNames(old.asPromised(), next.id(), 0, holderNames(old, next), null);
            replaced.add(kept, claims);
            newlyReplaced.add(kept);
            release(old, Lease.State.COMPLETED, null);
            return;
        }
        if (old != null) {
            release(old, Lease.State.COMPLETED, null);
        }
        accounts.reserve(claims);
    }

    /** The clients give each query of a line a name of its own. */
    private @Nullable List<String> holderNames(Leases.Held old, Query next) {
        if (levelTwo.isInForce() || old.resumption != null) {
            return null;
        }
        String name = submitterOf(old);
        if (name == null && accounts.estate().has(Capability.KNOWN_HOLDERS)) {
            name = Holder.NO_NAME;
        }
        return name == null ? null : List.of(name, next.labels().getOrDefault(Holder.LABEL, name));
    }

    private @Nullable String submitterOf(Leases.Held held) {
        return decisions.submitterOf(held);
    }

    /** An old ID's look-up may wait for the disk, so a replica that answers nobody makes none. */
    Outcome read(String id) {
        Leases.Held held = live(id);
        if (held != null) {
            return found(held, false);
        }
        return reports ? requireNonNullElse(history.peek(id), UNKNOWN) : UNREPORTED;
    }

    /** For a record whose effect depends on whether the ID is decided. */
    private Outcome lookUp(String id) {
        Outcome known = read(id);
        return reports || leases.find(id) != null ? known : requireNonNullElse(history.peek(id), UNKNOWN);
    }

    /** The record that keeps another decision out, which only a race between the leader's own entries asks for. */
    @Nullable
    Outcome earlierDecision(String id) {
        if (leases.find(id) == null && history.isSurelyNew(id)) {
            return null;
        }
        Outcome known = lookUp(id);
        if (known instanceof Outcome.Settled) {
            return found(requireNonNull(history.find(id)));
        }
        return known instanceof Outcome.Unknown ? null : known;
    }

    void endKeepingRoom(Snapshot.HeldLease lease) {
        Leases.Held held = leases.find(lease.id());
        if (held != null) {
            release(held, Lease.State.EXPIRED, null);
        }
        replaced.add(Snapshot.ReplacedLease.withoutSuccessor(lease, null), Claims.NONE);
    }

    private Outcome renew(String id) {
        levelTwo.renewedOrCompleted(id);
        Leases.Held held = live(id);
        if (held != null && !accounts.shutOut()) {
            leases.renew(held);
            if (accounts.estate().has(Capability.SHARES_BY_LINE)) {
                replaced.tryToRestOnShares(held);
            } else {
                shares.tryToRest(held, Claims.NONE);
            }
            takeUpOwnRate(held);
            changed(held);
        }
        return read(id);
    }

    private Outcome renewGroup(Entry.RenewGroup entry) {
        LeaseGroup group = accounts.shutOut()
                ? null
                : leases.groups().renew(entry.name(), entry.round(), this::live, this::joined);
        if (group == null) {
            return new Outcome.Refused("the round does not follow the group's last, or the cell is fenced");
        }
        Outcome renewed = reports ? renewed(group, entry) : UNREPORTED;
        leases.groups().dissolveIfMostlyGone(group);
        return renewed;
    }

    private Outcome renewed(LeaseGroup group, Entry.RenewGroup entry) {
        boolean listsAll = entry.listsAll() || group.round == 1;
        Stream<Leases.Held> listed = listsAll
                ? group.members.values().stream()
                : entry.round().add().stream().map(group.members::get).filter(Objects::nonNull);
        return new Outcome.GroupRenewed(
                leases.remainingS(group.deadlineMs),
                group.gone(),
                listed.map(held -> new Outcome.Member(held.id, decisions.placementOf(held)))
                        .toList(),
                listsAll);
    }

    /** It does what a renewal does besides, but spares the leader the news if that changes nothing. */
    private void joined(Leases.Held held) {
        Snapshot.HeldLease before = held.stored();
        replaced.tryToRestOnShares(held);
        takeUpOwnRate(held);
        Snapshot.HeldLease after = held.stored();
        if (reports && !after.equals(before)) {
            changed.add(after);
        }
    }

    private void takeUpOwnRate(Leases.Held held) {
        if (held.transfer != null && !replaced.hasPredecessors(held)) {
            held.transfer =
                    held.transfer.atItsOwnRate(decisions.ownTransferMsOf(held), leases.clockMs(), events.timeMs());
        }
    }

    private Outcome resume(String id, String holder) {
        Leases.Held held = live(id);
        if (held != null && held.resumption != null && held.resumption.hasSuperseded(holder)) {
            return read(id);
        }
        if (levelTwo.isInForce()) {
            levelTwo.resume(id, held, holder);
        } else if (held != null) {
            held.resumption = resumedBy(holder, held);
        }
        if (held == null) {
            return read(id);
        }
        changed(held);
        return renew(id);
    }

    /** The new holder waits for the present one, for those before it, and for whoever may still run a query that it replaced. */
    private Snapshot.Resumption resumedBy(String holder, Leases.Held held) {
        Snapshot.Resumption last = held.resumption;
        if (last != null && last.holder().equals(holder)) {
            return last;
        }
        String present = last != null ? last.holder() : submitterOf(held);
        boolean keepsApart = accounts.estate().has(Capability.KNOWN_HOLDERS);
        long earlierUntilMs = last == null ? 0 : requireNonNullElse(last.holdersUntilMs(), last.aloneAtMs());
        long othersUntilMs = Math.max(earlierUntilMs, keepsApart ? 0 : replaced.promisedUntilMs(held));
        long untilMs = Math.max(othersUntilMs, held.stored().deadlineMs());
        // Under one name, an ending could be either holder's.
        Snapshot.PreviousHolder previous =
                present == null || present.equals(holder) ? null : new Snapshot.PreviousHolder(present, othersUntilMs);
        if (!keepsApart) {
            return new Snapshot.Resumption(holder, untilMs, previous);
        }
        return new Snapshot.Resumption(holder, untilMs, previous, untilMs, last == null ? List.of() : last.allHolders())
                .outwaiting(replaced.promisedUntilMs(held));
    }

    /**
     * Whether an ending under this name may free the room. It may not while another holder could be running on it. One
     * with no name is taken for the holder's, unless it {@link #isAnotherCallers}. A lease that was replaced has its holder for as long as its room is kept.
     */
    private boolean speaksForAll(String id, @Nullable String holder) {
        if (holder == null) {
            return true;
        }
        Leases.Held held = leases.find(id);
        Snapshot.HeldLease lease = held == null ? replaced.find(id) : held.stored();
        Snapshot.Resumption last = lease == null ? null : lease.resumption();
        if (last == null) {
            return held == null ? !replaced.isAnothers(id, holder) : isSubmitterOf(held, holder);
        }
        if (last.aloneAtMs() > leases.clockMs() && wasEndedByAnother(id)) {
            // The last holder was still waiting, and so will never start.
            return last.afterStopOf(holder).aloneAtMs() <= leases.clockMs();
        }
        return last.holder().equals(holder) && (last.aloneAtMs() <= leases.clockMs() || levelTwo.isInForce());
    }

    /** A holder that has a name, by its label or its resume, ends its query under that name. */
    private boolean isAnotherCallers(String id, @Nullable String holder) {
        if (Holder.ANOTHER.equals(holder) && accounts.estate().has(Capability.DISCLAIMED_ENDINGS)) {
            return true;
        }
        if (holder != null || !accounts.estate().has(Capability.CONFIRMED_ENDINGS)) {
            return false;
        }
        Leases.Held held = leases.find(id);
        if (held == null) {
            return replaced.hasNamedHolder(id);
        }
        return !requireNonNullElse(submitterOf(held), Holder.NO_NAME).equals(Holder.NO_NAME)
                || (held.resumption != null && !held.resumption.isTheFirstAndWaitsAt(leases.clockMs()));
    }

    /** And its room is still kept. */
    private boolean wasEndedByAnother(String id) {
        return accounts.estate().has(Capability.CONFIRMED_ENDINGS) && replaced.hasNoSuccessor(id);
    }

    /** The holder learns of it only at its next renewal, and may run until then. */
    private Outcome endForAnother(String id, Lease.State cause, @Nullable Actual actual) {
        Leases.Held held = live(id);
        if (held == null) {
            return read(id);
        }
        Snapshot.ReplacedLease kept = Snapshot.ReplacedLease.withoutSuccessor(
                held.asPromised(),
                held.resumption == null ? List.of(requireNonNullElse(submitterOf(held), Holder.NO_NAME)) : null);
        replaced.add(kept, Claims.NONE);
        newlyReplaced.add(kept);
        return endNow(held, cause, actual);
    }

    /** A client that shares a lease need not know its label. */
    private boolean isSubmitterOf(Leases.Held held, String holder) {
        return !accounts.estate().has(Capability.KNOWN_HOLDERS)
                || holder.equals(Holder.NO_NAME)
                || holder.equals(submitterOf(held));
    }

    /** Ends the promise that a resume superseded, if it is this holder's. The lease goes on. */
    private Outcome stopped(String id, String holder) {
        Leases.Held held = live(id);
        if (held != null && held.resumption != null && held.resumption.previous() != null) {
            held.resumption = held.resumption.afterStopOf(holder).outwaiting(replaced.promisedUntilMs(held));
            changed(held);
        }
        return read(id);
    }

    private Outcome pin(String id, long untilMs) {
        Leases.Held held = live(id);
        if (held != null) {
            leases.pin(held, untilMs);
            changed(held);
        }
        return read(id);
    }

    private Outcome end(String id, Lease.State cause, @Nullable Actual actual) {
        Leases.Held latest = leases.find(replaced.latestOf(id));
        replaced.givenUp(id);
        if (latest != null && !latest.id.equals(id)) {
            takeUpOwnRate(latest);
            if (latest.resumption != null) {
                latest.resumption = latest.resumption.outwaiting(replaced.promisedUntilMs(latest));
            }
            changed(latest);
        }
        Leases.Held held = live(id);
        return held == null ? read(id) : endNow(held, cause, actual);
    }

    private Outcome complete(Entry.Complete complete) {
        if (isAnotherCallers(complete.id(), complete.holder())) {
            return endForAnother(complete.id(), Lease.State.COMPLETED, complete.actual());
        }
        if (!speaksForAll(complete.id(), complete.holder())) {
            return stopped(complete.id(), requireNonNull(complete.holder()));
        }
        levelTwo.renewedOrCompleted(complete.id());
        // After another caller's ending it is a repeat, whose figures count for nothing.
        if (accounts.estate().has(Capability.REPORTS_OF_REPLACED_QUERIES) && !wasEndedByAnother(complete.id())) {
            reportIfReplaced(complete);
        }
        return end(complete.id(), Lease.State.COMPLETED, complete.actual());
    }

    private void reportIfReplaced(Entry.Complete complete) {
        Actual actual = complete.actual();
        boolean isFirst = replaced.find(complete.id()) != null;
        if (actual == null && isFirst) {
            awaitedReports.expectAfter(complete);
        } else if (actual != null && (isFirst || awaitedReports.take(complete))) {
            events.write((seq, time) -> new Event.Report(seq, time, complete.id(), actual));
        }
    }

    /** Returns {@link Outcome.Unknown} if the ID has no decision. */
    Outcome cancel(Entry.Cancel cancel) {
        boolean wasHeld = leases.find(cancel.id()) != null;
        Outcome outcome = cancelLease(cancel);
        return wasHeld || reports ? outcome : lookUp(cancel.id());
    }

    private Outcome cancelLease(Entry.Cancel cancel) {
        if (isAnotherCallers(cancel.id(), cancel.holder())) {
            return endForAnother(cancel.id(), Lease.State.CANCELLED, null);
        }
        return speaksForAll(cancel.id(), cancel.holder())
                ? end(cancel.id(), Lease.State.CANCELLED, null)
                : stopped(cancel.id(), requireNonNull(cancel.holder()));
    }

    private Outcome tick(long elapsedMs) {
        leases.tick(elapsedMs, accounts.estate().has(Capability.PAID_PROMISES));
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

    private Outcome endNow(Leases.Held held, Lease.State cause, @Nullable Actual actual) {
        release(held, cause, actual);
        return reports ? withClaims(released.get(released.size() - 1), held, cause) : UNREPORTED;
    }

    /** A claim can land until the lease ends, and the history keeps no sum. So only this answer can tell a holder its whole bill. */
    private Outcome withClaims(Decided ended, Leases.Held held, Lease.State cause) {
        if (ended.query() == null
                || ended.query().maxUsd() == null
                || ((Decision.Admission) ended.decision()).placement().usd() == 0
                || !accounts.estate().has(Capability.CLAIMS_IN_ENDINGS)) {
            return found(ended);
        }
        double claimedUsd = held.transfer == null ? 0 : held.transfer.claimedMicroUsd() / 1e6;
        Lease lease = new Lease(cause, 0, List.of(), null, null, claimedUsd);
        return new Outcome.Found(ended.query(), new QueryRecord(ended.decision(), lease), false);
    }

    void release(Leases.Held held, Lease.State cause, @Nullable Actual actual) {
        Decided admitted = reports ? decided(held) : null;
        leases.remove(held);
        shares.released(held);
        replaced.ended(held.id);
        events.write((seq, time) -> new Event.Release(seq, time, held.id, cause, actual));
        accounts.release(held.claims);
        onRelease.accept(held.id);
        if (admitted != null) {
            released.add(new Decided(admitted.query(), admitted.decision(), cause));
        }
    }

    Outcome found(Leases.Held held, boolean first) {
        if (!reports) {
            return UNREPORTED;
        }
        Decided decided = decided(held);
        Lease lease = isUnreserved(decided) ? leases.view(held).asUnreserved() : leases.view(held);
        return new Outcome.Found(decided.query(), new QueryRecord(decided.decision(), lease), first);
    }

    /** A query that can slow has said that its holder asks for speeds, and so has one that is preemptible by its own word. */
    private boolean isUnreserved(Decided admitted) {
        return ((Decision.Admission) admitted.decision()).placement().rigid()
                && !requireNonNull(admitted.query()).preemptible()
                && accounts.estate().has(Capability.UNRESERVED_LEASES);
    }

    private static Outcome found(Decided settled) {
        return new Outcome.Found(settled.query(), settled.record(), false);
    }

    Decided decided(Leases.Held held) {
        return decisions.of(held);
    }

    void keep(Leases.Held held, Decided admitted) {
        decisions.keep(held, admitted);
    }
}
