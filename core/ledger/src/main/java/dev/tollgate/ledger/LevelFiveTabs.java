package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rule that {@link CoreHourTabs} replaced, for logs below {@link dev.tollgate.model.Capability#PAID_PROMISES}. It charges by
 * lease time, lets replacements and kept room go free, and limits no promise. Amounts are millicore-seconds.
 */
public final class LevelFiveTabs {
    private static final long RECOUNT_MS = 2000;
    private static final int MOST_COUNTED_AT_ONCE = 5000;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * One live lease's. It is a stored format.
     *
     * @param budgets the names of those that it was admitted under. No other is charged for it, or stops it.
     * @param millicores those that it has reserved
     * @param left of its plan
     * @param paidTo the budgets that have the plan. None if the day was in doubt, since the bill may then change its day.
     * @param dueMs the lease time at which it is next counted
     */
    public record Tab(
            String id,
            List<String> budgets,
            long millicores,
            long left,
            List<Integer> paidTo,
            long day,
            long countedMs,
            long dueMs) {
        private Tab counted(long newLeft, long newCountedMs, long newDueMs) {
            return new Tab(id, budgets, millicores, newLeft, paidTo, day, newCountedMs, newDueMs);
        }

        private long digest() {
            return Digests.of(
                    31L * id.hashCode() + budgets.hashCode(),
                    millicores,
                    left,
                    paidTo.hashCode(),
                    day,
                    countedMs,
                    dueMs);
        }
    }

    /** A stored format. {@code owed} goes by the budget's name. */
    public record Stored(List<Tab> tabs, Map<String, Long> owed, List<Successors.Step> replacements) {
        public Stored {
            replacements = requireNonNullElse(replacements, List.of());
        }
    }

    private final Accounts accounts;
    private final Spending spending;
    private final Leases leases;
    private final BiConsumer<String, Lease.Preempted> stop;
    private final Map<String, Tab> byId = new HashMap<>();
    private final NavigableSet<Tab> byDue =
            new TreeSet<>(Comparator.comparingLong(Tab::dueMs).thenComparing(Tab::id));
    private final Map<String, Long> owed = new TreeMap<>();
    private final Successors successors = new Successors();
    private long sumOfDigests;

    /** {@code stop} lets a lease run out. */
    LevelFiveTabs(
            @Nullable Stored stored,
            Accounts accounts,
            Spending spending,
            Leases leases,
            BiConsumer<String, Lease.Preempted> stop) {
        this.accounts = accounts;
        this.spending = spending;
        this.leases = leases;
        this.stop = stop;
        if (stored != null) {
            stored.tabs.forEach(this::put);
            stored.owed.forEach(this::addOwed);
            stored.replacements.forEach(successors::add);
        }
    }

    @Nullable
    Stored stored() {
        List<Successors.Step> replacements = successors.stored();
        return byId.isEmpty() && owed.isEmpty() && replacements.isEmpty()
                ? null
                : new Stored(List.copyOf(byDue), new TreeMap<>(owed), replacements);
    }

    long digest() {
        return sumOfDigests + successors.digest();
    }

    CoreHourTabs.Debts debts() {
        return new CoreHourTabs.Debts(
                owed.isEmpty() ? Map.of() : new TreeMap<>(owed),
                true,
                byDue.isEmpty() ? RunTime.NEVER : new RunTime(byDue.first().dueMs),
                List.of());
    }

    /** Call it before the query that it replaces is released. {@code plan} is what the admission has paid. */
    void open(Query query, Placement placement, Claims plan) {
        Tab old = query.replaces() == null ? null : take(query.replaces());
        List<String> budgets = budgetsOf(query.tenant());
        if (old == null && budgets.isEmpty()) {
            return;
        }
        long now = leases.clockMs();
        if (old != null) {
            successors.add(new Successors.Step(old.id, query.id(), now));
        }
        long millicores = placement.reserved().millicores().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        long day = BillingPeriod.DAY.at(accounts.latestDateMs());
        boolean dayIsKnown = day == BillingPeriod.DAY.at(accounts.earliestDateMs());
        List<Integer> paidTo =
                dayIsKnown ? Arrays.stream(plan.resources()).boxed().toList() : List.of();
        long left = old == null ? CoreHours.planned(query, accounts.estate()) : charged(old, 0).left;
        // A line of short replacements is counted as often as one long query.
        long dueMs = Math.min(old == null ? NEVER : old.dueMs, dueMs(millicores, left));
        put(new Tab(
                query.id(),
                budgets,
                millicores,
                left,
                old == null ? paidTo : old.paidTo,
                old == null ? day : old.day,
                now,
                dueMs));
    }

    void close(String id) {
        successors.forgetOld(leases.clockMs());
        Tab tab = take(id);
        long left = tab == null ? 0 : charged(tab, 0).left;
        if (tab != null && left > 0) {
            tab.paidTo.forEach(budget -> spending.refund(Claims.of(budget, left), tab.day));
        }
    }

    /**
     * The query may have been replaced by one that has its plan now. A live one with no tab is older than any budget. One
     * that has ended has left no tab, so its last note goes to the tenant's present budgets.
     */
    void chargeSpare(String id, String tenant, long millicoreS) {
        Tab tab = take(successors.latestOf(id));
        if (tab != null) {
            Tab next = charged(tab, millicoreS);
            put(next.counted(
                    next.left, next.countedMs, Math.min(tab.dueMs, next.left == 0 ? leases.clockMs() : next.dueMs)));
        } else if (leases.find(id) == null) {
            owe(budgetsOf(tenant), millicoreS);
        }
    }

    Outcome count(Entry.CountCoreHours count, long timeMs) {
        Estate estate = accounts.estate();
        for (String name : List.copyOf(owed.keySet())) {
            int budget = estate.resourceIndex(name);
            long amount = Math.min(owed.getOrDefault(name, 0L), count.paid().amountOf(budget));
            if (estate.isLifted(budget)) {
                addOwed(name, -owed.getOrDefault(name, 0L));
            } else if (amount > 0 && accounts.obstacle(Claims.of(budget, amount), Claims.NONE) == null) {
                spending.add(Claims.of(budget, amount), timeMs);
                addOwed(name, -amount);
            }
        }
        for (int counted = 0;
                counted < MOST_COUNTED_AT_ONCE && !byDue.isEmpty() && byDue.first().dueMs <= leases.clockMs();
                counted++) {
            Tab tab = byDue.first();
            take(tab.id);
            Tab next = charged(tab, 0);
            // One on spare alone is looked at again too, since the budget is called spent only after a wait.
            put(next.left == 0 ? next.counted(0, next.countedMs, leases.clockMs() + RECOUNT_MS) : next);
            if (next.left == 0) {
                stopIfSpent(next, count.spent());
            }
        }
        return Accounts.DONE;
    }

    private void stopIfSpent(Tab tab, List<Integer> spent) {
        tab.budgets.stream()
                .filter(budget -> spent.contains(accounts.estate().resourceIndex(budget)))
                .findFirst()
                .ifPresent(budget -> stop.accept(tab.id, new Lease.Preempted(Reasons.OVER_BUDGET, budget)));
    }

    /** The tab after its reserved cores until now, and that much spare. */
    private Tab charged(Tab tab, long spare) {
        long now = leases.clockMs();
        long used = spare + (long) (tab.millicores * ((now - tab.countedMs) / 1e3));
        long left = Math.max(0, tab.left - used);
        owe(tab.budgets, used - (tab.left - left));
        return tab.counted(left, now, dueMs(tab.millicores, left));
    }

    private long dueMs(long millicores, long left) {
        return millicores == 0
                ? NEVER
                : leases.clockMs() + Math.max(RECOUNT_MS, (long) Math.min(1e15, 1e3 * left / millicores + 1));
    }

    private void owe(List<String> budgets, long amount) {
        Estate estate = accounts.estate();
        for (String budget : budgets) {
            if (amount > 0 && !estate.isLifted(estate.resourceIndex(budget))) {
                addOwed(budget, amount);
            }
        }
    }

    private List<String> budgetsOf(String tenant) {
        return TenantClaims.coreHourBudgets(accounts.estate(), tenant);
    }

    private void addOwed(String budget, long amount) {
        long before = requireNonNullElse(owed.remove(budget), 0L);
        long after = Math.min(Estate.UNLIMITED, before + amount);
        sumOfDigests += Digests.ofAmount(budget.hashCode(), after) - Digests.ofAmount(budget.hashCode(), before);
        if (after > 0) {
            owed.put(budget, after);
        }
    }

    private void put(Tab tab) {
        byId.put(tab.id, tab);
        byDue.add(tab);
        sumOfDigests += tab.digest();
    }

    private @Nullable Tab take(String id) {
        Tab tab = byId.isEmpty() ? null : byId.remove(id);
        if (tab != null) {
            byDue.remove(tab);
            sumOfDigests -= tab.digest();
        }
        return tab;
    }
}
