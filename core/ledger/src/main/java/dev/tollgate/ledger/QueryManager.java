package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Capability;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the records that decide an ID, and keeps the bills. An ID's first decision wins. */
final class QueryManager {
    private final EventWriter events;
    private final Accounts accounts;
    private final Spending spending;
    private final LeaseManager leaseManager;
    private final Leases leases;
    private final StandingShares shares;
    private final ReplacedLeases replaced;
    private final SpareBook spare;
    private final CoreHourTabs coreHours;
    private final KeptRoom keptRoom;

    /** Null from {@link Capability#PAID_PROMISES} on. */
    private @Nullable LevelFiveTabs retired;

    QueryManager(Snapshot.QuerySection stored, EventWriter events, Accounts accounts, LeaseManager leaseManager) {
        this.events = events;
        this.accounts = accounts;
        this.leaseManager = leaseManager;
        spending = new Spending(stored.spent(), accounts);
        leases = leaseManager.leases();
        shares = leaseManager.shares();
        replaced = leaseManager.replaced();
        spare = new SpareBook(stored.spare(), events);
        coreHours = new CoreHourTabs(stored.tabs(), accounts, spending, leaseManager, spare);
        keptRoom = new KeptRoom(accounts, events, coreHours, replaced);
        if (!accounts.estate().has(Capability.PAID_PROMISES)) {
            retired = new LevelFiveTabs(stored.coreHours(), accounts, spending, leases, this::letRunOut);
        }
        replaced.listen(keptRoom);
        leaseManager.onRelease(this::released);
        leaseManager.onAmendment(this::amended);
    }

    void register(Handlers handlers) {
        handlers.on(Entry.Admit.class, this::admit);
        handlers.on(Entry.Reject.class, reject -> reject(reject.query(), reject.decision()));
        handlers.on(Entry.Cancel.class, this::cancel);
        handlers.on(Entry.ClaimAllowance.class, entry -> claim(entry.id(), entry.claim()));
        handlers.on(Entry.NoteSpare.class, entry -> spare.note(entry, this::chargeSpare));
        handlers.on(
                Entry.CountCoreHours.class,
                count -> retired == null
                        ? coreHours.count(count, events.timeMs())
                        : retired.count(count, events.timeMs()));
        handlers.always(Entry.DateProven.class, proven -> {
            spending.prove(proven.date());
            coreHours.dateProven();
        });
        handlers.always(Entry.DayBegun.class, begun -> spending.begunEverywhere(begun.day()));
    }

    Snapshot.QuerySection stored() {
        return new Snapshot.QuerySection(
                spending.stored(),
                accounts.dateMs(),
                accounts.provenDate(),
                leaseManager.awaitedReports().stored(),
                spare.stored(),
                retired == null ? null : retired.stored(),
                leases.groups().stored(),
                coreHours.stored(),
                leases.storedRunTimeAheadMs());
    }

    SpareBook spare() {
        return spare;
    }

    long digest() {
        return spare.digest() + (retired == null ? coreHours.digest() : retired.digest());
    }

    CoreHourTabs.Debts takeDebts(boolean opening) {
        CoreHourTabs.Debts debts = retired == null ? coreHours.debts(opening) : retired.debts();
        forgetChanges();
        return debts;
    }

    void forgetChanges() {
        coreHours.forgetChanges();
    }

    void endBatch() {
        keptRoom.endBatch();
    }

    private void amended() {
        if (retired != null && accounts.estate().has(Capability.PAID_PROMISES)) {
            LevelFiveTabs.Stored tabs = retired.stored();
            retired = null;
            coreHours.inherit(tabs);
            replaced.tellAll(keptRoom);
        }
    }

    private void released(String id) {
        if (retired == null) {
            coreHours.released(id);
        } else {
            retired.close(id);
        }
    }

    private void chargeSpare(SpareNote note) {
        if (retired == null) {
            coreHours.chargeSpare(note.id(), note.tenant(), note.millicoreS());
        } else {
            retired.chargeSpare(note.id(), note.tenant(), note.millicoreS());
        }
    }

    /** Follows the date of a batch. */
    void moveTo(long timeMs) {
        accounts.moveTo(timeMs);
        spending.moveTo(timeMs);
    }

