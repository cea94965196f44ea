package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Charges tenants' budgets of {@link CoreHours} for the cores that are reserved or kept, by {@link RunTime}, and for spare as the
 * sites tell. A query pays its plan at admission, and gets back what it has not used. What it uses beyond that is in {@link
 * Arrears} until the leader pays it, if need be on a later day.
 *
 * <p>No holder is promised more than {@link CoreHours#CREDIT_MS} past what is paid. The ledger holds to that by itself, so a
 * leader that cannot pay, as when the budget's owner is silent, needs to do nothing for the query to end.
 */
public final class CoreHourTabs {
    private static final long RECOUNT_MS = 2000;
    private static final int MOST_COUNTED_AT_ONCE = 5000;

    /** A debt that leaves a query only this much credit stops it, so that its record says why before its promise runs out. */
    private static final long NOTICE_MS = 15_000;

    /** A stored format. */
    public record Stored(List<Tab> tabs, List<Arrears.Debt> debts, List<Successors.Step> replacements) {}

    /**
     * What the leader needs.
     *
     * @param owed by the budget's name, and 0 for a debt that is paid
     * @param whole whether {@code owed} has every debt. Otherwise it has those that have changed, since thousands may not have.
     * @param dueAt when a count is due
     * @param changed the tabs of live queries that have changed other than by time; for an opening, all of them
     */
    public record Debts(Map<String, Long> owed, boolean whole, RunTime dueAt, List<Tab> changed) {}

    private final Accounts accounts;
    private final Spending spending;
    private final LeaseManager leaseManager;
    private final Leases leases;
    private final SpareBook stops;

    private final Map<String, Tab> byId = new HashMap<>();
    private final NavigableSet<Tab> byDue =
            new TreeSet<>(Comparator.<Tab, RunTime>comparing(Tab::dueAt).thenComparing(Tab::id));
    private final Arrears arrears;
    private final Successors successors = new Successors();
    private final List<Tab> changed = new ArrayList<>();

    /** Spares most proofs of the date a walk through all tabs. */
    private final TreeMap<Long, Integer> countByDay = new TreeMap<>();

    private long sumOfDigests;

    /** In the batch that retires the old rule, whose debts the leader must then forget. */
    private boolean tookOver;

    CoreHourTabs(
            @Nullable Stored stored, Accounts accounts, Spending spending, LeaseManager leaseManager, SpareBook stops) {
        this.accounts = accounts;
        this.spending = spending;
        this.leaseManager = leaseManager;
        this.stops = stops;
        leases = leaseManager.leases();
        arrears = new Arrears(stored == null ? List.of() : stored.debts);
        if (stored != null) {
            stored.tabs.forEach(this::put);
            stored.tabs.forEach(this::limitLease);
            stored.replacements.forEach(successors::add);
        }
    }

    /** At the upgrade. What the leases have been promised stands. */
    void inherit(LevelFiveTabs.@Nullable Stored old) {
        tookOver = true;
        if (old == null) {
            return;
        }
        RunTime now = leases.runTime();
        old.owed().forEach((budget, amount) -> arrears.owe(budget, amount, now));
        old.replacements().forEach(successors::add);
        for (LevelFiveTabs.Tab tab : old.tabs()) {
            Leases.Held held = requireNonNull(leases.find(tab.id()));
            long fullSpeed = held.run == null ? tab.millicores() : Math.round(held.run.cores() * 1000);
            putChanged(covered(charged(
                    new Tab(
                            tab.id(),
                            tab.budgets(),
                            Tab.Room.ofLive(tab.millicores(), fullSpeed),
                            new Tab.Prepaid(tab.left(), 0, 0, tab.left(), tab.paidTo(), tab.day()),
                            new Tab.Cover(now, held.deadlineMs(), held.lengthMs > CoreHours.CREDIT_MS, null),
                            new RunTime(tab.countedMs()),
                            now),
                    0)));
            limitLease(requireNonNull(byId.get(tab.id())));
        }
    }

    @Nullable
    Stored stored() {
        Stored stored = new Stored(List.copyOf(byDue), arrears.stored(), successors.stored());
        return stored.tabs.isEmpty() && stored.debts.isEmpty() && stored.replacements.isEmpty() ? null : stored;
    }

    long digest() {
        return sumOfDigests + arrears.digest() + successors.digest();
    }

    void forgetChanges() {
        changed.clear();
        arrears.forgetChanges();
        tookOver = false;
    }

    Debts debts(boolean opening) {
        boolean whole = opening || tookOver;
        return new Debts(
                whole ? arrears.owed() : arrears.changes(),
                whole,
                byDue.isEmpty() ? RunTime.NEVER : byDue.first().dueAt(),
                opening ? byDue.stream().filter(tab -> tab.room().live()).toList() : List.copyOf(changed));
    }

    /** What the query must pay to be admitted. */
    long dueFrom(Query query, Leases.@Nullable Held old) {
        if (old == null) {
            return CoreHours.planned(query, accounts.estate());
        }
        return Tab.dueFrom(query, old.run, byId.get(old.id), accounts.estate(), arrears::isOwed, leases.runTime());
    }

    /**
     * Call it before the query that it replaces is released, and {@link #granted} once its lease exists.
     *
     * @param kept the millicores that its line will keep on top of its own
     */
    void open(Query query, Placement placement, Leases.@Nullable Held replaced, long kept, Claims paid) {
        Tab old = replaced == null ? null : takeCharged(replaced.id);
        boolean goesOn = replaced != null && !Tab.grows(query, replaced.run);
        List<String> present = budgetsOf(query.tenant());
        List<String> budgets = !goesOn ? present : old == null ? List.of() : old.budgets();
        if (replaced != null && !present.isEmpty()) {
            successors.add(new Successors.Step(replaced.id, query.id(), leases.clockMs()));
        }
        if (replaced != null && old != null && !old.budgets().equals(budgets)) {
            // The new tab is under other budgets, so it cannot hold what a long promise to the old query rests on.
            if (old.cover().longLease()) {
                put(old.setAsideFor(replaced.id));
            } else {
                refund(old);
            }
        }
        if (budgets.isEmpty()) {
            return;
        }
        Tab line = old != null && old.budgets().equals(budgets) ? old : null;
        RunTime now = leases.runTime();
        long reserved = placement.reserved().millicores().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        Tab.Room room =
                Tab.Room.ofLive(reserved, Math.round(query.cores() * 1000)).keeping(kept, replaced != null);
        Tab.Prepaid prepaid = goesOn && old != null ? old.prepaid() : prepaid(query, paid, line);
        RunTime until = old != null && (goesOn || old.cover().stoppedBy() != null)
                ? old.cover().until()
                : now;
        // The old cover was worked out for the old room, so it cannot pay for more, as after a move to another site.
        if (goesOn
                && replaced != null
                && old != null
                && room.most() > old.room().most()) {
            until = until.min(now.plusMs(CoreHours.CREDIT_MS));
            prepaid = prepaid.pledging(promisedPastTheCredit(replaced, old));
        }
        Tab.Cover cover = new Tab.Cover(
                until,
                0,
                CoreHours.hasLongLease(query) || (old != null && old.cover().longLease()),
                old == null ? null : old.cover().stoppedBy());
        Tab tab = covered(new Tab(query.id(), budgets, room, prepaid, cover, now, now));
        // A line of short replacements is counted as often as one long query.
        putChanged(old == null ? tab : tab.dueAt(tab.dueAt().min(old.dueAt())));
    }

    /** What the line may use, on the promises that it has had so far, after the time that it gets on credit. */
    private long promisedPastTheCredit(Leases.Held held, Tab tab) {
        long untilMs =
                Math.max(held.asPromised().deadlineMs(), leaseManager.replaced().promisedUntilMs(held));
        return tab.room().mostUsedIn(Math.max(0, untilMs - leases.deadlineFor(CoreHours.CREDIT_MS)));
    }

    void granted(String id) {
        Tab tab = byId.isEmpty() ? null : byId.get(id);
        if (tab != null) {
            limitLease(tab);
            String budget = tab.cover().stoppedBy();
            if (budget != null) {
                stops.stopped(id, new Lease.Preempted(Reasons.OVER_BUDGET, budget));
            }
        }
    }

    /** The room that the query's line keeps has changed. */
    void keeps(String id, long millicores, boolean any) {
        Tab tab = takeCharged(id);
        if (tab == null) {
            return;
        }
        Tab next = tab.with(tab.room().keeping(millicores, any));
        Leases.Held held = tab.room().live() && (!any || millicores < tab.room().kept()) ? leases.find(id) : null;
        if (held != null) {
            // What is paid lasts longer now, and the holder's next renewal should show that.
            next = covered(any ? next : unpledged(next, held)).dueAt(tab.dueAt());
            limitLease(next);
        }
        putOrClose(next);
    }

    /**
     * The line gets back what was set aside. It has run on credit meanwhile, so debts come first. Otherwise one move after
     * another would leave its plan unused for ever.
     */
    private Tab unpledged(Tab tab, Leases.Held held) {
        Tab.Prepaid paid = tab.prepaid();
        if (paid.pledged() == 0) {
            return tab;
        }
        long owed = tab.budgets().stream().mapToLong(arrears::owed).max().orElse(0);
        long forDebts = isOfToday(paid) ? Math.min(owed, Math.min(paid.pledged(), paid.refundable())) : 0;
        giveBack(paid, forDebts);
        Query query = requireNonNull(leaseManager.decided(held).query());
        return tab.with(paid.unpledged(forDebts, CoreHours.deposit(query, accounts.estate())));
    }

    /** A replaced lease is about to be given up. What was set aside for it may also stand behind those that it had replaced. */
    void drops(String id) {
        Tab aside = byId.isEmpty() ? null : take(Tab.idAsideFor(id));
        if (aside != null) {
            leaseManager.replaced().predecessorsOf(id).stream()
                    .map(Snapshot.HeldLease::id)
                    .filter(earlier -> !byId.containsKey(Tab.idAsideFor(earlier)))
                    .reduce((earlier, later) -> later)
                    .ifPresentOrElse(earlier -> put(aside.setAsideFor(earlier)), () -> refund(aside));
        }
    }

    void released(String id) {
        successors.forgetOld(leases.clockMs());
        Tab tab = takeCharged(id);
        if (tab != null) {
            putOrClose(tab.with(tab.room().ended()));
        }
    }

    /**
     * The query may have been replaced by one that has its plan now. A live one with no tab is older than any budget. One
     * that has ended has left no tab, so its last note goes to the tenant's present budgets.
     */
    void chargeSpare(String id, String tenant, long millicoreS) {
        String latest = successors.latestOf(id);
        Tab tab = take(latest);
        if (tab != null) {
            putOrClose(charged(tab, millicoreS));
        } else if (leases.find(latest) == null) {
            owe(budgetsOf(tenant), millicoreS);
        }
    }

    /** A bill that was made while the day was in doubt moves back to the latest day that is proven since, and so does its tab. */
    void dateProven() {
        long day = BillingPeriod.DAY.at(accounts.latestDateMs());
        if (countByDay.higherKey(day) != null) {
            for (Tab tab : List.copyOf(byDue)) {
                if (tab.prepaid().day() > day) {
                    take(tab.id());
                    put(tab.with(tab.prepaid().paidBy(day)));
                }
            }
        }
    }

    Outcome count(Entry.CountCoreHours count, long timeMs) {
        Map<Integer, Long> offered = new HashMap<>();
        for (int claim = 0; claim < count.paid().size(); claim++) {
            offered.putIfAbsent(count.paid().resources()[claim], count.paid().amounts()[claim]);
        }
        arrears.owed().forEach((name, owed) -> pay(name, owed, offered, timeMs));
        Set<Integer> spent = new HashSet<>(count.spent());
        for (int counted = 0;
                counted < MOST_COUNTED_AT_ONCE
                        && !byDue.isEmpty()
                        && !byDue.first().dueAt().isAfter(leases.runTime());
                counted++) {
            recount(requireNonNull(takeCharged(byDue.first().id())), spent);
        }
        return Accounts.DONE;
    }

    private void pay(String name, long owed, Map<Integer, Long> offered, long timeMs) {
        int budget = accounts.estate().resourceIndex(name);
        long amount = Math.min(owed, offered.getOrDefault(budget, 0L));
        if (isLifted(name)) {
            arrears.pay(name, owed, leases.runTime());
        } else if (amount > 0 && accounts.obstacle(Claims.of(budget, amount), Claims.NONE) == null) {
            spending.add(Claims.of(budget, amount), timeMs);
            arrears.pay(name, amount, leases.runTime());
        }
    }

    private void recount(Tab charged, Set<Integer> spent) {
        Tab tab = covered(charged);
        if (tab.budgets().stream().anyMatch(this::isLifted)) {
            // If it came back it would be a new budget, which counts only later admissions.
            tab = tab.under(
                    tab.budgets().stream().filter(budget -> !isLifted(budget)).toList());
            tab = covered(tab);
        }
        limitLease(tab);
        String budget = spentOf(tab, spent);
        if (budget != null && tab.room().live() && tab.cover().stoppedBy() == null) {
            tab = tab.with(tab.cover().stoppedBy(budget));
            limitLease(tab);
            Leases.Held held = requireNonNull(leases.find(tab.id()));
            if (leases.letRunOut(held)) {
                stops.stopped(tab.id(), new Lease.Preempted(Reasons.OVER_BUDGET, budget));
            }
            leaseManager.changed(held);
        }
        put(tab);
    }

    /** The budget that stops it, if it has used all that it has paid. */
    private @Nullable String spentOf(Tab tab, Set<Integer> spent) {
        long leftMs = tab.cover().until().msSince(leases.runTime());
        if (tab.prepaid().left() > 0 || leftMs > CoreHours.CREDIT_MS) {
            return null;
        }
        for (String budget : tab.budgets()) {
            if (spent.contains(accounts.estate().resourceIndex(budget))) {
                return budget;
            }
        }
        Arrears.Debt debt = arrears.oldestOf(tab.budgets());
        return debt != null && leftMs <= NOTICE_MS ? debt.budget() : null;
    }

    /** Adds an admission's payment to what its line has paid. */
    private Tab.Prepaid prepaid(Query query, Claims paid, @Nullable Tab line) {
        long amount = paid.size() == 0 ? 0 : paid.amounts()[0];
        long deposit = CoreHours.deposit(query, accounts.estate());
        List<Integer> paidTo = Arrays.stream(paid.resources()).boxed().toList();
        long day = BillingPeriod.DAY.at(accounts.latestDateMs());
        if (line == null) {
            return new Tab.Prepaid(amount - deposit, deposit, 0, amount, paidTo, day);
        }
        Tab.Prepaid before = line.prepaid();
        long unused = before.left() + before.deposit();
        long pledge = line.cover().longLease() ? unused : 0;
        boolean addsUp = amount == 0 || (before.day() == day && before.paidTo().equals(paidTo));
        return new Tab.Prepaid(
                unused - pledge + amount - deposit,
                deposit,
                before.pledged() + pledge,
                amount + (addsUp ? before.refundable() : 0),
                addsUp ? before.paidTo() : paidTo,
                addsUp ? before.day() : day);
    }

    /** The tab, which has just been charged, with the cover that it has paid for, and the time at which that must be renewed. */
    private Tab covered(Tab tab) {
        RunTime now = leases.runTime();
        long prepaidMs = tab.budgets().isEmpty() ? RunTime.NEVER.ms() : tab.prepaidMs();
        Arrears.Debt debt = tab.prepaid().left() == 0 && prepaidMs == 0 ? arrears.oldestOf(tab.budgets()) : null;
        RunTime paidUntil = debt == null ? now.plusMs(prepaidMs) : debt.since();
        Tab.Cover cover = tab.cover();
        RunTime until = cover.stoppedBy() != null
                ? cover.until()
                : cover.until().max(paidUntil.plusMs(tab.depositMs()).plusMs(CoreHours.CREDIT_MS));
        return tab.with(new Tab.Cover(
                        until,
                        Math.max(cover.promisedUntilMs(), leases.leaseTimeAt(until)),
                        cover.longLease(),
                        cover.stoppedBy()))
                .dueAt(now.plusMs(Math.max(RECOUNT_MS, prepaidMs + 1)));
    }

    private void limitLease(Tab tab) {
        if (tab.room().live()) {
            leases.cover(requireNonNull(leases.find(tab.id())), tab.cover());
        }
    }

    /** The tab after its room until now, and that much spare. */
    private Tab charged(Tab tab, long spare) {
        Tab.Prepaid paid = tab.prepaid();
        long used = spare + tab.reservedUntil(leases.runTime());
        long pledged = tab.room().live() ? 0 : Math.min(used, paid.pledged());
        long prepaid = Math.min(used - pledged, paid.left());
        owe(tab.budgets(), used - pledged - prepaid);
        return tab.with(paid.with(paid.left() - prepaid, paid.pledged() - pledged))
                .countedAt(leases.runTime());
    }

    /** For a tab that has just been charged. */
    private void putOrClose(Tab tab) {
        if (tab.room().live() || tab.room().keepsAny()) {
            putChanged(tab.dueAt(tab.dueAt().min(leases.runTime().plusMs(tab.prepaidMs()))));
        } else {
            refund(tab);
        }
    }

    private void refund(Tab tab) {
        Tab.Prepaid paid = tab.prepaid();
        giveBack(paid, Math.min(paid.left() + paid.deposit() + paid.pledged(), paid.refundable()));
    }

    private boolean isOfToday(Tab.Prepaid paid) {
        return paid.day() >= BillingPeriod.DAY.at(accounts.earliestDateMs());
    }

    /** Debts come first, or a new query could take the refund before the leader has booked them. */
    private void giveBack(Tab.Prepaid paid, long amount) {
        if (amount > 0) {
            Estate estate = accounts.estate();
            boolean paysDebts = isOfToday(paid);
            for (int budget : paid.paidTo()) {
                String name = estate.resource(estate.successor(budget)).name();
                long rest = paysDebts ? arrears.pay(name, amount, leases.runTime()) : amount;
                spending.refund(Claims.of(budget, rest), paid.day());
            }
        }
    }

    private void owe(List<String> budgets, long amount) {
        for (String budget : budgets) {
            if (amount > 0 && !isLifted(budget)) {
                arrears.owe(budget, amount, leases.runTime());
            }
        }
    }

    private boolean isLifted(String budget) {
        return accounts.estate().isLifted(accounts.estate().resourceIndex(budget));
    }

    private List<String> budgetsOf(String tenant) {
        return TenantClaims.coreHourBudgets(accounts.estate(), tenant);
    }

    private void putChanged(Tab tab) {
        put(tab);
        if (tab.room().live()) {
            changed.add(tab);
        }
    }

    private void put(Tab tab) {
        byId.put(tab.id(), tab);
        byDue.add(tab);
        countByDay.merge(tab.prepaid().day(), 1, Integer::sum);
        sumOfDigests += tab.digest();
    }

    private @Nullable Tab takeCharged(String id) {
        Tab tab = take(id);
        return tab == null ? null : charged(tab, 0);
    }

    private @Nullable Tab take(String id) {
        Tab tab = byId.isEmpty() ? null : byId.remove(id);
        if (tab != null) {
            byDue.remove(tab);
            countByDay.computeIfPresent(tab.prepaid().day(), (day, count) -> count == 1 ? null : count - 1);
            sumOfDigests -= tab.digest();
        }
        return tab;
    }
}