    private Outcome admit(Entry.Admit admit) {
        Query query = admit.query();
        Decision.Admission admission = admit.decision();
        Outcome earlier = leaseManager.earlierDecision(query.id());
        if (earlier != null) {
            return earlier;
        }
        if (accounts.estate().isJoining(query.tenant())) {
            return new Outcome.Refused("its tenant is about to come under a quota");
        }
        Claims claims = Claims.of(accounts.estate(), query, admission.placement());
        if (claims == null) {
            return new Outcome.Refused("the placement does not match the estate");
        }
        Leases.Held old = query.replaces() == null ? null : replaceable(query.replaces(), query);
        if (query.replaces() != null && old == null) {
            return new Outcome.Refused("the query that it replaces is not held by its tenant, or has another holder");
        }
        Snapshot.HeldLease shrunk = old != null && admit.onlyShrinks() ? old.stored() : null;
        TenantLimit rules = accounts.estate().rulesOf(query.tenant());
        TenantLimit tenant = shrunk == null ? rules : shrunk.shrinkingUnder(rules);
        if (!tenant.allowsLease(query) || !tenant.allowsBill(admission.placement())) {
            return new Outcome.Refused("it is above one of its tenant's caps");
        }
        long paid = requireNonNullElse(admit.paidMicroUsd(), 0L);
        long billed = TenantClaims.microUsd(admission.placement()) - paid;
        if (paid < 0
                || billed < 0
                || paid
                        > (old == null || old.transfer == null
                                ? 0
                                : old.transfer.mostCreditAt(leases.clockMs(), events.timeMs()))) {
            return new Outcome.Refused("it counts on more than was paid and not spent, or than its bill");
        }
        Claims plan = TenantClaims.ofCoreHours(
                accounts.estate(),
                tenantOf(query),
                retired == null ? coreHours.dueFrom(query, old) : CoreHours.planned(query, accounts.estate()));
        Claims bill =
                TenantClaims.ofBill(accounts.estate(), tenantOf(query), billed).plus(plan);
        Claims takenOver = old == null ? Claims.NONE : replaced.roomOf(old);
        claims = shrunk != null
                ? Shrink.keptOf(shrunk.claims(), claims, accounts.estate())
                : asChosen(admit, claims, takenOver);
        if (claims == null) {
            return new Outcome.Refused("it keeps what was not held or is not needed, or gives nothing back");
        }
        String obstacle = accounts.obstacle(claims.plus(bill), takenOver);
        obstacle = accounts.shutOut() ? obstacle : accounts.oldLog().obstacleTo(admit, obstacle);
        if (obstacle != null) {
            return new Outcome.Refused(obstacle);
        }
        if (retired == null) {
            long kept = old == null ? 0 : keptRoom.millicoresOf(takenOver.less(claims));
            coreHours.open(query, admission.placement(), old, kept, plan);
        } else {
            retired.open(query, admission.placement(), plan);
        }
        leaseManager.takeOver(old, query, claims);
        leaseManager.levelTwo().admitted(admit);
        spending.add(bill, events.timeMs());
        return leaseManager.found(grant(admit, claims, old, tenant), true);
    }

    private Outcome claim(String id, Transfer.Claim claim) {
        Leases.Held held = leaseManager.live(id);
        if (held == null || held.transfer == null) {
            return leaseManager.read(id);
        }
        Transfer.Claim before = held.transfer.claimAt(claim.site());
        if (before == null
                ? claim.resentMicroUsd() != 0
                : before.run() != claim.run() || before.resentMicroUsd() >= claim.resentMicroUsd()) {
            return leaseManager.read(id);
        }
        long microUsd = before == null ? claim.microUsd() : claim.resentMicroUsd() - before.resentMicroUsd();
        Query query = requireNonNull(leaseManager.decided(held).query());
        if (microUsd < 0 || microUsd > held.transfer.leftUnderTheCaps(query, accounts.estate())) {
            return new Outcome.Refused("it would take the bill above a cap");
        }
        Claims bill = TenantClaims.ofBill(accounts.estate(), tenantOf(query), microUsd);
        String obstacle = accounts.obstacle(bill, Claims.NONE);
        if (obstacle != null) {
            return new Outcome.Refused(obstacle);
        }
        spending.add(bill, events.timeMs());
        Transfer.Claim now = before == null ? claim : before.withResent(claim.resentMicroUsd());
        held.transfer = held.transfer.with(now);
        Double resentUsd = before == null ? null : now.resentMicroUsd() / 1e6;
        events.write(
                (seq, time) -> new Event.Claim(seq, time, id, now.site(), now.margin(), microUsd / 1e6, resentUsd));
        leaseManager.changed(held);
        return leaseManager.found(held, false);
    }

    /** For the retired rule. What has been promised stands, but no renewal adds to it. */
    private void letRunOut(String id, Lease.Preempted why) {
        Leases.Held held = leases.find(id);
        if (held != null && leases.letRunOut(held)) {
            leaseManager.changed(held);
            spare.stopped(id, why);
        }
    }

    private Tenant tenantOf(Query query) {
        return accounts.estate().tenants().of(query.tenant());
    }

    /** The claims with the pools and the former owners that the leader chose. Null if it could not choose those. */
    private @Nullable Claims asChosen(Entry.Admit admit, Claims placed, Claims takenOver) {
        Estate estate = accounts.estate();
        Claims claims = placed.plus(TenantClaims.ofPools(
                        estate, tenantOf(admit.query()), admit.decision().placement(), admit.guaranteed()))
                .plus(TenantClaims.ofKeptCores(
                        estate, admit.query(), admit.decision().placement(), admit.guaranteed()));
        Claims carried = admit.carried();
        if (carried == null) {
            return claims;
        }
        Claims moved = carried.afterMoves(estate);
        return Arrays.stream(carried.resources()).anyMatch(estate::isOpen)
                        || carried.less(takenOver).size() > 0
                        || moved.less(claims).size() > 0
                ? null
                : claims.less(moved).plus(carried);
    }

    private Leases.Held grant(Entry.Admit admit, Claims claims, Leases.@Nullable Held old, TenantLimit tenant) {
        Query query = admit.query();
        Leases.Held held = leases.grant(query.id(), claims, query.leaseS(), leases.runLimitMs(tenant.maxRunS(), old));
        leaseManager.keep(held, new Decided(query, admit.decision(), null));
        long paid = requireNonNullElse(admit.paidMicroUsd(), 0L);
        if (accounts.estate().has(Capability.LEASE_DETAILS)) {
            held.transfer = Transfer.of(
                    query,
                    admit.decision().placement(),
                    old == null || paid == 0 ? null : old.transfer,
                    leases.clockMs(),
                    events.timeMs());
            if (paid > 0
                    && held.transfer != null
                    && old != null
                    && accounts.estate().has(Capability.BILLED_LINES)) {
                held.transfer = held.transfer.after(
                        (Decision.Admission) leaseManager.decided(old).decision(),
                        requireNonNull(old.transfer),
                        held.transfer.microUsd() - paid);
            }
            held.run = new Run(
                    query.tenant(),
                    tenant.value(query),
                    query.cores(),
                    requireNonNullElse(admit.expectedS(), query.durationS()),
                    leases.clockMs());
        }
        // The owners may be silent, and have agreed to all this for the old lease.
        if (old != null
                && (admit.onlyShrinks()
                        || (accounts.estate().has(Capability.INHERITED_PINS)
                                && !accounts.borrowsAny(claims.less(old.claims))))) {
            leases.pin(held, old.pinnedMs);
        }
        if (old != null && admit.onlyShrinks()) {
            shares.inherit(held, old.stored());
        }
        replaced.tryToRestOnShares(held);
        events.write((seq, time) -> new Event.Admit(
                seq,
                time,
                query.id(),
                query,
                admit.decision(),
                paid == 0 ? null : Double.valueOf(paid / 1e6),
                admit.shrinks(),
                old == null ? null : closedByName(claims),
                admit.waitedS()));
        coreHours.granted(held.id);
        leaseManager.changed(held);
        return held;
    }

    /** Null for none. Events name no pools. */
    private @Nullable Map<String, Long> closedByName(Claims claims) {
        Estate estate = accounts.estate();
        Map<String, Long> closed = new TreeMap<>();
        Arrays.stream(claims.resources())
                .filter(index ->
                        !estate.isOpen(index) && !estate.resource(index).isPool())
                .forEach(index -> closed.put(estate.resource(index).name(), claims.amountOf(index)));
        return closed.isEmpty() ? null : closed;
    }

    private Leases.@Nullable Held replaceable(String id, Query next) {
        Leases.Held held = leaseManager.live(id);
        return held != null
                        && requireNonNull(leaseManager.decided(held).query())
                                .tenant()
                                .equals(next.tenant())
                        && held.stored().mayBeReplacedBy(next, leases.clockMs())
                ? held
                : null;
    }

    private Outcome reject(@Nullable Query query, Decision.Rejection rejection) {
        Outcome earlier = leaseManager.earlierDecision(rejection.id());
        if (earlier != null) {
            return earlier;
        }
        events.write((seq, time) -> new Event.Reject(seq, time, rejection.id(), query, rejection));
        return new Outcome.Found(query, new QueryRecord(rejection, null), true);
    }

    private Outcome cancel(Entry.Cancel cancel) {
        Outcome ended = leaseManager.cancel(cancel);
        return ended instanceof Outcome.Unknown ? reject(null, Ledger.cancellation(cancel.id())) : ended;
    }
}
